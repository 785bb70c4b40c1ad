package io.arcstore.model.planner;

import io.arcstore.model.Arc;
import io.arcstore.model.Placement;
import io.arcstore.model.Usage;
import java.util.Collection;
import java.util.Map;

/** Derives from the load reports the sizes that the planner balances. */
final class ArcSizes {
    /** Added to an arc of mean width, so that an empty or tiny cluster balances by hash width, with no threshold. */
    private static final double BASE_BYTES_PER_ARC = 256 << 10;
    /**
     * A partition of a split root counts as at most this many mean arcs. Otherwise, where that root is most of the data,
     * all other roots and their traffic would move to the few nodes without a partition. Partitions are spread by their
     * count, and only one below 256 MiB can exceed this ratio, which bounds the resulting imbalance.
     */
    private static final double MAX_PARTITION_RATIO = 2;

    /**
     * The bytes of another arc beyond this many mean arcs belong to one large root, and count only once that root is large
     * enough to split. Otherwise a growing root would expel all other arcs from its nodes, which return after its split.
     */
    private static final double MAX_DENSE_ARC_RATIO = 3;

    private final Map<Long, ArcLoad> loads;
    private final double baseBytes;
    private final double bytesPerWidth;
    private final double documentsPerWidth;
    private final double meanSize;

    ArcSizes(Collection<Placement> placements, Map<Long, ArcLoad> loads) {
        Usage reported = Usage.ZERO;
        double reportedWidth = 0;
        int arcCount = 0;
        for (Placement placement : placements) {
            Arc arc = placement.arc();
            if (arc.id() != Arc.CONTROLLER_ID && !isPartition(arc)) {
                arcCount++;
                ArcLoad load = loads.get(arc.id());
                if (load != null) {
                    reported = reported.add(load.usage());
                    reportedWidth += HashRanges.getWidth(arc.extent());
                }
            }
        }
        this.loads = loads;
        this.baseBytes = BASE_BYTES_PER_ARC * Math.max(1, arcCount);
        this.bytesPerWidth = reportedWidth == 0 ? 0 : reported.byteCount() / reportedWidth;
        this.documentsPerWidth = reportedWidth == 0 ? 0 : reported.documentCount() / reportedWidth;
        this.meanSize = (bytesPerWidth + baseBytes) / Math.max(1, arcCount);
    }

    /** Returns the reported load, or an estimate from the hash width. The controller's arc has no load. */
    ArcLoad getLoad(Arc arc) {
        ArcLoad load = arc.id() == Arc.CONTROLLER_ID ? null : loads.get(arc.id());
        if (load != null) {
            return load;
        }
        double width = HashRanges.getWidth(arc.extent());
        return new ArcLoad(new Usage((long) (width * documentsPerWidth), (long) (width * bytesPerWidth)), 0, 0);
    }

    double getSize(Arc arc) {
        double size = getLoad(arc).usage().byteCount() + baseBytes * HashRanges.getWidth(arc.extent());
        if (isPartition(arc)) {
            return Math.min(size, MAX_PARTITION_RATIO * meanSize);
        }
        double expectedSize = Math.max(meanSize, (bytesPerWidth + baseBytes) * HashRanges.getWidth(arc.extent()));
        return size - Math.min(Planner.MIN_ROOT_SPLIT_BYTES, Math.max(0, size - MAX_DENSE_ARC_RATIO * expectedSize));
    }

    static boolean isPartition(Arc arc) {
        return HashRanges.findBoundaryInsideRoot(arc.extent()).isPresent();
    }
}
