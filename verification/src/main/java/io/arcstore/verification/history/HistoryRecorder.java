package io.arcstore.verification.history;

import io.arcstore.verification.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe, in-memory record of client calls. Invoke before the first attempt is sent, and record the result
 * after the last answer arrives. A read that failed needs no further call; a write without a result is UNKNOWN.
 *
 * <pre>{@code
 * recorder.invokeWrite("c1", Mutation.put("users/1/profile", "a")).recordApplied(7);
 * recorder.invokeGet("c2", "users/1/profile").recordDocument(7, "a");
 * CheckResult result = HistoryChecker.checkHistory(recorder.getOperations());
 * }</pre>
 */
public final class HistoryRecorder {
    /** The client of the deletes that leaders make at expiry times. */
    public static final String EXPIRY_CLIENT = "expiry";

    private final LongSupplier clock;
    private final List<Operation> completedOperations = new ArrayList<>();
    private final Set<PendingWrite> pendingWrites = new LinkedHashSet<>();

    /** Uses a counter as the clock, which orders all calls of one process exactly. */
    public HistoryRecorder() {
        this(new AtomicLong()::incrementAndGet);
    }

    /** Uses a monotonic {@code clock}, such as {@code System::nanoTime}. Calls with equal times are concurrent. */
    public HistoryRecorder(LongSupplier clock) {
        this.clock = clock;
    }

    public PendingWrite invokeWrite(String client, Mutation... mutations) {
        return invokeWrite(client, List.of(mutations));
    }

    public PendingWrite invokeWrite(String client, List<Mutation> mutations) {
        return invokeRequest(client, mutations, /* isTransaction= */ false);
    }

    /** With {@code isTransaction}, the mutations may lie in several roots. */
    public synchronized PendingWrite invokeRequest(String client, List<Mutation> mutations, boolean isTransaction) {
        long now = clock.getAsLong();
        PendingWrite write = new PendingWrite(
                new Operation.Write(client, now, now, mutations, Outcome.UNKNOWN, 0, null, null, isTransaction));
        pendingWrites.add(write);
        return write;
    }

    public PendingRead invokeGet(String client, String coordinate) {
        return invokeRead(client, List.of(SubringQuery.ofDocument(coordinate)));
    }

    public PendingRead invokeRead(String client, List<SubringQuery> subrings) {
        return new PendingRead(client, clock.getAsLong(), List.copyOf(subrings));
    }

    /** Returns the recorder of the results. Each call of it adds a read that was invoked now. */
    public Consumer<List<FilteredQuery.Result>> invokeFilteredRead(String client) {
        long invokedAt = clock.getAsLong();
        return results -> {
            Operation read = new Operation.FilteredRead(client, invokedAt, clock.getAsLong(), results);
            synchronized (this) {
                completedOperations.add(read);
            }
        };
    }

    /** Returns the history so far, with each write in flight as UNKNOWN. */
    public synchronized List<Operation> getOperations() {
        List<Operation> operations = new ArrayList<>(completedOperations);
        pendingWrites.forEach(write -> operations.add(write.request));
        return operations;
    }

    /** A write in flight. At most one outcome can be recorded. */
    public final class PendingWrite {
        private final Operation.Write request;

        private PendingWrite(Operation.Write request) {
            this.request = request;
        }

        public void recordApplied(long version) {
            recordOutcome(Outcome.APPLIED, version);
        }

        public void recordConditionFailed() {
            recordOutcome(Outcome.CONDITION_FAILED, 0);
        }

        public void recordNotFound() {
            recordOutcome(Outcome.NOT_FOUND, 0);
        }

        public void recordRefused() {
            recordOutcome(Outcome.REFUSED, 0);
        }

        public void recordUnknown() {
            recordOutcome(Outcome.UNKNOWN, 0);
        }

        public void recordOutcome(Outcome outcome, long version) {
            recordOutcome(outcome, version, null, null);
        }

        /** See {@link Operation.Write}. */
        public void recordOutcome(
                Outcome outcome,
                long version,
                @Nullable List<Operation.Result> results,
                @Nullable Integer failedIndex) {
            synchronized (HistoryRecorder.this) {
                if (!pendingWrites.remove(this)) {
                    throw new IllegalStateException("second outcome " + outcome + " for " + request.mutations());
                }
                completedOperations.add(new Operation.Write(
                        request.client(),
                        request.invokedAt(),
                        clock.getAsLong(),
                        request.mutations(),
                        outcome,
                        version,
                        results,
                        failedIndex,
                        request.isTransaction()));
            }
        }
    }

    /** A read in flight. It enters the history only when its result is recorded. */
    public final class PendingRead {
        private final String client;
        private final long invokedAt;
        private final List<SubringQuery> subrings;

        private PendingRead(String client, long invokedAt, List<SubringQuery> subrings) {
            this.client = client;
            this.invokedAt = invokedAt;
            this.subrings = subrings;
        }

        /** Records the documents of each subring, in the order returned. */
        public void recordResults(List<List<ObservedDocument>> results) {
            Operation read = new Operation.Read(client, invokedAt, clock.getAsLong(), subrings, results);
            synchronized (HistoryRecorder.this) {
                completedOperations.add(read);
            }
        }

        /**
         * Records a reply in which the size limit may have ended the subrings whose index {@code isTruncated}. Such a
         * result says nothing about the documents after its last one.
         */
        public void recordResults(List<List<ObservedDocument>> results, IntPredicate isTruncated) {
            List<SubringQuery> answeredQueries = new ArrayList<>(subrings);
            List<List<ObservedDocument>> answers = new ArrayList<>(results);
            for (int index = Math.min(subrings.size(), results.size()) - 1; index >= 0; index--) {
                SubringQuery query = subrings.get(index);
                List<ObservedDocument> result = results.get(index);
                if (isTruncated.test(index) && result.isEmpty()) {
                    answeredQueries.remove(index);
                    answers.remove(index);
                } else if (isTruncated.test(index)) {
                    int ownCount = result.getFirst().coordinate().equals(query.coordinate()) ? 1 : 0;
                    answeredQueries.set(index, query.withLimit(Math.min(query.limit(), result.size() - ownCount)));
                }
            }
            new PendingRead(client, invokedAt, answeredQueries).recordResults(answers);
        }

        /** Records the result of {@link HistoryRecorder#invokeGet} for a document that exists. */
        public void recordDocument(long version, String value) {
            recordResults(
                    List.of(List.of(new ObservedDocument(subrings.getFirst().coordinate(), version, value))));
        }

        /** Records the result of {@link HistoryRecorder#invokeGet} for an absent document. */
        public void recordAbsent() {
            recordResults(List.of(List.of()));
        }
    }
}
