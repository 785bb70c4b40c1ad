package io.arcstore.verification.history;

import io.arcstore.verification.history.Operation.Outcome;
import io.arcstore.verification.history.RootState.Document;
import io.arcstore.verification.history.Step.Change;
import io.arcstore.verification.history.Step.Observation;
import io.arcstore.verification.history.search.Model;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The sequential specification of one root.
 *
 * <p>Because versions never repeat, two kinds of transition can never be part of a linearization: one that skips a
 * required version, and one that replaces a version while a required observer of it remains. The model refuses both
 * at once, which spares the search from finding that out by backtracking.
 */
final class RootModel implements Model<RootState, Step> {
    private final DocumentIndex index;
    private final VersionTable versions;

    RootModel(DocumentIndex index, VersionTable versions) {
        this.index = index;
        this.versions = versions;
    }

    /** The result of a step: the next state, or the reason why there is none. */
    private sealed interface Transition {}

    private record Accepted(RootState state) implements Transition {}

    private record Rejected(Supplier<String> reason) implements Transition {}

    @Override
    public RootState getInitialState() {
        return RootState.createEmpty(index.getDocumentCount());
    }

    @Override
    public List<RootState> applyOperation(RootState state, Step step) {
        List<RootState> states = new ArrayList<>(1);
        for (Transition transition : listTransitions(state, step)) {
            if (transition instanceof Accepted accepted) {
                states.add(accepted.state);
            }
        }
        return states;
    }

    @Override
    public boolean isReadOnly(Step step) {
        return !(step instanceof Step.Write write)
                || write.outcome() == Outcome.CONDITION_FAILED
                || write.outcome() == Outcome.NOT_FOUND;
    }

    @Override
    public String explainRejection(RootState state, Step step) {
        return listTransitions(state, step).getFirst() instanceof Rejected rejected ? rejected.reason.get() : "";
    }

    private List<Transition> listTransitions(RootState state, Step step) {
        return switch (step) {
            case Step.Read read -> List.of(applyRead(state, read));
            case FilteredReadStep read -> List.of(applyFilteredRead(state, read));
            case Step.Write write -> {
                List<Transition> transitions = new ArrayList<>(1);
                write.versions().forEach(version -> transitions.add(applyWrite(state, write, version)));
                yield transitions;
            }
        };
    }

    private Transition applyRead(RootState state, Step.Read read) {
        BitSet absentIds = read.absentIds();
        for (int id = absentIds.nextSetBit(0); id >= 0; id = absentIds.nextSetBit(id + 1)) {
            if (state.getDocument(id).value() != null) {
                return rejectDocument(state, id);
            }
        }
        for (Observation observation : read.observations()) {
            Document document = state.getDocument(observation.documentId());
            if (!document.hasVersion(observation.version()) || !Objects.equals(document.value(), observation.value())) {
                return rejectDocument(state, observation.documentId());
            }
        }
        return new Accepted(countObservations(state, read));
    }

    private Transition applyFilteredRead(RootState state, FilteredReadStep read) {
        FilteredQuery.Result contradicted = read.findContradictedResult(state);
        return contradicted == null
                ? new Accepted(countObservations(state, read))
                : new Rejected(() -> "the matches are "
                        + read.selectIds(state, contradicted.query()).stream()
                                .map(id -> index.getCoordinate(id) + " = " + state.getDocument(id))
                                .toList());
    }

    private static RootState countObservations(RootState state, Step step) {
        for (Observation observation : step.observations()) {
            Document old = state.getDocument(observation.documentId());
            state = state.withDocument(
                    observation.documentId(),
                    new Document(old.value(), old.lastVersion(), false, old.pendingObserverCount() - 1));
        }
        return state;
    }

