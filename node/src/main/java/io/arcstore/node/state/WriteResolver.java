package io.arcstore.node.state;

import io.arcstore.model.Extent;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Scan;
import io.arcstore.raft.RaftLog;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the conditions and patches of a write on the leader, so that the other replicas need not read the documents
 * concerned, which they have not cached.
 *
 * <p>If no unapplied entry of the leader's log affects the root, the applied state of the root is its state just before
 * the next entry. Every replica that applies that entry has applied the same entries before it, so it would compute the
 * same effects. The checks for retries, epochs and fences still happen when the entry is applied.
 */
public final class WriteResolver {
    /** A larger result is not worth its bytes in the log. */
    private static final int MAX_LOADED_BYTES = 4 << 10;

    private static final int MAX_LOADED_DOCUMENTS = 2;
    private static final int MAX_SCANNED_ENTRIES = 256;

    private WriteResolver() {}

    /** Returns the scans that bring the documents into the cache, or none if the write is unlikely to be resolved. */
    public static List<Scan> createDependencyScans(Request.Write write, Extent extent) {
        if (!readsDocuments(write)) {
            return List.of();
        }
        WorkingSet workingSet = new WorkingSet();
        workingSet.require(write.mutations(), extent);
        Set<Position> positions = workingSet.getPositions();
        return positions.isEmpty() || positions.size() > MAX_LOADED_DOCUMENTS
                ? List.of()
                : positions.stream().map(Scan::ofDocument).toList();
    }

    /** Returns a write that, as the next entry of {@code log}, has the same outcome and effects as {@code write}, or null. */
    public static Request.@Nullable Write resolveWrite(
            Request.Write write, ArcStateMachine machine, RaftLog log, BufferedStore store) {
        if (!readsDocuments(write)) {
            return null;
        }
        Extent extent = machine.getArc().extent();
        OutcomeTracker outcomes = machine.getOutcomes();
        WorkingSet workingSet = new WorkingSet();
        workingSet.require(write.mutations(), extent);
        if (workingSet.getPositions().isEmpty()
                || log.findLastAffecting(write.root().getRootHash(), machine.getAppliedIndex(), MAX_SCANNED_ENTRIES)
                        != 0
                || !outcomes.isLoggedThrough(
                        outcomes.getLastUnloggedWriteIndex(write.root().getRootHash()))
                || machine.screenWrite(write) != null
                || !workingSet.loadFromCache(store, machine.getKeyspace())
                || workingSet.getJsonBytes() > MAX_LOADED_BYTES) {
            return null;
        }
        List<Mutation> effects = findEffects(write, extent, workingSet);
        // A write is routed by its first mutation.
        if (effects.isEmpty()
                || !effects.getFirst()
                        .position()
                        .equals(write.mutations().getFirst().position())) {
            return null;
        }
        return new Request.Write(
                write.arcId(),
                write.arcEpoch(),
                write.id(),
                write.lowWatermark(),
                write.isRetry(),
                false,
                write.root(),
                effects);
    }

    private static boolean readsDocuments(Request.Write write) {
        for (int index = 0; index < write.mutations().size(); index++) {
            if (WorkingSet.readsDocument(write.mutations().get(index))) {
                return true;
            }
        }
        return false;
    }

    /** Returns no effects for a write that fails, or whose patches are too large for the event loop. */
    private static List<Mutation> findEffects(Request.Write write, Extent extent, WorkingSet workingSet) {
        try {
            var evaluation = workingSet.evaluateWrites(List.of(write.mutations()), extent, new IntervalSet());
            return evaluation.failure() == null ? evaluation.effects().getFirst() : List.of();
        } catch (MutationEvaluator.DocumentNotLoadedException notLoaded) {
            return List.of();
        }
    }
}
