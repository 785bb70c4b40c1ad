package io.arcstore.routing;

import io.arcstore.model.Coordinate;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.StoredDocument;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A document that was read. Its coordinate is decoded on each call, so a reader that ignores it pays nothing for it. */
public record Document(StoredDocument stored) {
    public Coordinate getCoordinate() {
        return PositionCodec.decode(stored.position());
    }

    /** Returns the text of the coordinate, at a fraction of the cost of {@link #getCoordinate}. */
    public String getPath() {
        return PositionCodec.decodePath(stored.position());
    }

    /** Returns the last segment of the coordinate, such as an order's id, at a fraction of the cost of all segments. */
    public String getLastSegment() {
        return PositionCodec.decodeLastSegment(stored.position());
    }

    /** Returns a positive number that this coordinate never has with another content. */
    public long getVersion() {
        return stored.version();
    }

    /** Returns the bytes that were stored, without copying them. */
    public byte[] getJson() {
        return stored.json();
    }

    /** Returns the time from which the document will be deleted, or null if it does not expire. */
    public @Nullable Instant findExpiresAt() {
        return ExpiryTimes.toInstant(stored.expiresAt());
    }

    @Override
    public String toString() {
        return getCoordinate() + "@" + getVersion();
    }
}
