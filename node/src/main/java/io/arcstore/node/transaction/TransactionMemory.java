package io.arcstore.node.transaction;

import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.TransactionRows;
import io.arcstore.protocol.Scheduler;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Bounds the heap of the intents and commit rows of a node, which stay for as long as another arc is unavailable. Only new rows are
 * refused. The budgets of the log bound those that are not applied yet.
 */
final class TransactionMemory {
    /** An arc may always hold this much, so that stalled transactions elsewhere do not stop its small ones. */
    private static final long GUARANTEED_ARC_BYTES = 64 << 10;

    private static final long MAX_SUM_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final ReplicaRegistry replicas;
    private final Scheduler scheduler;
    private final long maxBytes;
    private long nodeBytes;
    private long sumNanos;

    TransactionMemory(ReplicaRegistry replicas, Scheduler scheduler, long maxBytes) {
        this.replicas = replicas;
        this.scheduler = scheduler;
        this.maxBytes = maxBytes;
        this.sumNanos = scheduler.getNanos() - MAX_SUM_AGE_NANOS;
    }

    /** Returns whether {@code arcRows} may get a row of about {@code byteCount} bytes. The intents of {@code attemptId} do not exclude each other. */
    boolean admitRow(TransactionRows arcRows, long byteCount, long attemptId) {
        if (arcRows.getByteCount() + byteCount <= GUARANTEED_ARC_BYTES) {
            return true;
        }
        if (scheduler.getNanos() - sumNanos >= MAX_SUM_AGE_NANOS) {
            sumNanos = scheduler.getNanos();
            nodeBytes = streamRows().mapToLong(TransactionRows::getByteCount).sum();
        }
        return nodeBytes < maxBytes
                || (byteCount > GUARANTEED_ARC_BYTES && nodeBytes - countAttemptBytes(attemptId) < maxBytes);
    }

    private long countAttemptBytes(long attemptId) {
        return streamRows()
                .flatMap(rows -> rows.listIntents().stream())
                .filter(intent -> intent.attempt().id() == attemptId)
                .mapToLong(TransactionRow::countBytes)
                .sum();
    }

    private Stream<TransactionRows> streamRows() {
        return replicas.getAll().stream()
                .map(ArcReplica::findMachine)
                .filter(Objects::nonNull)
                .map(ArcStateMachine::getTransactionRows);
    }
}
