package io.arcstore.verification.history;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One client call, retries included, and its result. Times are on one monotonic clock of any unit; a call precedes
 * another only if it completed strictly before the other was invoked. A call that was not refused stays in one root, unless it is a transaction.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Operation.Write.class, name = "write"),
    @JsonSubTypes.Type(value = Operation.Read.class, name = "read"),
    @JsonSubTypes.Type(value = Operation.FilteredRead.class, name = "filtered_read")
})
public sealed interface Operation {
    /** A label for counterexamples; it does not affect the verdict. */
    String client();

    long invokedAt();

    long completedAt();

    /** What the client was told about a write. */
    enum Outcome {
        APPLIED,
        CONDITION_FAILED,
        /** A patch or an increment named an absent document. */
        NOT_FOUND,
        /** Refused for a reason that does not depend on the documents; it must never take effect. */
        REFUSED,
        /** It may take effect once, at any time after its invocation, also after {@code completedAt}. */
        UNKNOWN
    }

    /** The sum of an increment, or the document that a get has found with its {@code version}. */
    record Result(int mutationIndex, long version, String value) {}

    /**
     * An atomic batch. {@code version} matters only when the outcome is APPLIED and the batch stores a document.
     *
     * @param results null unless the client has received them
     * @param failedIndex the mutation that the client was told has failed, if any
     * @param isTransaction whether it may span roots
     */
    record Write(
            String client,
            long invokedAt,
            long completedAt,
            List<Mutation> mutations,
            Outcome outcome,
            long version,
            @Nullable List<Result> results,
            @Nullable Integer failedIndex,
            @JsonSetter(nulls = Nulls.AS_EMPTY) boolean isTransaction)
            implements Operation {
        public Write(
                String client,
                long invokedAt,
                long completedAt,
                List<Mutation> mutations,
                Outcome outcome,
                long version,
                @Nullable List<Result> results,
                @Nullable Integer failedIndex) {
            this(client, invokedAt, completedAt, mutations, outcome, version, results, failedIndex, false);
        }

        public Write(
                String client,
                long invokedAt,
                long completedAt,
                List<Mutation> mutations,
                Outcome outcome,
                long version) {
            this(client, invokedAt, completedAt, mutations, outcome, version, null, null);
        }

        public Write {
            if (mutations.isEmpty()) {
                throw new IllegalArgumentException("mutations must not be empty");
            }
            mutations = List.copyOf(mutations);
        }

        @Override
        public String toString() {
            return formatCall(
                    this,
                    (isTransaction ? "transaction " : "write ") + mutations,
                    (outcome == Outcome.APPLIED ? "version " + version : outcome)
                            + (results == null || results.isEmpty() ? "" : " " + results)
                            + (failedIndex == null ? "" : " at " + failedIndex));
        }

        @Nullable
        Result findResult(int mutationIndex) {
            return results == null
                    ? null
                    : results.stream()
                            .filter(result -> result.mutationIndex() == mutationIndex)
                            .findFirst()
                            .orElse(null);
        }
    }

    /** A successful read of one snapshot. {@code results} has one list for each subring. */
    record Read(
            String client,
            long invokedAt,
            long completedAt,
            List<SubringQuery> subrings,
            List<List<ObservedDocument>> results)
            implements Operation {
        public Read {
            if (subrings.isEmpty()) {
                throw new IllegalArgumentException("subrings must not be empty");
            }
            subrings = List.copyOf(subrings);
            results = List.copyOf(results.stream().map(List::copyOf).toList());
        }

        @Override
        public String toString() {
            return formatCall(this, "read " + subrings, results);
        }
    }

    /** A successful read of one snapshot, with selections. */
    record FilteredRead(String client, long invokedAt, long completedAt, List<FilteredQuery.Result> results)
            implements Operation {
        @Override
        public String toString() {
            return formatCall(this, "filtered read", results);
        }
    }

    private static String formatCall(Operation call, String request, Object response) {
        return "[%d, %d] %s: %s -> %s"
                .formatted(call.invokedAt(), call.completedAt(), call.client(), request, response);
    }
}