    /** A batch with several failing entries may report the failure of any of them. */
    private Transition applyWrite(RootState state, Step.Write write, long version) {
        Map<Integer, @Nullable JsonNode> newValues = new HashMap<>();
        BitSet writtenIds = new BitSet();
        for (int changeIndex = 0; changeIndex < write.changes().size(); changeIndex++) {
            Change change = write.changes().get(changeIndex);
            int id = change.documentId();
            Mutation mutation = change.mutation();
            boolean isChanged = newValues.containsKey(id);
            JsonNode value =
                    isChanged ? newValues.get(id) : state.getDocument(id).value();
            boolean hasVersion = !isChanged && state.getDocument(id).hasVersion(mutation.ifVersion());
            Mutation.Increment increment = mutation.increment();
            boolean isNotFound = value == null
                    && (mutation.kind() == Mutation.Kind.PATCH || (increment != null && !increment.createsDocument()));
            JsonNode newValue = computeValue(change, value);
            boolean isConditionFailed = (mutation.ifAbsent() && value != null)
                    || (mutation.ifVersion() != 0 && !hasVersion)
                    || (mutation.predicate() != null && !DocumentValues.matchesPredicate(value, mutation.predicate()))
                    || (increment != null && !isNotFound && newValue == null);
            if (isConditionFailed || isNotFound) {
                if (!isReadOnly(write)) {
                    return rejectDocument(state, id);
                }
                Integer failedIndex = write.source().failedIndex();
                if ((write.outcome() == Outcome.NOT_FOUND ? isNotFound : isConditionFailed)
                        && (failedIndex == null || failedIndex == changeIndex)) {
                    return new Accepted(state);
                }
            } else if (!matchesResult(write, changeIndex, newValue, isChanged ? null : state.getDocument(id))) {
                return rejectDocument(state, id);
            } else if (mutation.kind().storesDocument()) {
                writtenIds.set(id);
                newValues.put(id, newValue);
            } else if (change.modifiesDocument(id)) {
                for (int deletedId = id; deletedId < change.endId(); deletedId++) {
                    if (newValues.containsKey(deletedId)
                            || state.getDocument(deletedId).value() != null) {
                        newValues.put(deletedId, null);
                    }
                }
            }
        }
        if (isReadOnly(write)) {
            return new Rejected(() -> "no entry of the batch fails with " + write.outcome());
        }
        RootState observed = write.outcome() == Outcome.APPLIED ? countObservations(state, write) : state;
        return commitValues(observed, newValues, writtenIds, version);
    }

    /** Returns the document after {@code change}. It is null for an absent one, and after an operation that fails. */
    private static @Nullable JsonNode computeValue(Change change, @Nullable JsonNode value) {
        return switch (change.mutation().kind()) {
            case PUT -> change.value();
            case PATCH -> value == null ? null : DocumentValues.applyPatch(value, change.value());
            case INCREMENT ->
                DocumentValues.applyIncrement(
                        value, Objects.requireNonNull(change.mutation().increment()));
            case DELETE, DELETE_RECURSIVE -> null;
            case CHECK, GET -> value;
        };
    }

    /** Compares what the client has received with {@code value}. {@code unchanged} is null if the batch has changed the document. */
    private static boolean matchesResult(
            Step.Write write, int changeIndex, @Nullable JsonNode value, @Nullable Document unchanged) {
        if (write.source().results() == null) {
            return true;
        }
        Mutation mutation = write.changes().get(changeIndex).mutation();
        Operation.Result result = write.source().findResult(changeIndex);
        if (value == null || (mutation.kind() != Mutation.Kind.GET && mutation.increment() == null)) {
            return result == null;
        } else if (result == null) {
            return false;
        } else if (mutation.increment() != null) {
            return result.value()
                    .equals(value.get(mutation.increment().member()).toString());
        }
        return value.equals(DocumentValues.parseValue(result.value()))
                && (unchanged == null
                        ? result.version() == write.source().version()
                        : unchanged.hasVersion(result.version()));
    }

    private Transition commitValues(
            RootState state, Map<Integer, @Nullable JsonNode> newValues, BitSet writtenIds, long version) {
        for (Map.Entry<Integer, @Nullable JsonNode> entry : newValues.entrySet()) {
            int id = entry.getKey();
            JsonNode value = entry.getValue();
            Document old = state.getDocument(id);
            if (old.pendingObserverCount() > 0) {
                return rejectReplacement(id, old.lastVersion());
            }
            if (!writtenIds.get(id) || version == Step.Write.UNOBSERVED_VERSION) {
                state = state.withDocument(id, new Document(value, old.lastVersion(), value != null, 0));
                continue;
            }
            if (version <= old.lastVersion()) {
                return new Rejected(() -> index.getCoordinate(id) + " has already had version " + old.lastVersion());
            }
            VersionTable.Version next = versions.findNextVersion(id, old.lastVersion());
            if (next != null && next.number < version) {
                return new Rejected(() -> index.getCoordinate(id) + " must first have version " + next.number
                        + " because of " + next.findFirstEvidence());
            }
            int observerCount = versions.listObservers(id, version).size();
            state = state.withDocument(id, new Document(value, version, false, observerCount));
        }
        return new Accepted(state);
    }

    private Rejected rejectDocument(RootState state, int id) {
        return new Rejected(() -> index.getCoordinate(id) + " is " + state.getDocument(id));
    }

    private Rejected rejectReplacement(int id, long version) {
        return new Rejected(() -> "version " + version + " of " + index.getCoordinate(id)
                + " still has an observer; its last observer is "
                + Collections.max(
                        versions.listObservers(id, version),
                        Comparator.comparingLong(step -> step.source().invokedAt())));
    }
}
