package io.arcstore.verification.history;

import io.arcstore.verification.history.Operation.Outcome;
import io.arcstore.verification.history.Step.Change;
import io.arcstore.verification.history.Step.Observation;
import io.arcstore.verification.history.search.TimedOperation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The versions that each document of one root must pass through, derived from the history before the search.
 *
 * <ol>
 *   <li>Acknowledged writes, reads and conditions that held contribute their versions.
 *   <li>A version without an acknowledged write must come from an unknown one. If exactly one fits, that write
 *       becomes required, with this version, and with the completion of the first observer as its own.
 *   <li>The other unknown writes stay optional. Each can take any unattributed version that fits, or one that was
 *       never observed.
 * </ol>
 *
 * <p>Every linearization satisfies these deductions, so they change the cost of the search and never its verdict.
 */
final class VersionTable {
    /** One required version of one document. */
    static final class Version {
        final long number;
        final List<Step> observers = new ArrayList<>(1);
        private Step.@Nullable Write writer;
        private @Nullable JsonNode observedValue;

        private Version(long number) {
            this.number = number;
        }

        /** Returns the step that proves earliest that this version exists. */
        Step findFirstEvidence() {
            return writer != null && writer.source().outcome() == Outcome.APPLIED
                    ? writer
                    : observers.stream()
                            .min(Comparator.comparingLong(step -> step.source().completedAt()))
                            .orElseGet(() -> Objects.requireNonNull(writer));
        }
    }

    private final DocumentIndex index;
    private final List<NavigableMap<Long, Version>> versionsById = new ArrayList<>();
    private final List<List<Step.Write>> unknownWritesById = new ArrayList<>();
    private final List<Step.Write> unknownWrites = new ArrayList<>();
    private final List<TimedOperation<Step>> timedSteps = new ArrayList<>();

    VersionTable(DocumentIndex index, List<Step> steps) {
        this.index = index;
        for (int id = 0; id < index.getDocumentCount(); id++) {
            versionsById.add(new TreeMap<>());
            unknownWritesById.add(new ArrayList<>());
        }
        for (Step step : steps) {
            if (step instanceof Step.Write write && write.outcome() == Outcome.UNKNOWN) {
                unknownWrites.add(write);
                write.listWrittenIds().forEach(id -> unknownWritesById.get(id).add(write));
            } else {
                addRequiredStep(step, step.source().completedAt());
            }
        }
        for (int id = 0; id < index.getDocumentCount(); id++) {
            attributeVersions(id);
            checkRealTimeOrder(id);
        }
        for (Step.Write write : unknownWrites) {
            Step optional = write.withResult(Outcome.UNKNOWN, listPossibleVersions(write));
            timedSteps.add(new TimedOperation<>(optional, write.source().invokedAt(), TimedOperation.NEVER));
        }
    }

    List<TimedOperation<Step>> getTimedSteps() {
        return timedSteps;
    }

    /** Returns the lowest required version of document {@code id} above {@code number}. */
    @Nullable
    Version findNextVersion(int id, long number) {
        Map.Entry<Long, Version> entry = versionsById.get(id).higherEntry(number);
        return entry == null ? null : entry.getValue();
    }

    /** Lists the required steps that need this version to be current, once for each observation. */
    List<Step> listObservers(int id, long number) {
        Version version = versionsById.get(id).get(number);
        return version == null ? List.of() : version.observers;
    }

    private void addRequiredStep(Step step, long completedAt) {
        timedSteps.add(new TimedOperation<>(step, step.source().invokedAt(), completedAt));
        for (Observation observation : step.observations()) {
            Version version =
                    versionsById.get(observation.documentId()).computeIfAbsent(observation.version(), Version::new);
            version.observers.add(step);
            if (observation.value() != null) {
                version.observedValue = observation.value();
            }
        }
        if (step instanceof Step.Write write && write.outcome() == Outcome.APPLIED) {
            for (int id : write.listWrittenIds()) {
                Version version =
                        versionsById.get(id).computeIfAbsent(write.versions().getFirst(), Version::new);
                if (version.writer != null) {
                    throw new ViolationException(
                            "two writes have " + formatVersion(id, version), version.writer.source(), write.source());
                }
                version.writer = write;
            }
        }
    }

