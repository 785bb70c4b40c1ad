package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.protocol.Scan;

/** The part of a scan that lies in one partition. */
public record PartitionInterval(Extent extent, Interval interval) {
    static PartitionInterval of(Arc partition, Scan scan) {
        return new PartitionInterval(
                partition.extent(), scan.interval().intersect(partition.extent().interval()));
    }
}
