package io.arcstore.node.split;

import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/**
 * A split that has no epoch and no arc ids yet. It is valid while {@code arc} has not split again.
 *
 * @param factory creates the order from its epoch and its first arc id
 */
public record SplitProposal(Arc arc, BiFunction<Long, Long, Split> factory) {
    /** Cuts at the ascending {@code boundaries} inside {@code root}, and around the root, so no piece has another root. */
    static SplitProposal ofRanges(Arc arc, Position root, List<Position> boundaries) {
        Interval rootInterval = getHashInterval(root);
        List<Position> all = new ArrayList<>(boundaries);
        all.addFirst(rootInterval.start());
        all.addLast(rootInterval.end());
        return new SplitProposal(arc, (epoch, firstArcId) -> new Split.RangeSplit(epoch, firstArcId, all));
    }

    /** Stripes the tail of {@code collection} or, while the arc holds other roots, only separates the root from them. */
    static SplitProposal ofStripes(Arc arc, Position collection, int stripeCount) {
        return isIsolated(arc, collection)
                ? new SplitProposal(
                        arc, (epoch, firstArcId) -> new Split.StripeSplit(epoch, firstArcId, collection, stripeCount))
                : ofRanges(arc, collection, List.of());
    }

    /** Returns whether every position of {@code arc} has the root hash of {@code position}. */
    static boolean isIsolated(Arc arc, Position position) {
        return getHashInterval(position).encloses(arc.extent().interval());
    }

    private static Interval getHashInterval(Position position) {
        long hash = position.getRootHash();
        return new Interval(Position.fromHash(hash), hash == -1 ? Position.MAX : Position.fromHash(hash + 1));
    }
}
