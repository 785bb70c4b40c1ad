package io.arcstore.cli.data;

import io.arcstore.cli.console.Failures;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Index;
import io.arcstore.model.Limits;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.routing.Operation;
import io.arcstore.server.bulk.ThrottledWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores a stream of records with bounded memory, and stops at the first line that cannot be read or stored.
 *
 * <p>Records are grouped into batches by root. Batches run concurrently, except that a batch waits for every earlier one
 * with a coordinate in common, so the last record of a coordinate wins. All state belongs to the calling thread.
 *
 * <p>A unique index also orders records of different roots. A record with the values of a pending one waits until all are
 * written. A batch that the index refuses may need a value that an earlier line releases, so its records are deferred: they are
 * written one at a time, in line order, after all other pending batches.
 */
final class Importer {
    /** A document, and a coordinate in which every character is escaped. */
    private static final int MAX_LINE_BYTES = Limits.MAX_DOCUMENT_BYTES + (64 << 10);

    private static final int RECORD_OVERHEAD_BYTES = 32;
    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final int MAX_UNSENT_BYTES = 1 << 20;
    private static final int MAX_IN_FLIGHT_BATCHES = 1024;

    /** About 10 ms of work for the event loop of a node, which is how long other requests can queue behind an import. */
    private static final int MAX_IN_FLIGHT_RECORDS = 2048;

    /** The errors that one record can cause for its batch. Each proves that the batch had no effect. */
    private static final List<ErrorCode> RECORD_REFUSALS =
            List.of(ErrorCode.FORBIDDEN, ErrorCode.TOO_LARGE, ErrorCode.INVALID_COORDINATE, ErrorCode.INVALID_DOCUMENT);

    private static final int MAX_ATTEMPTS = 10;
    private static final long FIRST_RETRY_DELAY_MILLIS = 50;

    private final Function<List<Operation>, CompletableFuture<Long>> batchWriter;
    private final RootDepths rootDepths;
    private final List<CompiledIndex> uniqueIndexes;
    private final LongConsumer progressListener;
    private final Map<Coordinate, Batch> unsentByRoot = new LinkedHashMap<>();
    private final Queue<Batch> inFlight = new ArrayDeque<>();
    private final Map<String, Batch> lastWriterByCoordinate = new HashMap<>();
    private final Map<UniqueKey, Claim> pendingClaims = new HashMap<>();
    private final SortedMap<Long, Operation> deferredByLineNumber = new TreeMap<>();
    private final Set<String> deferredCoordinates = new HashSet<>();
    private long unsentBytes;
    private long inFlightBytes;
    private int inFlightRecordCount;
    private long storedCount;
    private long unknownCount;
    private @Nullable Failure failure;

    /** The first line that is not known to be stored. Every record before it is stored. */
    record Failure(long lineNumber, Throwable cause) {}

    /** {@code unknownCount} records were sent without an answer, and may have been stored. */
    record Result(
            long storedCount, long unknownCount, @Nullable Failure failure) {}

    private record UniqueKey(long indexId, ByteBuffer values) {}

    /** The last pending record with some {@link UniqueKey}. */
    private record Claim(Coordinate coordinate, Batch batch) {}

    private static final class Batch {
        final List<Operation> operations = new ArrayList<>();
        final List<Long> lineNumbers = new ArrayList<>();
        final List<UniqueKey> uniqueKeys = new ArrayList<>();

        /** Completes with null when the batch is stored as a whole, and otherwise with the cause. */
        final CompletableFuture<@Nullable Throwable> outcome = new CompletableFuture<>();

        long byteCount;

        /** The length of the prefix of {@link #operations} that is known to be stored. */
        int storedCount;

        boolean isCompleted;

        /** Whether every earlier line is stored, so that a refusal by a unique index is final. */
        boolean isInLineOrder;
    }

    /** {@code progressListener} receives the number of stored records whenever it grows. */
    Importer(
            Function<List<Operation>, CompletableFuture<Long>> batchWriter,
            RootDepths rootDepths,
            List<Index> indexes,
            LongConsumer progressListener) {
        this.batchWriter = batchWriter;
        this.rootDepths = rootDepths;
        this.uniqueIndexes = indexes.stream()
                .filter(index -> index.definition().isUnique())
                .map(index -> new CompiledIndex(index.id(), index.definition()))
                .toList();
        this.progressListener = progressListener;
    }

