package io.arcstore.cli.data;

import io.arcstore.cli.console.Failures;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.RootDepths;
import io.arcstore.routing.Operation;
import io.arcstore.server.bulk.ThrottledWriter;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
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
    private final LongConsumer progressListener;
    private final Map<Coordinate, Batch> unsentByRoot = new LinkedHashMap<>();
    private final Queue<Batch> inFlight = new ArrayDeque<>();
    private final Map<String, Batch> lastWriterByCoordinate = new HashMap<>();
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

    private static final class Batch {
        final List<Operation> operations = new ArrayList<>();
        final List<Long> lineNumbers = new ArrayList<>();

        /** Completes with null when the batch is stored as a whole, and otherwise with the cause. */
        final CompletableFuture<@Nullable Throwable> outcome = new CompletableFuture<>();

        long byteCount;

        /** The length of the prefix of {@link #operations} that is known to be stored. */
        int storedCount;

        boolean isCompleted;
    }

    /** {@code progressListener} receives the number of stored records whenever it grows. */
    Importer(
            Function<List<Operation>, CompletableFuture<Long>> batchWriter,
            RootDepths rootDepths,
            LongConsumer progressListener) {
        this.batchWriter = batchWriter;
        this.rootDepths = rootDepths;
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
            }
        } catch (ArcstoreException | IOException cause) {
            recordFailure(reader.getLineNumber(), cause);
        }
        sendUnsentBatches();
        while (!inFlight.isEmpty()) {
            awaitOldestBatch();
        }
        return new Result(storedCount, unknownCount, failure);
    }

    private void addRecord(Operation record, long lineNumber, int byteCount) {
        Coordinate coordinate = Coordinate.parseStrictly(record.coordinate());
        Coordinate root = rootDepths.getRoot(coordinate);
        Batch batch = unsentByRoot.computeIfAbsent(root, _ -> new Batch());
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
            if (predecessor != null && !awaitStored(predecessor)) {
                return;
            }
        }
        if (failure == null || batch.lineNumbers.getFirst() < failure.lineNumber()) {
            batch.operations.forEach(operation -> lastWriterByCoordinate.put(operation.coordinate(), batch));
            inFlight.add(batch);
            inFlightBytes += batch.byteCount;
            inFlightRecordCount += batch.operations.size();
            attemptWrite(batch.operations, batch.outcome, 1);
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
        if (failure == null || lineNumber < failure.lineNumber()) {
            failure = new Failure(lineNumber, cause);
        }
    }

    private static boolean hasCode(Throwable cause, ErrorCode code) {
        return Failures.getCode(cause).equals(code.name());
    }
}
