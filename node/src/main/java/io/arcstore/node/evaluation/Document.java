package io.arcstore.node.evaluation;

import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.change.Change;
import org.jspecify.annotations.Nullable;

/** The content of one position, as an evaluation sees it. Nobody modifies {@code json}. */
@SuppressWarnings("ArrayRecordComponent")
record Document(long version, byte[] json, long expiresAt) {
    static final Document ABSENT = new Document(0, new byte[0], ExpiryTimes.NEVER);

    static Document of(@Nullable StoredDocument stored) {
        return stored == null ? ABSENT : new Document(stored.version(), stored.json(), stored.expiresAt());
    }

    /** Returns what {@code change}, which is no patch, leaves at its position. */
    static Document after(Change.DocumentChange change, long version) {
        return switch (change) {
            case Change.Put put -> new Document(version, put.json(), put.expiresAt());
            case Change.Delete _, Change.DeleteSubtree _ -> ABSENT;
            case Change.Patch patch ->
                throw new IllegalArgumentException("the patch of " + patch.position() + " is unresolved");
        };
    }

    boolean isDueAt(long nowSecond) {
        return expiresAt != ExpiryTimes.NEVER && expiresAt <= nowSecond;
    }

    boolean isPresent() {
        return version != ABSENT.version;
    }

    byte @Nullable [] findJson() {
        return isPresent() ? json : null;
    }
}
