package io.arcstore.node.state;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.json.JsonDocuments;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PrepareResult;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Checks the conditions of a write and resolves its patches, without changing anything. */
public final class MutationEvaluator {
    /** The version of a document that an earlier mutation of the same write has stored. No condition names it. */
    private static final long PENDING_VERSION = Long.MIN_VALUE;

    static final String LOST_DOCUMENT_MESSAGE =
            "is in a range that 'arcstore cluster scrub --accept-loss' emptied, and no log has the outcome of the write; see the saved files";

    private final Function<Position, Document> documentReader;
    private final IntPredicate mergeLimit;
    private final IntervalSet lostIntervals;
    private final NavigableMap<Position, Document> pendingDocuments = new TreeMap<>();
    private final IntervalSet deletedSubtrees = new IntervalSet();
    private final List<List<Mutation>> effects = new ArrayList<>();
    private long patchedBytes;
    private boolean hasReadDocuments;

    /** {@code effects} are the puts and deletes of each write before the one that fails. */
    record Evaluation(
            List<List<Mutation>> effects, PrepareResult.@Nullable Failure failure, boolean hasReadDocuments) {}

    /** {@code json} is null if the document is absent or only its version is loaded. */
    @SuppressWarnings("ArrayRecordComponent")
    record Document(long version, byte @Nullable [] json) {
        static final Document ABSENT = new Document(Mutation.ABSENT, null);

        static Document of(@Nullable StoredDocument stored) {
            return stored == null ? ABSENT : new Document(stored.version(), stored.json());
        }
    }

    /** Thrown when an evaluation on the event loop exceeds the limits of its {@link WorkingSet}. */
    static final class DocumentNotLoadedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        DocumentNotLoadedException() {
            super(null, null, false, false);
        }
    }

    /**
     * {@code mergeLimit} is asked before each merge, with the bytes of the document and the patch. A mutation that reads an absent
     * document in {@code lostIntervals} fails with OUTCOME_UNKNOWN.
     */
    MutationEvaluator(Function<Position, Document> documentReader, IntPredicate mergeLimit, IntervalSet lostIntervals) {
        this.documentReader = documentReader;
        this.mergeLimit = mergeLimit;
        this.lostIntervals = lostIntervals;
    }

    /** Returns an upper bound of the heap that decoding and evaluating mutations of {@code mutationBytes} takes. */
    public static long getMaxHeapBytes(long mutationBytes) {
        long resultBytes = Limits.MAX_BATCH_BYTES + Limits.MAX_DOCUMENT_BYTES + mutationBytes;
        long mergeBytes = JsonDocuments.getMaxMergeAllocationBytes(
                Limits.MAX_DOCUMENT_BYTES, Math.min(mutationBytes, Limits.MAX_DOCUMENT_BYTES));
        return mutationBytes + resultBytes + Limits.MAX_DOCUMENT_BYTES + mergeBytes;
    }

    /** Evaluates the parts of {@code writes} that lie in {@code extent}. Each sees the effects of the earlier ones. */
    Evaluation evaluateWrites(List<List<Mutation>> writes, Extent extent) {
        int mutationIndex = 0;
        for (List<Mutation> mutations : writes) {
            effects.add(new ArrayList<>());
            for (Mutation mutation : mutations) {
                try {
                    evaluateMutation(mutation, extent);
                } catch (ArcstoreException failure) {
                    String message = describePosition(mutation.position()) + " " + failure.getMessage();
                    effects.removeLast();
                    return new Evaluation(
                            effects,
                            new PrepareResult.Failure(mutationIndex, failure.getCode(), message),
                            hasReadDocuments);
                }
                mutationIndex++;
            }
        }
        return new Evaluation(effects, null, hasReadDocuments);
    }

    /** Evaluates writes that have succeeded before, without their conditions. It skips a patch whose document is lost since. */
    Evaluation evaluateDecidedWrites(List<List<Mutation>> writes, Extent extent) {
        for (List<Mutation> mutations : writes) {
            effects.add(new ArrayList<>());
            for (Mutation mutation : mutations) {
                try {
                    evaluateMutation(
                            new Mutation(mutation.kind(), mutation.position(), mutation.json(), Mutation.ANY_VERSION),
                            extent);
                } catch (ArcstoreException _) {
                    // Only a patch can fail, and only after an accepted loss, whose salvage has saved it.
                }
            }
        }
        return new Evaluation(effects, null, hasReadDocuments);
    }

    /** Returns how many of {@code writes} precede the one with {@code failure}. */
    public static int countValidWrites(List<List<Mutation>> writes, PrepareResult.@Nullable Failure failure) {
        int mutationCount = 0;
        for (int index = 0; index < writes.size(); index++) {
            mutationCount += writes.get(index).size();
            if (failure != null && failure.mutationIndex() < mutationCount) {
                return index;
            }
        }
        return writes.size();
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
                pendingDocuments.put(position, Document.ABSENT);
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
        if (targetJson == null || !mergeLimit.test(targetJson.length + patch.json().length)) {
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
        if (deletedSubtrees.findContaining(position) != null) {
            return Document.ABSENT;
        }
        hasReadDocuments = true;
        Document stored = documentReader.apply(position);
        if (stored.version() == Mutation.ABSENT && lostIntervals.findContaining(position) != null) {
            throw new ArcstoreException(ErrorCode.OUTCOME_UNKNOWN, LOST_DOCUMENT_MESSAGE);
        }
        return stored;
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
