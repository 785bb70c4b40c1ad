package io.arcstore.protocol;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import java.util.List;

/**
 * The state from which one partition has answered a read that a node coordinated. Several clients can share that read, so each checks
 * for itself that the partition has the {@link ArcPosition} that it has seen.
 *
 * @param extent positions of the partition. A client gets only some that it has asked for.
 * @param lastIndexOfTerm the log of the replica has the term of {@code position} at least up to this index
 * @param isSealed whether the read has skipped the partition for a seal, so that this is an earlier state of it
 */
public record PartitionWitness(
        Extent extent, ArcPosition position, long lastIndexOfTerm, ArcLineage lineage, boolean isSealed) {
    /** Returns whether the replica lacked {@code seen}, because it was behind or the arc has continued from old disks. */
    public boolean lacksPosition(ArcPosition seen) {
        if (isSealed) {
            // The partition can have reached a later index, term or accepted loss since.
            return seen.lossStamp() == position.lossStamp()
                    && seen.term() <= position.term()
                    && lineage.excludesPosition(seen, position.term(), position.index());
        }
        return lineage.excludesPosition(seen, position.term(), position.index())
                || (seen.lossStamp() == position.lossStamp() && seen.index() > lastIndexOfTerm);
    }

    /** Returns a copy whose extent reveals no position outside {@code scans}, one of which overlaps it. */
    public PartitionWitness clipTo(List<Scan> scans) {
        Interval scanned = scans.stream()
                .map(scan -> scan.getDocumentInterval().intersect(extent.interval()))
                .filter(interval -> !interval.isEmpty())
                .findFirst()
                .orElseThrow();
        return new PartitionWitness(new Extent(scanned, extent.stripe()), position, lastIndexOfTerm, lineage, isSealed);
    }

    public PartitionWitness asSealed() {
        return new PartitionWitness(extent, position, lastIndexOfTerm, lineage, /* isSealed= */ true);
    }
}
