package io.arcstore.node.snapshot;

import com.dynatrace.hash4j.hashing.HashValue128;
import io.arcstore.protocol.SnapshotBase;
import io.arcstore.protocol.SnapshotCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The local items that the receiver offers for one chunk, and holds until that arrives. {@code message} describes them. */
record DeltaBase(List<SnapshotItem> items, List<HashValue128> hashes, SnapshotBase message) {
    /** Asks for a whole chunk. */
    static final DeltaBase EMPTY = createEmpty(null);

    static DeltaBase createEmpty(@Nullable SnapshotCursor end) {
        return new DeltaBase(List.of(), List.of(), new SnapshotBase(new byte[0], end));
    }

    /**
     * A base with items always has an end, so the last chunk reuses none. Its source closes the transfer, and could not repeat it
     * after a collision.
     */
    static DeltaBase hashContent(ChunkContent content, long seed) {
        List<SnapshotItem> items = content.listItems();
        List<HashValue128> hashes = ChunkDelta.computeHashes(items, seed);
        SnapshotCursor end = content.next() != null ? content.next() : content.findCursorAfterLastItem();
        return new DeltaBase(items, hashes, new SnapshotBase(ChunkDelta.encodeFingerprints(hashes), end));
    }
}
