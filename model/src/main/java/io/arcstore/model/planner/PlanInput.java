package io.arcstore.model.planner;

import java.util.Map;
import java.util.Set;

/**
 * What the planner needs besides the topology. The iteration order of the collections does not affect the plan.
 *
 * @param loads by arc id; the size of an arc without an entry is estimated from its hash width
 * @param capacityBytes by node id, the logical bytes that its disk can hold; a node without an entry has no limit
 * @param failedNodeIds members whose replicas are rebuilt elsewhere
 * @param avoidedNodeIds members that keep their replicas and leaderships but gain none
 * @param replacements from the id of a leaving member to the id of the member that takes over its replicas
 * @param isRebalancingAllowed if false, the plan only empties leaving and failed members
 */
public record PlanInput(
        Map<Long, ArcLoad> loads,
        Map<String, Long> capacityBytes,
        Set<String> failedNodeIds,
        Set<String> avoidedNodeIds,
        Map<String, String> replacements,
        boolean isRebalancingAllowed) {
    /** Returns the input for a cluster whose members are all available. */
    public static PlanInput ofLoads(Map<Long, ArcLoad> loads) {
        return new PlanInput(loads, Map.of(), Set.of(), Set.of(), Map.of(), true);
    }
}
