package io.arcstore.controller;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Stripe;
import io.arcstore.model.Topology;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reported arcs that have no row. An arc reports only the children of its last split, so a controller that has lost several
 * splits needs the reports of the earlier children too.
 */
final class UnplacedArcs {
    private final Map<Long, Arc> arcsById = new TreeMap<>();

    void addArc(Arc arc) {
        arcsById.merge(arc.id(), arc, (old, added) -> added.revision() >= old.revision() ? added : old);
    }

    void removePlaced(Topology topology) {
        arcsById.keySet().removeIf(arcId -> topology.findPlacement(arcId) != null);
    }

    /** Returns the arcs that cover {@code whole} exactly once together with {@code remainder}, or null while a report is missing. */
    @Nullable
    List<Arc> findDescendants(Extent whole, Extent remainder) {
        List<Arc> descendants = arcsById.values().stream()
                .filter(arc -> arc.extent().overlaps(whole))
                .toList();
        List<Extent> parts = Stream.concat(
                        Stream.of(remainder), descendants.stream().map(Arc::extent))
                .toList();
        Stripe stripe = whole.stripe();
        for (int index = 0; index < Stripe.MAX_COUNT; index++) {
            if ((stripe == null || stripe.index() == index) && !coversStripeOnce(parts, whole, index)) {
                return null;
            }
        }
        return descendants;
    }

    private static boolean coversStripeOnce(List<Extent> parts, Extent whole, int stripeIndex) {
        IntervalSet uncovered = IntervalSet.copyOf(List.of(whole.interval()));
        for (Extent part : parts) {
            Stripe stripe = part.stripe();
            if (stripe == null || stripe.index() == stripeIndex % stripe.count()) {
                if (!uncovered.intersect(part.interval()).equals(List.of(part.interval()))) {
                    return false;
                }
                uncovered.remove(part.interval());
            }
        }
        return uncovered.isEmpty();
    }
}
