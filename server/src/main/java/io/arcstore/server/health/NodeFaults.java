package io.arcstore.server.health;

import io.arcstore.client.NodeReport;
import io.arcstore.protocol.DiskSpace;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The conditions that keep a member from sending or receiving replicas. */
public final class NodeFaults {
    /** The share of its capacity above which a node may lack room for another replica. */
    private static final double NEARLY_FULL_SHARE = 0.85;

    private static final int MAX_NAMED_FAULTS = 3;

    private NodeFaults() {}

    /** Returns a clause that names {@code node} and its worst fault, or null if it has none. */
    public static @Nullable String describeFault(NodeReport node) {
        String name = node.member().id() + " in zone " + node.member().zone();
        if (node.status() == null) {
            return name + " is unreachable";
        } else if (node.status().isDiskStalled()) {
            return name + " has a stalled disk";
        } else if (StatusSummary.isDiskFull(node)) {
            return name + " has a full disk";
        } else if (StatusSummary.countDamagedReplicas(node) > 0) {
            return name + " has damaged replicas";
        }
        return isNearCapacity(node) ? name + " has a nearly full disk" : null;
    }

    /** Joins the first few of {@code faults}. */
    public static String joinFaults(List<String> faults) {
        return faults.stream().limit(MAX_NAMED_FAULTS).collect(Collectors.joining(", "))
                + (faults.size() > MAX_NAMED_FAULTS ? ", among " + faults.size() + " faulty nodes" : "");
    }

    static boolean canReceiveReplicas(NodeReport node) {
        return node.status() != null && !node.status().isDiskStalled() && !StatusSummary.isDiskFull(node);
    }

    static boolean isNearCapacity(NodeReport node) {
        DiskSpace space = node.status() == null ? null : node.status().diskSpace();
        return space != null && node.getUsage().byteCount() > NEARLY_FULL_SHARE * (double) space.capacityBytes();
    }
}
