package io.arcstore.client;

import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import io.arcstore.model.Usage;
import io.arcstore.protocol.NodeTelemetry;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A member and its own status, which is null if it did not answer. All its numbers are then 0. */
public record NodeReport(Member member, Response.@Nullable NodeStatus status) {
    public boolean isReachable() {
        return status != null;
    }

    /** Returns the release that the node runs, such as {@code 0.2.0}, or null if it is unreachable. */
    public @Nullable String getVersion() {
        return status == null || status.release() == null
                ? null
                : status.release().version();
    }

    /** Returns null if the node is unreachable, or runs release 0.3.1. */
    public @Nullable NodeTelemetry findTelemetry() {
        return status == null ? null : status.telemetry();
    }

    public long getEpoch() {
        return status == null ? 0 : status.epoch();
    }

    public long getBacklogRecords() {
        return status == null ? 0 : status.backlogRecords();
    }

    /** Returns every replica of the node, that of the controller's arc included. */
    public List<ReplicaStatus> getReplicas() {
        return status == null ? List.of() : status.replicas();
    }

    /** Returns the document count and the logical bytes of all replicas, without the controller's records. */
    public Usage getUsage() {
        return getReplicas().stream()
                .filter(replica -> replica.arc().id() != Arc.CONTROLLER_ID)
                .map(ReplicaStatus::usage)
                .reduce(Usage.ZERO, Usage::add);
    }

    /** Returns the counters by name, in the order of the node. */
    public Map<String, Long> getCounters() {
        Map<String, Long> counters = new LinkedHashMap<>();
        if (status != null) {
            status.counters().forEach(counter -> counters.put(counter.name(), counter.value()));
        }
        return counters;
    }
}
