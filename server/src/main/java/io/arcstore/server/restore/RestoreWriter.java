package io.arcstore.server.restore;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.protocol.RestoreCounts;
import io.arcstore.routing.Operation;
import io.arcstore.server.bulk.Retries;
import io.arcstore.server.bulk.ThrottledWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends the writes of one task concurrently. No two of them share a coordinate, so their order is free, and each can be repeated. All state
 * belongs to the thread of the task, which waits for the oldest write and repeats it if necessary.
 */
final class RestoreWriter {
    /** About 20 ms of work for an event loop, which is how long other requests can queue behind a task. */
    private static final int MAX_IN_FLIGHT_OPERATIONS = 8192;

    /** More only queue in the nodes, where they cause hedged attempts and refusals. */
    private static final int MAX_IN_FLIGHT_WRITES = 128;

    private static final int MAX_IN_FLIGHT_BYTES = Limits.MAX_BATCH_BYTES;

    private final RangeRestorer.BatchSender sender;
    private final Deque<Write> writes = new ArrayDeque<>();
    private RestoreCounts nonAtomicRoots = RestoreCounts.ZERO;
    private final Set<Position> refusedRoots = new LinkedHashSet<>();
    private int inFlightOperationCount;
    private long inFlightBytes;

    /** {@code fallback} has the same effect as {@code operations}, and is divided if they exceed a limit. {@code scope} is null without a prefix. */
    private record Write(
            @Nullable Position scope,
            boolean isWholeRoot,
            List<Operation> operations,
            List<Operation> fallback,
            long byteCount,
            CompletableFuture<Long> result) {}

    RestoreWriter(RangeRestorer.BatchSender sender) {
        this.sender = sender;
    }

    /** {@code scope} is null without a prefix. Otherwise the caller reports that root as not atomic. */
    void writeOperations(@Nullable Position scope, List<Operation> operations) {
        startWrite(scope, /* isWholeRoot= */ false, operations, operations);
    }

    /** Sends {@code operations}. If the cluster refuses so many, as it does for those with many entries of global indexes, it sends {@code fallback}. */
    void replaceRoot(Position scope, List<Operation> operations, List<Operation> fallback) {
        startWrite(scope, /* isWholeRoot= */ true, operations, fallback);
    }

    void addNonAtomicRoot(Position scope) {
        nonAtomicRoots =
                nonAtomicRoots.add(new RestoreCounts(0, 0, 0, 0, 0, 1, List.of(PositionCodec.decodePath(scope))));
    }

    /** Returns the roots that were not atomic or were refused. */
    RestoreCounts getCounts() {
        return nonAtomicRoots.add(new RestoreCounts(0, 0, 0, 0, 0, 0, List.of(), List.copyOf(refusedRoots)));
    }

    void awaitWrites() {
        while (!writes.isEmpty()) {
            awaitOldestWrite();
        }
    }

    private void startWrite(
            @Nullable Position scope, boolean isWholeRoot, List<Operation> operations, List<Operation> fallback) {
        long byteCount = ThrottledWriter.countBytes(operations);
        while (!writes.isEmpty()
                && (writes.element().result().isDone()
                        || writes.size() >= MAX_IN_FLIGHT_WRITES
                        || inFlightOperationCount + operations.size() > MAX_IN_FLIGHT_OPERATIONS
                        || inFlightBytes + byteCount > MAX_IN_FLIGHT_BYTES)) {
            awaitOldestWrite();
        }
        writes.add(new Write(scope, isWholeRoot, operations, fallback, byteCount, sender.sendBatch(operations)));
        inFlightOperationCount += operations.size();
        inFlightBytes += byteCount;
    }

    private void awaitOldestWrite() {
        Write write = writes.remove();
        try {
            if (!awaitWrite(write.operations(), write.result())) {
                if (write.isWholeRoot()) {
                    addNonAtomicRoot(Objects.requireNonNull(write.scope()));
                }
                writeInOrder(write.fallback());
            }
        } catch (ArcstoreException refusal) {
            if (refusal.getCode() != ErrorCode.UNIQUE_VIOLATION
                    || write.scope() == null
                    || refusedRoots.size() == RestoreCounts.MAX_REFUSED_ROOTS) {
                throw refusal;
            }
            refusedRoots.add(write.scope());
        }
        inFlightOperationCount -= write.operations().size();
        inFlightBytes -= write.byteCount();
    }

    /** The order matters, because the first operation can delete a subtree. */
    private void writeInOrder(List<Operation> operations) {
        int sliceLength = operations.size();
        for (int start = 0; start < operations.size(); ) {
            List<Operation> slice = operations.subList(start, Math.min(start + sliceLength, operations.size()));
            if (awaitWrite(slice, sender.sendBatch(slice))) {
                start += slice.size();
            } else {
                sliceLength = slice.size() / 2;
            }
        }
    }

    /** Returns false if several {@code operations} were refused as too large together. */
    private boolean awaitWrite(List<Operation> operations, CompletableFuture<Long> firstResult) {
        try {
            Retries.awaitCall("a write of the restore", firstResult, () -> sender.sendBatch(operations));
            return true;
        } catch (ArcstoreException refusal) {
            if (refusal.getCode() != ErrorCode.TOO_LARGE
                    || operations.size() == 1
                    || CompiledIndex.isLongKeyRefusal(refusal)) {
                throw refusal;
            }
            return false;
        }
    }
}
