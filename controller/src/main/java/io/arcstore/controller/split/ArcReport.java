package io.arcstore.controller.split;

import io.arcstore.model.Arc;
import io.arcstore.model.Usage;
import io.arcstore.protocol.ReplicaStatus;
import java.util.Objects;

/** What the leader of an arc last reported, and the write rate that the controller derived from its reports. */
public record ArcReport(ReplicaStatus status, double writesPerSecond) {
    Arc getArc() {
        return status.arc();
    }

    Usage getUsage() {
        return status.usage();
    }

    String getLeader() {
        return Objects.requireNonNull(status.leader());
    }

    /** Returns a live owner for a scan: a follower if there is one, since the leader serves the reads. */
    String chooseScanNode() {
        return status.liveVoters().stream()
                .filter(nodeId -> !nodeId.equals(getLeader()))
                .findFirst()
                .orElseGet(this::getLeader);
    }
}
