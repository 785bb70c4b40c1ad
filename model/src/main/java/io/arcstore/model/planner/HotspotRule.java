package io.arcstore.model.planner;

import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Decides from one kind of request rate which arcs are hot, and when two of them should be separated.
 *
 * <p>Only the excess rate of an arc counts: the part above a multiple of the mean arc. Ordinary traffic follows the
 * bytes, so its noise never causes a move. A move needs a gain that its reversal cannot also show under noise.
 */
final class HotspotRule {
    private static final double ORDINARY_RATE_RATIO = 2;
    private static final double MIN_HOT_RATE_PER_SECOND = 50;
    /** A hot arc has an excess rate of at least this fraction of the rate of a mean node. */
    private static final double MIN_HOT_NODE_FRACTION = 0.1;
    /** The other arcs of the source must exceed those of the destination by this factor. */
    private static final double MIN_RATE_RATIO = 1.5;
    /** They must also exceed them by this fraction of the moved arc. */
    private static final double MIN_GAIN_FRACTION = 0.4;

    private final ToDoubleFunction<ArcLoad> rateFunction;
    private final double ordinaryRate;
    private final double minHotRate;

    /** Creates the rule for a rate that each arc causes on {@code nodesPerArc} of the {@code nodeCount} nodes. */
    HotspotRule(List<ArcLoad> loads, ToDoubleFunction<ArcLoad> rateFunction, int nodesPerArc, int nodeCount) {
        double totalRate = loads.stream().mapToDouble(rateFunction).sum();
        this.rateFunction = rateFunction;
        this.ordinaryRate = ORDINARY_RATE_RATIO * totalRate / loads.size();
        this.minHotRate =
                Math.max(MIN_HOT_RATE_PER_SECOND, MIN_HOT_NODE_FRACTION * totalRate * nodesPerArc / nodeCount);
    }

    /** Returns a whole number, so that sums are exact in any order. */
    double getExcessRate(ArcLoad load) {
        return Math.max(0, Math.floor(rateFunction.applyAsDouble(load) - ordinaryRate));
    }

    boolean isHot(ArcLoad load) {
        return getExcessRate(load) >= minHotRate;
    }

    /** Takes the summed excess rates of two nodes, of which {@code sourceRate} includes {@code load}. */
    boolean shouldMove(ArcLoad load, double sourceRate, double destinationRate) {
        double rate = getExcessRate(load);
        return isHot(load) && sourceRate - rate > MIN_RATE_RATIO * destinationRate + MIN_GAIN_FRACTION * rate;
    }
}
