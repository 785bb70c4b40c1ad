package io.arcstore.protocol;

import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerResponse.Blocker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rule for a resume: every member reports the current epoch and has no backlog. */
public final class ResumeBlockers {
    private ResumeBlockers() {}

    /** Lists the members that violate the rule, given the {@code statuses} of those that answered. */
    public static List<Blocker> findNodeBlockers(
            Topology topology, Collection<Response.NodeStatus> statuses, Backlog backlog) {
        Map<String, Response.NodeStatus> statusByNode = new HashMap<>();
        statuses.forEach(status -> statusByNode.put(status.nodeId(), status));
        List<Blocker> blockers = new ArrayList<>();
        for (Member member : topology.getCluster().members()) {
            Response.NodeStatus status = statusByNode.get(member.id());
            List<String> reasons = new ArrayList<>();
            if (status == null) {
                reasons.add("unreachable: it has not confirmed epoch " + topology.getEpoch());
            } else if (!topology.getClusterId().equals(status.clusterId()) || status.epoch() != topology.getEpoch()) {
                reasons.add("on epoch " + status.epoch() + "; expected epoch " + topology.getEpoch());
            }
            if (backlog.getRecords(member.id()) > 0) {
                reasons.add("migration backlog of " + backlog.getRecords(member.id()) + " records");
                if (status != null
                        && status.diskSpace() != null
                        && status.diskSpace().isFull()) {
                    reasons.add(
                            "its disk is full: enlarge it, or run 'arcstore node replace' or 'arcstore node remove'");
                }
            }
            if (!reasons.isEmpty()) {
                blockers.add(new Blocker(member.id(), String.join(", and ", reasons)));
            }
        }
        return blockers;
    }
}
