package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.protocol.ArcPosition;
import io.arcstore.protocol.PartitionWitness;
import io.arcstore.protocol.Scan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks the {@link PartitionWitness}es of a read that a node coordinates, against what the client had seen before it sent that read. */
final class WitnessCheck {
    private final SeenPositions seenPositions;
    private final List<Partition> partitions = new ArrayList<>();

    private record Partition(Arc arc, SeenPositions.@Nullable Seen seen) {
        /** A witness that the client has no descriptor for is a child, which contains what its parent had before the split. */
        boolean isContradictedBy(PartitionWitness witness) {
            if (seen == null) {
                return false;
            }
            boolean isRelevant = arc.id() == witness.position().arcId()
                    || (seen.extent() != null
                            && seen.position().splitEpoch() < witness.position().splitEpoch()
                            && arc.extent().overlaps(witness.extent()));
            return isRelevant && witness.lacksPosition(seen.position());
        }
    }

    WitnessCheck(RouteTable table, List<Scan> scans) {
        seenPositions = table.getSeenPositions();
        Set<Long> arcIds = new HashSet<>();
        for (Scan scan : scans) {
            for (Arc arc : table.findOverlapping(scan.getDocumentInterval())) {
                if (arcIds.add(arc.id())) {
                    partitions.add(new Partition(arc, seenPositions.findSeen(arc)));
                }
            }
        }
    }

    /** Returns an arc of which the client has seen a position that one of {@code witnesses} lacks, or null. */
    @Nullable
    Arc findContradictedArc(List<PartitionWitness> witnesses) {
        for (Partition partition : partitions) {
            for (PartitionWitness witness : witnesses) {
                if (partition.isContradictedBy(witness)) {
                    return partition.arc();
                }
            }
        }
        return null;
    }

    /** Makes later requests carry the positions of {@code witnesses}. */
    void recordPositions(List<PartitionWitness> witnesses) {
        for (PartitionWitness witness : witnesses) {
            ArcPosition position = witness.position();
            Arc descriptor = partitions.stream()
                    .map(Partition::arc)
                    .filter(arc -> arc.id() == position.arcId() && arc.splitEpoch() == position.splitEpoch())
                    .findFirst()
                    .orElse(null);
            seenPositions.recordReadPosition(descriptor, position);
        }
    }
}
