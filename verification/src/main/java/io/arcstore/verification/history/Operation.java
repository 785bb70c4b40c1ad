package io.arcstore.verification.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * One client call, retries included, and its result. Times are on one monotonic clock of any unit; a call precedes
 * another only if it completed strictly before the other was invoked. A call that was not refused stays in one root.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Operation.Write.class, name = "write"),
    @JsonSubTypes.Type(value = Operation.Read.class, name = "read")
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
        /** A patch named an absent document. */
        NOT_FOUND,
        /** Refused for a reason that does not depend on the documents; it must never take effect. */
        REFUSED,
        /** It may take effect once, at any time after its invocation, also after {@code completedAt}. */
        UNKNOWN
    }

    /** An atomic batch. {@code version} matters only when the outcome is APPLIED and the batch puts or patches. */
    record Write(
            String client, long invokedAt, long completedAt, List<Mutation> mutations, Outcome outcome, long version)
            implements Operation {
        public Write {
            if (mutations.isEmpty()) {
                throw new IllegalArgumentException("mutations must not be empty");
            }
            mutations = List.copyOf(mutations);
        }

        @Override
        public String toString() {
            return formatCall(this, "write " + mutations, outcome == Outcome.APPLIED ? "version " + version : outcome);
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

    private static String formatCall(Operation call, String request, Object response) {
        return "[%d, %d] %s: %s -> %s"
                .formatted(call.invokedAt(), call.completedAt(), call.client(), request, response);
    }
}
