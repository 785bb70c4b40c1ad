package io.arcstore.protocol;

import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowRange;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Makes a {@link Scan} pass the entries of an index within one root. Its interval and its results then have <em>entry positions</em>, which sort as
 * the entries do, so that limits, cursors, intents and the merging of partitions work as for documents. An entry position is
 *
 * <pre>
 * subtree, 00, values, 00 00, the position of the document without its hash
 * </pre>
 *
 * From the values on, it equals the key of its row. See journal/local-indexes.md.
 *
 * @param readyEpoch a node that has this epoch and lacks the index knows that it has been deleted
 * @param subtree holds all documents of the root that match the pattern
 * @param stopsAtOtherPartitions whether the scan is suspended once the entries of other partitions on its node have filled its limit
 */
public record IndexScope(
        long indexId, long readyEpoch, IndexDefinition definition, Position subtree, boolean stopsAtOtherPartitions) {
    /** Exceeds every entry position, and any boundary next to one. */
    public static final int MAX_POSITION_BYTES = 2 * Position.MAX_BYTES + Limits.MAX_INDEX_KEY_BYTES;

    private static final byte[] SEPARATOR = {0, 0};

    public IndexScope withoutEarlyStop() {
        return new IndexScope(indexId, readyEpoch, definition, subtree, /* stopsAtOtherPartitions= */ false);
    }

    /** Returns the entry position, or the boundary, that has {@code suffix} from the values on. */
    public Position createPosition(byte[] suffix) {
        return new Position(concatenate(subtree.getSuccessor().bytes(), suffix, 0));
    }

    /** Returns the reverse of {@link #createPosition(byte[])}. */
    public byte[] getSuffix(Position entry) {
        return Arrays.copyOfRange(entry.bytes(), getSuffixOffset(), entry.bytes().length);
    }

    public Position createPosition(byte[] values, Position document) {
        return createPosition(concatenate(concatenate(values, SEPARATOR, 0), document.bytes(), Position.HASH_BYTES));
    }

    public Position createPosition(RowKey key) {
        return createPosition(Arrays.copyOfRange(key.qualifier(), Long.BYTES, key.qualifier().length), key.owner());
    }

    /** Returns the position of the document that has the entry at {@code entry}. */
    public Position getDocumentPosition(Position entry) {
        int offset = getSuffixOffset();
        while (entry.bytes()[offset] != 0) {
            offset++;
        }
        return new Position(
                concatenate(subtree.getPrefix(Position.HASH_BYTES).bytes(), entry.bytes(), offset + SEPARATOR.length));
    }

    /** Returns whether both bounds of {@code interval} are entry positions, or boundaries between those. */
    public boolean hasBounds(Interval interval) {
        Position prefix = subtree.getSuccessor();
        // The rows of a global index are found by the hash alone, so no root with that hash may stand for their owner.
        boolean isGlobal = definition.scope() == IndexDefinition.Scope.GLOBAL;
        return subtree.bytes().length <= (isGlobal ? Position.HASH_BYTES : Position.MAX_BYTES)
                && interval.start().startsWith(prefix)
                && interval.end().startsWith(prefix)
                && Math.max(interval.start().bytes().length, interval.end().bytes().length) <= MAX_POSITION_BYTES;
    }

    /** Returns the rows of the entries in {@code interval}. They include those of all partitions, and of other roots with the same hash. */
    public RowRange toRowRange(Interval interval) {
        byte[] prefix = RowRange.ofQualifierPrefix(
                        KeyFamily.LOCAL_INDEX,
                        0,
                        subtree.getRootHash(),
                        ByteBuffer.allocate(Long.BYTES).putLong(indexId).array())
                .start();
        return new RowRange(
                concatenate(prefix, interval.start().bytes(), getSuffixOffset()),
                concatenate(prefix, interval.end().bytes(), getSuffixOffset()));
    }

    private int getSuffixOffset() {
        return subtree.bytes().length + 1;
    }

    private static byte[] concatenate(byte[] first, byte[] second, int secondOffset) {
        byte[] bytes = Arrays.copyOf(first, first.length + second.length - secondOffset);
        System.arraycopy(second, secondOffset, bytes, first.length, second.length - secondOffset);
        return bytes;
    }
}
