package io.arcstore.model;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The changes that one reader selects.
 *
 * @param firstHash the lowest root hash, as an unsigned number
 * @param lastHash the highest, inclusive
 * @param prefix null for all coordinates
 * @param isPrefixInRoot whether all descendants of {@code prefix} have its root hash
 */
public record ChangeFilter(
        long firstHash, long lastHash, @Nullable Position prefix, boolean isPrefixInRoot) {
    public static final ChangeFilter ALL = new ChangeFilter(0, -1, null, false);

    /** Returns whether a change of {@code position} can change a document at or below {@code prefix}. */
    public static boolean affectsPrefix(@Nullable Position prefix, Position position, boolean isSubtreeDelete) {
        if (prefix == null) {
            return true;
        }
        int length = prefix.bytes().length;
        return position.bytes().length >= length
                ? Arrays.equals(
                        position.bytes(), Position.HASH_BYTES, length, prefix.bytes(), Position.HASH_BYTES, length)
                : isSubtreeDelete && prefix.startsWith(position);
    }

    /** Returns whole root hashes that include every selected change. */
    public Interval getInterval() {
        return prefix != null && isPrefixInRoot
                ? Interval.ofRootHash(prefix)
                : new Interval(
                        Position.fromHash(firstHash),
                        Interval.ofRootHash(Position.fromHash(lastHash)).end());
    }

    public boolean selectsChange(ChangeRecord change) {
        return selectsChange(change.position(), change.type() == ChangeRecord.Type.DELETE_SUBTREE);
    }

    public boolean selectsChange(Position position, boolean isSubtreeDelete) {
        return Long.compareUnsigned(position.getRootHash() - firstHash, lastHash - firstHash) <= 0
                && affectsPrefix(prefix, position, isSubtreeDelete);
    }
}
