package io.arcstore.node.legacy;

import io.arcstore.model.Extent;
import io.arcstore.model.Position;
import io.arcstore.node.state.WorkingSet;
import io.arcstore.protocol.Mutation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The part of a transaction that one participant gets. The parts of all participants add up to about the size of the transaction. */
final class ParticipantWrites {
    /** A participant starts inside its root, so it does not contain this position, and skips the mutation. */
    private static final Mutation PLACEHOLDER =
            new Mutation(Mutation.Kind.CHECK, Position.MIN, new byte[0], Mutation.ANY_VERSION);

    private ParticipantWrites() {}

    /**
     * Returns writes with the same vote and effects in {@code extent} as {@code writes}. A vote names the index of the failed mutation,
     * so placeholders keep the indexes up to the last mutation that can fail there.
     */
    static List<List<Mutation>> selectWrites(List<List<Mutation>> writes, Extent extent) {
        long remainingFallibleCount = writes.stream()
                .flatMap(List::stream)
                .filter(mutation -> WorkingSet.readsDocument(mutation) && extent.contains(mutation.position()))
                .count();
        // Subtrees that start in another partition, and that were deleted since the last mutation in this one.
        Set<Position> emptySubtrees = new HashSet<>();
        List<List<Mutation>> selectedWrites = new ArrayList<>();
        for (List<Mutation> mutations : writes) {
            List<Mutation> selected = new ArrayList<>();
            for (Mutation mutation : mutations) {
                if (extent.contains(mutation.position())) {
                    selected.add(mutation);
                    emptySubtrees.clear();
                    remainingFallibleCount -= WorkingSet.readsDocument(mutation) ? 1 : 0;
                } else if (mutation.kind() == Mutation.Kind.DELETE_SUBTREE
                        && extent.overlaps(mutation.getInterval())
                        && emptySubtrees.add(mutation.position())) {
                    selected.add(mutation);
                } else if (remainingFallibleCount > 0) {
                    selected.add(PLACEHOLDER);
                }
            }
            selectedWrites.add(selected);
        }
        return selectedWrites;
    }
}