    Result importRecords(InputStream input) {
        LineReader reader = new LineReader(input, MAX_LINE_BYTES);
        try {
            for (byte[] line = reader.readNonBlankLine();
                    line != null && failure == null;
                    line = reader.readNonBlankLine()) {
                Operation record = JsonLines.parseRecord(line);
                addRecord(
                        record,
                        reader.getLineNumber(),
                        RECORD_OVERHEAD_BYTES + record.coordinate().length() + record.json().length);
                if (!deferredByLineNumber.isEmpty()) {
                    writePendingRecords();
                }
            }
        } catch (ArcstoreException | IOException cause) {
            recordFailure(reader.getLineNumber(), cause);
        }
        writePendingRecords();
        return new Result(storedCount, unknownCount, failure);
    }

    private void writePendingRecords() {
        sendUnsentBatches();
        while (!inFlight.isEmpty()) {
            awaitOldestBatch();
        }
        deferredByLineNumber.forEach((lineNumber, operation) -> {
            if (isBeforeFailure(lineNumber)) {
                Batch batch = new Batch();
                batch.isInLineOrder = true;
                batch.lineNumbers.add(lineNumber);
                batch.operations.add(operation);
                attemptWrite(batch.operations, batch.outcome, 1);
                completeBatch(batch);
            }
        });
        deferredByLineNumber.clear();
        deferredCoordinates.clear();
        pendingClaims.clear();
    }

    private List<UniqueKey> findUniqueKeys(Coordinate coordinate, byte[] json) {
        List<UniqueKey> keys = new ArrayList<>();
        for (CompiledIndex index : uniqueIndexes) {
            byte[] values = index.getPattern().matchesPosition(PositionCodec.encode(coordinate, rootDepths))
                    ? index.findValues(json)
                    : null;
            if (values != null) {
                keys.add(new UniqueKey(index.getId(), ByteBuffer.wrap(values)));
            }
        }
        return keys;
    }

    private void addRecord(Operation record, long lineNumber, int byteCount) {
        Coordinate coordinate = Coordinate.parseStrictly(record.coordinate());
        Coordinate root = rootDepths.getRoot(coordinate);
        List<UniqueKey> uniqueKeys = findUniqueKeys(coordinate, record.json());
        if (uniqueKeys.stream()
                .map(pendingClaims::get)
                .anyMatch(claim -> claim != null && !claim.coordinate().equals(coordinate))) {
            writePendingRecords();
        }
        Batch batch = unsentByRoot.computeIfAbsent(root, _ -> new Batch());
        uniqueKeys.forEach(key -> pendingClaims.put(key, new Claim(coordinate, batch)));
        batch.uniqueKeys.addAll(uniqueKeys);
        batch.lineNumbers.add(lineNumber);
        batch.operations.add(new Operation(coordinate.toString(), record.action(), List.of(), null));
        batch.byteCount += byteCount;
        unsentBytes += byteCount;
        if (batch.operations.size() == Limits.MAX_BATCH_OPERATIONS || batch.byteCount >= MAX_BATCH_BYTES) {
            unsentByRoot.remove(root);
            sendBatch(batch);
        } else if (unsentBytes >= MAX_UNSENT_BYTES) {
            sendUnsentBatches();
        }
    }

    private void sendUnsentBatches() {
        unsentByRoot.values().forEach(this::sendBatch);
        unsentByRoot.clear();
    }

    private void sendBatch(Batch batch) {
        unsentBytes -= batch.byteCount;
        while (!inFlight.isEmpty()
                && (inFlight.element().outcome.isDone()
                        || inFlight.size() >= MAX_IN_FLIGHT_BATCHES
                        || inFlightRecordCount >= MAX_IN_FLIGHT_RECORDS
                        || inFlightBytes >= ThrottledWriter.MAX_IN_FLIGHT_BYTES)) {
            awaitOldestBatch();
        }
        for (Operation operation : batch.operations) {
            Batch predecessor = lastWriterByCoordinate.get(operation.coordinate());
            // A write with an unknown outcome could still be applied after this batch.
            boolean isBlocked = predecessor != null && !awaitStored(predecessor);
            if (deferredCoordinates.contains(operation.coordinate())) {
                deferRecords(batch);
                return;
            }
            if (isBlocked) {
                return;
            }
        }
        if (isBeforeFailure(batch.lineNumbers.getFirst())) {
            batch.operations.forEach(operation -> lastWriterByCoordinate.put(operation.coordinate(), batch));
            inFlight.add(batch);
            inFlightBytes += batch.byteCount;
            inFlightRecordCount += batch.operations.size();
            attemptWrite(batch.operations, batch.outcome, 1);
        }
    }

