package io.arcstore.verification.history;

import io.arcstore.verification.history.Operation.Outcome;
import io.arcstore.verification.history.Step.Change;
import io.arcstore.verification.history.Step.Observation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Turns the operations of one root into steps, and rejects a response that no state of the store could produce. */
final class StepCompiler {
    private final DocumentIndex index;
    private final Map<String, JsonNode> valuesByText = new HashMap<>();

    StepCompiler(DocumentIndex index) {
        this.index = index;
    }

    Step compileOperation(Operation operation) {
        return switch (operation) {
            case Operation.Write write -> compileWrite(write);
            case Operation.Read read -> compileRead(read);
            case Operation.FilteredRead read -> FilteredReadStep.compileRead(read, index);
        };
    }

    private Step compileWrite(Operation.Write write) {
        boolean canTakeEffect = write.outcome() == Outcome.APPLIED || write.outcome() == Outcome.UNKNOWN;
        List<Observation> observations = new ArrayList<>();
        List<Change> changes = new ArrayList<>();
        for (Mutation mutation : write.mutations()) {
            if (write.outcome() == Outcome.APPLIED && mutation.kind().storesDocument() && write.version() <= 0) {
                throw new ViolationException("a write was acknowledged without a positive version", write);
            }
            int id = index.getId(mutation.coordinate());
            int endId = mutation.kind() == Mutation.Kind.DELETE_RECURSIVE ? index.findSubtreeEnd(id) : id + 1;
            String text = mutation.value();
            Operation.Result result = write.findResult(changes.size());
            if (result != null
                    && mutation.kind() == Mutation.Kind.GET
                    && changes.stream().noneMatch(change -> change.modifiesDocument(id))) {
                observations.add(new Observation(id, result.version(), parseValue(result.value())));
            }
            changes.add(new Change(mutation, id, endId, text == null ? MissingNode.getInstance() : parseValue(text)));
            if (canTakeEffect && mutation.ifVersion() != 0) {
                observations.add(new Observation(id, mutation.ifVersion(), null));
            }
        }
        return new Step.Write(write, observations, changes, write.outcome(), List.of(write.version()));
    }

    private Step compileRead(Operation.Read read) {
        if (read.results().size() != read.subrings().size()) {
            throw new ViolationException("the number of results differs from the number of subrings", read);
        }
        Step.Read step = new Step.Read(read, new ArrayList<>(), new BitSet());
        for (int subringIndex = 0; subringIndex < read.subrings().size(); subringIndex++) {
            compileSubring(
                    step, read.subrings().get(subringIndex), read.results().get(subringIndex));
        }
        return step;
    }

    /** Every selected document that the result skips before it reaches the limit must have been absent. */
    private void compileSubring(Step.Read step, SubringQuery query, List<ObservedDocument> result) {
        int ownCount = matchDocument(step, index.getId(query.coordinate()), result, 0);
        int matchedCount = ownCount;
        for (int id : index.findDescendants(query)) {
            if (matchedCount - ownCount >= query.limit()) {
                break;
            }
            matchedCount = matchDocument(step, id, result, matchedCount);
        }
        if (matchedCount < result.size()) {
            throw new ViolationException(
                    result.get(matchedCount) + " is outside the order, bounds, depth or limit of " + query,
                    step.source());
        }
    }

    /** Records document {@code id} as observed if it is next in {@code result}, else as absent; returns the new count. */
    private int matchDocument(Step.Read step, int id, List<ObservedDocument> result, int matchedCount) {
        if (matchedCount < result.size()
                && result.get(matchedCount).coordinate().equals(index.getCoordinate(id))) {
            ObservedDocument document = result.get(matchedCount);
            step.observations().add(new Observation(id, document.version(), parseValue(document.value())));
            return matchedCount + 1;
        }
        step.absentIds().set(id);
        return matchedCount;
    }

    private JsonNode parseValue(String text) {
        return valuesByText.computeIfAbsent(text, DocumentValues::parseValue);
    }
}
