package io.arcstore.controller.split;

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
 * @param factory creates the placement operation from its epoch and its first arc id
 */
public record SplitProposal(Arc arc, BiFunction<Long, Long, Split> factory) {
    /** Cuts at the ascending {@code boundaries} inside {@code root}, and around the root, so no partition has another root. */
    static SplitProposal ofRanges(Arc arc, Position root, List<Position> boundaries) {
        Interval rootInterval = Interval.ofRootHash(root);
        List<Position> all = new ArrayList<>(boundaries);
        all.addFirst(rootInterval.start());
        all.addLast(rootInterval.end());
        return new SplitProposal(arc, (epoch, firstArcId) -> new Split.RangeSplit(epoch, firstArcId, all));
    }

    static SplitProposal ofStripes(Arc arc, Position collection, int stripeCount) {
        return new SplitProposal(
                arc, (epoch, firstArcId) -> new Split.StripeSplit(epoch, firstArcId, collection, stripeCount));
    }
}
