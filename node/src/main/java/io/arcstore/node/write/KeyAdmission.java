package io.arcstore.node.write;

import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.DeduplicationTable;
import java.util.List;
import java.util.Objects;

/**
 * Bounds the memory for idempotency keys, which may not be evicted early. An arc may always use its equal share of the
 * budget of the node, and more while the node as a whole is within the budget.
 */
final class KeyAdmission {
    /** Keeps the header of a snapshot at 10 MB. */
    private static final int MAX_KEYS_PER_ARC = 250_000;

    private static final int HEAP_BYTES_PER_KEY = 100;

    private final NodeContext context;
    private final ReplicaRegistry replicas;

    KeyAdmission(NodeContext context, ReplicaRegistry replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    boolean canRecordKey(DeduplicationTable results) {
        if (results.hasExpiredKey(context.scheduler().getWallClockMillis())) {
            return true;
        }
        long maxNodeKeyCount = context.options().memory().getIdempotencyKeyBytes() / HEAP_BYTES_PER_KEY;
        List<ArcReplica> allReplicas = replicas.getAll();
        return results.getKeyCount() < MAX_KEYS_PER_ARC
                && (results.getKeyCount() <= maxNodeKeyCount / allReplicas.size()
                        || countKeys(allReplicas) < maxNodeKeyCount);
    }

    private static long countKeys(List<ArcReplica> allReplicas) {
        return allReplicas.stream()
                .map(ArcReplica::findMachine)
                .filter(Objects::nonNull)
                .mapToLong(machine -> machine.getResults().getKeyCount())
                .sum();
    }
}
