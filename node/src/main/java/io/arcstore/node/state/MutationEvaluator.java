package io.arcstore.node.state;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.json.JsonDocuments;
import io.arcstore.node.state.WorkingSet.Document;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks the conditions of a write and resolves its patches, without changing anything. */
final class MutationEvaluator {
    /** The version of a document that an earlier mutation of the same write has stored. No condition names it. */
    private static final long PENDING_VERSION = Long.MIN_VALUE;

    private final WorkingSet workingSet;
    private final NavigableMap<Position, Document> pendingDocuments = new TreeMap<>();
    private final List<Interval> deletedSubtrees = new ArrayList<>();
    private final List<List<Mutation>> effects = new ArrayList<>();
    private final boolean isOnLoop;
    private long patchedBytes;

    /** {@code effects} are the puts and deletes of each write before the one that fails. */
    record Evaluation(List<List<Mutation>> effects, Vote.@Nullable Failure failure) {}

    /**
     * Thrown when the working set omits a document that a patch needs, for lack of memory, or when the evaluation has been
     * handed to {@link WorkingSet#deferEvaluation}.
     */
    static final class DocumentNotLoadedException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private MutationEvaluator(WorkingSet workingSet, boolean isOnLoop) {
        this.isOnLoop = isOnLoop;
        this.workingSet = workingSet;
    }

    /** Evaluates the parts of {@code writes} that lie in {@code extent}. Each sees the effects of the earlier ones. */
    static Evaluation evaluate(List<List<Mutation>> writes, Extent extent, WorkingSet workingSet) {
        Evaluation precomputed = workingSet.takeEvaluation();
        if (precomputed != null) {
            return precomputed;
        }
        try {
            return evaluateWith(new MutationEvaluator(workingSet, true), writes, extent);
        } catch (DocumentNotLoadedException incomplete) {
            if (workingSet.isOverPatchBudget()) {
                workingSet.deferEvaluation(
                        () -> evaluateWith(new MutationEvaluator(workingSet, false), writes, extent));
            }
            throw incomplete;
        }
    }

    private static Evaluation evaluateWith(MutationEvaluator evaluator, List<List<Mutation>> writes, Extent extent) {
        int mutationIndex = 0;
        for (List<Mutation> mutations : writes) {
            evaluator.effects.add(new ArrayList<>());
            for (Mutation mutation : mutations) {
                try {
                    evaluator.evaluateMutation(mutation, extent);
                } catch (ArcstoreException failure) {
                    String message = describePosition(mutation.position()) + " " + failure.getMessage();
                    evaluator.effects.removeLast();
                    return new Evaluation(
                            evaluator.effects, new Vote.Failure(mutationIndex, failure.getCode(), message));
                }
                mutationIndex++;
            }
        }
        return new Evaluation(evaluator.effects, null);
    }

    private void evaluateMutation(Mutation mutation, Extent extent) {
        if (extent.contains(mutation.position())) {
            checkCondition(mutation);
            addEffect(mutation);
        } else if (mutation.kind() == Mutation.Kind.DELETE_SUBTREE && extent.overlaps(mutation.getInterval())) {
            addEffect(mutation);
        }
    }

    private void checkCondition(Mutation mutation) {
        long expectedVersion = mutation.expectedVersion();
        long version = expectedVersion == Mutation.ANY_VERSION
                ? expectedVersion
                : getDocument(mutation.position()).version();
        if (version != expectedVersion) {
            throw new ArcstoreException(
                    ErrorCode.CONDITION_FAILED,
                    "holds " + describeVersion(version) + "; expected " + describeVersion(expectedVersion));
        }
    }

    private void addEffect(Mutation mutation) {
        Position position = mutation.position();
        switch (mutation.kind()) {
            case PUT -> {
                pendingDocuments.put(position, new Document(PENDING_VERSION, mutation.json()));
                effects.getLast().add(mutation);
            }
            case PATCH ->
                addEffect(new Mutation(Mutation.Kind.PUT, position, applyPatch(mutation), Mutation.ANY_VERSION));
            case DELETE -> {
                pendingDocuments.put(position, Document.of(null));
                effects.getLast().add(mutation);
            }
            case DELETE_SUBTREE -> {
                pendingDocuments.subMap(position, position.getSubtreeEnd()).clear();
                deletedSubtrees.add(mutation.getInterval());
                effects.getLast().add(mutation);
            }
            case CHECK -> {}
        }
    }

    private byte[] applyPatch(Mutation patch) {
        Document target = getDocument(patch.position());
        if (target.version() == Mutation.ABSENT) {
            throw new ArcstoreException(ErrorCode.NOT_FOUND, "holds no document to patch");
        }
        if (patchedBytes > Limits.MAX_BATCH_BYTES) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "is patched after " + patchedBytes + " bytes of other documents; the limit of a batch is "
                            + Limits.MAX_BATCH_BYTES);
        }
        byte[] targetJson = target.json();
        if (targetJson == null || (isOnLoop && !workingSet.chargePatch(targetJson.length + patch.json().length))) {
            throw new DocumentNotLoadedException();
        }
        patchedBytes += targetJson.length;
        byte[] merged = JsonDocuments.applyMergePatch(targetJson, patch.json());
        if (merged.length > Limits.MAX_DOCUMENT_BYTES) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "would have " + merged.length + " bytes after the patch; the limit is "
                            + Limits.MAX_DOCUMENT_BYTES);
        }
        return merged;
    }

    private Document getDocument(Position position) {
        Document pending = pendingDocuments.get(position);
        if (pending != null) {
            return pending;
        }
        return deletedSubtrees.stream().anyMatch(subtree -> subtree.contains(position))
                ? Document.of(null)
                : workingSet.get(position);
    }

    /** The positions of the controller's arc encode no coordinate. */
    private static String describePosition(Position position) {
        return position.isBefore(Position.MAX) ? "'" + PositionCodec.decode(position) + "'" : "the topology";
    }

    private static String describeVersion(long version) {
        if (version == PENDING_VERSION) {
            return "a document that this batch stores";
        }
        return version == Mutation.ABSENT ? "no document" : "version " + version;
    }
}