    private void attributeVersions(int id) {
        for (Version version : List.copyOf(versionsById.get(id).values())) {
            if (version.writer != null) {
                continue;
            }
            Operation observer = version.findFirstEvidence().source();
            // An observer that is itself an unknown write has no completion time.
            long deadline = version.observers.stream()
                    .mapToLong(step -> getDeadline(step.source()))
                    .min()
                    .orElseThrow();
            List<Step.Write> writers = unknownWritesById.get(id).stream()
                    .filter(write -> write.source().invokedAt() <= deadline && canProduce(write, id, version))
                    .toList();
            if (writers.isEmpty()) {
                throw new ViolationException(
                        "no acknowledged write has " + formatVersion(id, version)
                                + ", and no unknown write remains that could have produced it",
                        observer);
            }
            if (writers.size() == 1) {
                Step.Write writer = writers.getFirst();
                unknownWrites.remove(writer);
                writer.listWrittenIds()
                        .forEach(writtenId -> unknownWritesById.get(writtenId).remove(writer));
                addRequiredStep(writer.withResult(Outcome.APPLIED, List.of(version.number)), deadline);
            }
        }
    }

    private static long getDeadline(Operation operation) {
        return operation instanceof Operation.Write write && write.outcome() == Outcome.UNKNOWN
                ? TimedOperation.NEVER - 1
                : operation.completedAt();
    }

    /** Returns false only if the last write of document {@code id} in the batch contradicts the version. */
    private static boolean canProduce(Step.Write write, int id, Version version) {
        JsonNode observed = version.observedValue;
        for (Change change : write.changes().reversed()) {
            if (observed != null
                    && change.documentId() == id
                    && change.mutation().kind().storesDocument()) {
                Mutation.Increment increment = change.mutation().increment();
                if (increment != null) {
                    return observed.has(increment.member());
                }
                return observed.equals(
                        change.mutation().kind() == Mutation.Kind.PUT
                                ? change.value()
                                : DocumentValues.applyPatch(observed, change.value()));
            }
        }
        return true;
    }

    /** Rejects a call that wrote or saw a version after a call with a higher version had completed. */
    private void checkRealTimeOrder(int id) {
        Operation firstCompleted = null;
        for (Version version : versionsById.get(id).descendingMap().values()) {
            List<Step> steps = new ArrayList<>(version.observers);
            if (version.writer != null) {
                steps.add(version.writer);
            }
            for (Step step : steps) {
                if (firstCompleted != null
                        && getDeadline(firstCompleted) < step.source().invokedAt()) {
                    throw new ViolationException(
                            "the second call has " + formatVersion(id, version)
                                    + ", but began after the first had completed with a higher version",
                            firstCompleted,
                            step.source());
                }
            }
            for (Step step : steps) {
                if (firstCompleted == null || getDeadline(step.source()) < getDeadline(firstCompleted)) {
                    firstCompleted = step.source();
                }
            }
        }
    }

    private List<Long> listPossibleVersions(Step.Write write) {
        TreeSet<Long> numbers = new TreeSet<>(List.of(Step.Write.UNOBSERVED_VERSION));
        for (int id : write.listWrittenIds()) {
            NavigableMap<Long, Version> versions = versionsById.get(id);
            for (Version version : versions.values()) {
                if (version.writer == null && canProduce(write, id, version)) {
                    numbers.add(version.number);
                }
            }
            // Another unknown write can depend on a version that its client guessed and nobody observed.
            for (Step.Write other : unknownWrites) {
                for (Observation condition : other.observations()) {
                    if (condition.documentId() == id && !versions.containsKey(condition.version())) {
                        numbers.add(condition.version());
                    }
                }
            }
        }
        return List.copyOf(numbers);
    }

    private String formatVersion(int id, Version version) {
        return "version " + version.number + " of " + index.getCoordinate(id);
    }
}
