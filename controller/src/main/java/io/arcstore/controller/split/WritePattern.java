package io.arcstore.controller.split;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Stripe;
import io.arcstore.protocol.StatisticsResponse.WriteStatistics;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares two successive samples of the writes to an arc. A split is proposed only if, had it been made after the
 * earlier sample, it would have divided the later one. So neither one hot document nor a sweep over old keys causes one.
 */
public record WritePattern(WriteStatistics earlier, WriteStatistics later) {
    public static final int MIN_SAMPLE_SIZE = 128;

    /** The median of the earlier sample must leave this fraction of the later one on each side. */
    private static final double MIN_SIDE_SHARE = 0.3;
    /** A hot partition with fewer distinct documents in a sample is left whole. */
    private static final int MIN_DISTINCT_POSITIONS = 32;

    /** Returns the collection that receives children above its highest one, if there is one. */
    @Nullable
    Position findAppendedCollection() {
        Position collection = earlier.collection();
        Position last = earlier.lastPosition();
        if (collection == null || last == null) {
            return null;
        }
        Interval tail = new Interval(getChild(collection, last).getSubtreeEnd(), collection.getSubtreeEnd());
        long childCount = later.positions().stream()
                .filter(tail::contains)
                .map(position -> getChild(collection, position))
                .distinct()
                .count();
        return childCount >= Stripe.MAX_COUNT
                        && PositionSamples.computeShare(later.positions(), tail::contains)
                                >= PositionSamples.MIN_COLLECTION_SHARE
                ? collection
                : null;
    }

    /**
     * Proposes a split that spreads the writes to {@code root}: {@code stripeCount} stripes for appends, or else
     * {@code rangeCount} ranges.
     */
    @Nullable
    SplitProposal proposeSpreading(Position root, int stripeCount, int rangeCount) {
        Position collection = findAppendedCollection();
        if (collection != null && collection.startsWith(root)) {
            return later.arc().extent().stripe() == null
                    ? SplitProposal.ofStripes(later.arc(), collection, stripeCount)
                    : null;
        }
        if (earlier.isUnsaturatedPrimary() || later.isUnsaturatedPrimary()) {
            // With several primaries, the pages of the root would have to pause commits.
            return null;
        }
        List<Position> earlierSample = PositionSamples.filterSubtree(earlier.positions(), root);
        List<Position> laterSample = PositionSamples.filterSubtree(later.positions(), root);
        List<Position> median = PositionSamples.findQuantiles(earlierSample, 2);
        if (median.isEmpty() || laterSample.stream().distinct().count() < MIN_DISTINCT_POSITIONS) {
            return null;
        }
        double lowerShare = PositionSamples.computeShare(laterSample, position -> position.isBefore(median.getFirst()));
        if (Math.min(lowerShare, 1 - lowerShare) < MIN_SIDE_SHARE) {
            return null;
        }
        List<Position> sample =
                Stream.concat(earlierSample.stream(), laterSample.stream()).toList();
        return SplitProposal.ofRanges(later.arc(), root, PositionSamples.findQuantiles(sample, rangeCount));
    }

    /** Proposes to cut before the newest appended child. The new partition is nearly empty, so moving it copies little. */
    @Nullable
    SplitProposal proposeTailCut(Position root) {
        Position collection = findAppendedCollection();
        Position last = later.lastPosition();
        return collection == null
                        || last == null
                        || !collection.equals(later.collection())
                        || !collection.startsWith(root)
                ? null
                : SplitProposal.ofRanges(later.arc(), root, List.of(getChild(collection, last)));
    }

    private static Position getChild(Position collection, Position descendant) {
        return descendant.getPrefix(PositionCodec.findSegmentEnd(descendant.bytes(), collection.bytes().length));
    }
}