    /** Defers the records of {@code batch} that are not stored, and with them each later batch that shares a coordinate. */
    private void deferRecords(Batch batch) {
        batch.operations.forEach(operation -> deferredCoordinates.add(operation.coordinate()));
        for (int index = batch.storedCount; index < batch.operations.size(); index++) {
            deferredByLineNumber.put(batch.lineNumbers.get(index), batch.operations.get(index));
        }
    }

    /** Repeats a batch only after OVERLOADED, which proves that it had no effect. Runs on any thread. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void attemptWrite(
            List<Operation> operations, CompletableFuture<@Nullable Throwable> outcome, int attemptNumber) {
        batchWriter.apply(operations).whenComplete((_, cause) -> {
            if (cause != null && hasCode(cause, ErrorCode.OVERLOADED) && attemptNumber < MAX_ATTEMPTS) {
                CompletableFuture.delayedExecutor(
                                FIRST_RETRY_DELAY_MILLIS << (attemptNumber - 1), TimeUnit.MILLISECONDS)
                        .execute(() -> attemptWrite(operations, outcome, attemptNumber + 1));
            } else {
                outcome.complete(cause);
            }
        });
    }

    private void awaitOldestBatch() {
        Batch batch = inFlight.remove();
        awaitStored(batch);
        inFlightBytes -= batch.byteCount;
        inFlightRecordCount -= batch.operations.size();
        batch.operations.forEach(operation -> lastWriterByCoordinate.remove(operation.coordinate(), batch));
        batch.uniqueKeys.forEach(key ->
                pendingClaims.computeIfPresent(key, (_, claim) -> claim.batch().equals(batch) ? null : claim));
    }

    /** Returns whether all records of {@code batch} are stored. */
    private boolean awaitStored(Batch batch) {
        if (!batch.isCompleted) {
            batch.isCompleted = true;
            completeBatch(batch);
        }
        return batch.storedCount == batch.operations.size();
    }

    /** Counts the outcome. A batch with a refused record is bisected, which stores the records before that one. */
    private void completeBatch(Batch batch) {
        int sliceLength = batch.operations.size();
        CompletableFuture<@Nullable Throwable> outcome = batch.outcome;
        while (true) {
            Throwable cause = outcome.join();
            if (cause == null) {
                batch.storedCount += sliceLength;
                storedCount += sliceLength;
                progressListener.accept(storedCount);
                sliceLength = Math.min(sliceLength, batch.operations.size() - batch.storedCount);
            } else if (!batch.isInLineOrder && hasCode(cause, ErrorCode.UNIQUE_VIOLATION)) {
                deferRecords(batch);
                return;
            } else if (sliceLength > 1 && RECORD_REFUSALS.stream().anyMatch(code -> hasCode(cause, code))) {
                sliceLength /= 2;
            } else {
                unknownCount += hasCode(cause, ErrorCode.OUTCOME_UNKNOWN) ? sliceLength : 0;
                recordFailure(batch.lineNumbers.get(batch.storedCount), cause);
                return;
            }
            if (sliceLength == 0) {
                return;
            }
            outcome = new CompletableFuture<>();
            attemptWrite(batch.operations.subList(batch.storedCount, batch.storedCount + sliceLength), outcome, 1);
        }
    }

    private void recordFailure(long lineNumber, Throwable cause) {
        if (isBeforeFailure(lineNumber)) {
            failure = new Failure(lineNumber, cause);
        }
    }

    private boolean isBeforeFailure(long lineNumber) {
        return failure == null || lineNumber < failure.lineNumber();
    }

    private static boolean hasCode(Throwable cause, ErrorCode code) {
        return Failures.getCode(cause).equals(code.name());
    }
}
