package io.arcstore.node.evaluation;

import io.arcstore.model.Position;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import org.jspecify.annotations.Nullable;

/** The documents of a leader's pending state that differ from the state that was applied when this object was created. */
public final class ChangeWatch {
    /** A watch that outlasts this many bytes of changes is abandoned. */
    private static final long MAX_BYTES = 32 << 20;

    private final long barrierIndex;
    private @Nullable PendingState changes;
    private long byteCount;

    ChangeWatch(PendingState pending, long barrierIndex) {
        this.changes = pending.copyDocuments();
        this.barrierIndex = barrierIndex;
    }

    public boolean hasChanged(Position position) {
        return findDocument(position) != null;
    }

    /** Returns the latest document at a position that {@link #hasChanged}, or null if it is deleted. */
    public byte @Nullable [] findJson(Position position) {
        Document document = findDocument(position);
        return document == null ? null : document.findJson();
    }

    /** Returns whether it has every change, given that the last barrier of its leader has {@code currentBarrierIndex}. */
    boolean isComplete(long currentBarrierIndex) {
        return changes != null && barrierIndex == currentBarrierIndex;
    }

    void addChangeSet(ChangeSet resolved) {
        byteCount += Change.countBytes(resolved.changes());
        if (byteCount > MAX_BYTES) {
            changes = null;
        } else if (changes != null) {
            changes.addChangeSet(resolved, 0);
        }
    }

    private @Nullable Document findDocument(Position position) {
        if (changes == null) {
            throw new IllegalStateException("the watch was abandoned after " + byteCount + " bytes");
        }
        return changes.findDocument(position);
    }
}
