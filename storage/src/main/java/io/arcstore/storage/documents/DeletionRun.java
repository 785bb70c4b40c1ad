package io.arcstore.storage.documents;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.storage.encoding.KeyRange;

/** A summary of point deletions in one root. Documents may remain between {@code first} and {@code last}. */
record DeletionRun(Position first, Position last, long deletionCount, long byteCount) {
    DeletionRun(Position position, int byteCount) {
        this(position, position, 1, byteCount);
    }

    DeletionRun merge(DeletionRun other) {
        return new DeletionRun(
                Position.min(first, other.first),
                Position.max(last, other.last),
                deletionCount + other.deletionCount,
                byteCount + other.byteCount);
    }

    KeyRange toRange(int keyPrefix) {
        return new KeyRange(keyPrefix, new Interval(first, last.getSuccessor()));
    }
}
