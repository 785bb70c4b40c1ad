package io.arcstore.node.lifecycle;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Fence;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.node.store.StoredMetadata;
import io.arcstore.protocol.RepairResponse.RetainedRange;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The documents and rows of a node that belong to no replica, such as those of the child arcs of a split that it has skipped. They have no
 * Raft instance and serve no read. They become a replica only if an operator recovers an arc that has no other.
 *
 * <p>Every discarded replica passes through here, so one rule governs all deletions: documents are deleted only when a complete
 * snapshot replaces them, or when a topology at least as new as their replica places them elsewhere.
 *
 * <p>A range is stored as a partial snapshot with a negative arc id.
 */
public final class RetainedRanges {
    private final String nodeId;
    private final BufferedStore store;
    private final Supplier<List<Extent>> replicaExtents;

    /**
     * The move epoch of each descriptor is the oldest epoch whose topology may delete the range. Its first index and its revision
     * are the applied index and the last version of its documents, or 0 if release 0.3.0 has retained it.
     */
    private final List<Arc> ranges = new ArrayList<>();

    private long lastRangeId;

    /** {@code replicaExtents} supplies the extents that replicas and their snapshots occupy. */
    public RetainedRanges(String nodeId, BufferedStore store, Supplier<List<Extent>> replicaExtents) {
        this.replicaExtents = replicaExtents;
        this.nodeId = nodeId;
        this.store = store;
    }

    /** Loads the retained ranges, and deletes the documents of interrupted snapshot installations. */
    public void loadRanges(StoredMetadata metadata) {
        for (byte[] value : metadata.getValues(MetadataKind.PARTIAL_SNAPSHOT)) {
            Arc arc = Codec.of(Arc.class).decode(value);
            if (arc.id() < 0) {
                ranges.add(arc);
                lastRangeId = Math.min(lastRangeId, arc.id());
            } else {
                PartialSnapshots.deleteSnapshot(store, arc);
            }
        }
    }

    public List<Extent> listExtents() {
        return ranges.stream().map(Arc::extent).toList();
    }

    /** Returns the extents of all replicas, snapshots and retained ranges. The node keeps nothing outside them. */
    public List<Extent> listOccupiedExtents() {
        return Stream.concat(replicaExtents.get().stream(), listExtents().stream())
                .toList();
    }

    /** Deletes the rows of {@code extent} that no occupied extent contains. Rows have no key prefix, so stripes can lie among them. */
    public void purgeUnownedRows(Extent extent) {
        List<Extent> spared = listOccupiedExtents().stream()
                .filter(occupied -> occupied.interval().overlaps(extent.interval()))
                .toList();
        store.add(new StoreOperation.PurgeRows(extent, spared), 0);
    }

    public boolean overlaps(Extent extent) {
        return listExtents().stream().anyMatch(extent::overlaps);
    }

    /** Returns the retained parts of {@code extent}, in ascending order. */
    public List<Interval> listIntervals(Extent extent) {
        return IntervalSet.copyOf(listExtents().stream()
                        .filter(retained -> retained.getKeyPrefix() == extent.getKeyPrefix())
                        .map(Extent::interval)
                        .toList())
                .intersect(extent.interval());
    }

    /** Returns the age of the retained documents of {@code extent}, or null if there is no such range. */
    public @Nullable RetainedRange findRange(Extent extent) {
        return ranges.stream()
                .filter(range -> holdsPartOf(range, extent))
                .map(range -> new RetainedRange(range.firstIndex(), range.revision()))
                .findFirst()
                .orElse(null);
    }

    /** Hands the documents of {@code extent} over to a state machine that the caller stores in the same batch. */
    public void releaseRange(Extent extent) {
        for (Arc range : List.copyOf(ranges)) {
            if (holdsPartOf(range, extent)) {
                removeParts(range, List.of(extent.interval()));
            }
        }
    }

    private static boolean holdsPartOf(Arc range, Extent extent) {
        return range.extent().getKeyPrefix() == extent.getKeyPrefix()
                && range.extent().overlaps(extent);
    }

    /** Keeps the documents of {@code extent}, which are those of {@code state}. No topology before {@code minEpoch} deletes them. */
    public void retainRange(Extent extent, long minEpoch, ArcState state) {
        addRange(extent, minEpoch, state.appliedIndex(), state.lastVersion());
    }

    private void addRange(Extent extent, long minEpoch, long appliedIndex, long lastVersion) {
        Arc range = new Arc(--lastRangeId, lastVersion, appliedIndex, extent, List.of(), Fence.NONE, minEpoch, 0);
        ranges.add(range);
        store.putMetadata(createKey(range), Codec.of(Arc.class).encode(range));
    }

    /** Deletes what a complete snapshot of {@code extent} replaces, except for the rows of an extent that is already occupied. */
    public void deleteReplaced(Extent extent) {
        for (Arc range : List.copyOf(ranges)) {
            if (range.extent().overlaps(extent)) {
                deleteParts(range, List.of(extent.interval()));
            }
        }
    }

    /** Deletes what {@code topology} places on other nodes. */
    public void deleteUnplaced(Topology topology) {
        for (Arc range : List.copyOf(ranges)) {
            deleteParts(range, listUnplacedIntervals(range.extent(), range.moveEpoch(), topology));
        }
    }

    /** Returns the intervals that {@code topology} deletes from a range with {@code extent} and {@code minEpoch}. */
    private List<Interval> listUnplacedIntervals(Extent extent, long minEpoch, Topology topology) {
        if (minEpoch > topology.getEpoch()) {
            return List.of();
        }
        return topology.getArcIndex().findOverlapping(extent.interval()).stream()
                .filter(arc -> isPlacedElsewhere(extent, topology.getPlacement(arc.id())))
                .map(arc -> arc.extent().interval())
                .toList();
    }

    private boolean isPlacedElsewhere(Extent retained, Placement placement) {
        Extent placed = placement.arc().extent();
        // An interval is striped only while it is empty, so its unstriped documents are deleted ones.
        return (retained.stripe() == null && placed.stripe() != null)
                || (placed.overlaps(retained) && !placement.getInvolvedNodes().contains(nodeId));
    }

    private void deleteParts(Arc range, List<Interval> intervals) {
        Extent extent = range.extent();
        List<Interval> parts = IntervalSet.copyOf(intervals).intersect(extent.interval());
        if (parts.isEmpty()) {
            return;
        }
        parts.forEach(part -> store.add(new StoreOperation.DeleteInterval(range.id(), extent.getKeyPrefix(), part), 0));
        removeParts(range, parts);
        parts.forEach(part -> purgeUnownedRows(new Extent(part, extent.stripe())));
    }

    private void removeParts(Arc range, List<Interval> parts) {
        ranges.remove(range);
        store.add(new StoreOperation.DeleteMetadata(createKey(range)), 0);
        IntervalSet remainder = IntervalSet.copyOf(List.of(range.extent().interval()));
        parts.forEach(remainder::remove);
        for (Interval interval : remainder.toList()) {
            addRange(
                    new Extent(interval, range.extent().stripe()),
                    range.moveEpoch(),
                    range.firstIndex(),
                    range.revision());
        }
    }

    private static byte[] createKey(Arc range) {
        return MetadataKind.PARTIAL_SNAPSHOT.createKey(range.id(), 0);
    }
}
