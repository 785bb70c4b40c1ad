package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.protocol.Scan;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers at which version a scan of a whole piece was empty. A later read does not scan that piece and only validates
 * the version, so pieces that deletes have emptied add no round trip.
 */
final class EmptyPieces {
    /** Beyond this, the oldest entry is dropped. */
    private static final int MAX_ENTRIES = 4096;

    private final SequencedMap<Extent, EmptyScan> entries = new LinkedHashMap<>();

    private record EmptyScan(int maxSegmentCount, long lastVersion) {}

    /** Returns the version at which {@code scan} would have found nothing in {@code piece}, if that is known. */
    @Nullable
    Long findVersion(Arc piece, Scan scan) {
        EmptyScan entry = entries.get(piece.extent());
        return entry == null || entry.maxSegmentCount < scan.maxSegmentCount() ? null : entry.lastVersion;
    }

    /** Records an empty result whose version has been validated, if {@code scan} covers the whole piece. */
    void addResult(Arc piece, Scan scan, long lastVersion) {
        if (scan.interval().encloses(piece.extent().interval())) {
            entries.putLast(piece.extent(), new EmptyScan(scan.maxSegmentCount(), lastVersion));
            if (entries.size() > MAX_ENTRIES) {
                entries.pollFirstEntry();
            }
        }
    }

    void removePiece(Arc piece) {
        entries.remove(piece.extent());
    }
}
