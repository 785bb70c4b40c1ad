package io.arcstore.verification.history;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** An operation in the form that the model executes: coordinates are document ids, and values are parsed. */
sealed interface Step permits Step.Read, Step.Write, FilteredReadStep {
    Operation source();

    /** The versions that were current when this step took effect, if it did. */
    List<Observation> observations();

    /** A version of a document, with its value if a read returned it and without if a condition named it. */
    record Observation(
            int documentId, long version, @Nullable JsonNode value) {}

    /** A mutation of the documents from {@code documentId} up to but excluding {@code endId}. */
    record Change(Mutation mutation, int documentId, int endId, JsonNode value) {
        boolean modifiesDocument(int id) {
            return documentId <= id
                    && id < endId
                    && mutation.kind() != Mutation.Kind.CHECK
                    && mutation.kind() != Mutation.Kind.GET;
        }
    }

    /** A read: every observation holds, and every document in {@code absentIds} is absent. */
    record Read(Operation.Read source, List<Observation> observations, BitSet absentIds) implements Step {
        @Override
        public String toString() {
            return source.toString();
        }
    }

    /**
     * A batch.
     *
     * @param outcome APPLIED also for an unknown write that must have taken effect because its version was observed
     * @param versions the versions that the batch can have if it takes effect
     */
    record Write(
            Operation.Write source,
            List<Observation> observations,
            List<Change> changes,
            Operation.Outcome outcome,
            List<Long> versions)
            implements Step {
        /** Stands for the version of an unknown write that no client ever saw. */
        static final long UNOBSERVED_VERSION = -1;

        Write withResult(Operation.Outcome newOutcome, List<Long> newVersions) {
            return new Write(source, observations, changes, newOutcome, newVersions);
        }

        /** Lists the documents that receive the batch's version. */
        List<Integer> listWrittenIds() {
            return changes.stream()
                    .filter(change -> change.mutation.kind().storesDocument())
                    .map(Change::documentId)
                    .distinct()
                    .toList();
        }

        @Override
        public String toString() {
            return outcome == source.outcome()
                    ? source.toString()
                    : source + ", observed as version " + versions.getFirst();
        }
    }
}
