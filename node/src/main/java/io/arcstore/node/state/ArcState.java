package io.arcstore.node.state;

import io.arcstore.model.Arc;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Since;
import io.arcstore.raft.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored form of an {@link ArcStateMachine}, without its documents and deduplication entries. */
public record ArcState(
        Arc arc,
        Membership membership,
        long appliedIndex,
        long appliedTerm,
        long lastVersion,
        long evictedIndex,
        long evictedKeyIndex,
        List<Arc> lastSplitChildren,
        Transactions transactions,
        @OptionalField(1) @Since(5) OutcomeTracker.@Nullable State outcomes,
        @OptionalField(7) @Since(6) List<Long> keyTickIndexes) {
    /** Returns the state of an arc that is created with the cluster. */
    public static ArcState createInitial(Arc arc) {
        return new ArcState(
                arc,
                Membership.createInitial(arc.moveEpoch(), arc.owners()),
                arc.firstIndex(),
                1,
                1,
                0,
                0,
                List.of(),
                Transactions.NONE,
                arc.id() == Arc.CONTROLLER_ID ? null : OutcomeTracker.State.INITIAL,
                List.of());
    }

    /** Returns the first states of the child arcs if the last applied entry has split the arc, or else none. */
    public List<ArcState> listNewChildStates(boolean inheritsOutcomes) {
        return lastSplitChildren.stream()
                .filter(child -> child.firstIndex() == appliedIndex)
                .map(child -> new ArcState(
                        child,
                        membership,
                        appliedIndex,
                        appliedTerm,
                        lastVersion,
                        evictedIndex,
                        evictedKeyIndex,
                        List.of(),
                        transactions,
                        outcomes == null ? null : outcomes.createChildState(inheritsOutcomes),
                        keyTickIndexes))
                .toList();
    }
}
