package io.arcstore.model;

import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one committed request on one coordinate. Nobody modifies the arrays.
 *
 * @param position has no coordinate in a {@link Type#GAP}
 * @param version that of the request, or 0 in a gap
 * @param timeMicros the commit time since 1970, which all changes of one request share
 * @param json the whole new document of a put, and otherwise null
 * @param previousJson the replaced or deleted document, or null if there was none or it was not recorded
 * @param expiresAt that of the new document of a put; see {@link ExpiryTimes}
 * @param isPreviousKnown whether a null {@code previousJson} means that there was no document
 */
@SuppressWarnings("ArrayRecordComponent")
public record ChangeRecord(
        Type type,
        Position position,
        long version,
        long timeMicros,
        byte @Nullable [] json,
        byte @Nullable [] previousJson,
        boolean isPreviousKnown,
        @OptionalField(1) long expiresAt) {
    public static final long MICROS_PER_SECOND = 1_000_000;

    /** The heap of a record and of its key, beyond their arrays. */
    private static final int OVERHEAD_BYTES = 192;

    public ChangeRecord(
            Type type,
            Position position,
            long version,
            long timeMicros,
            byte @Nullable [] json,
            byte @Nullable [] previousJson,
            boolean isPreviousKnown) {
        this(type, position, version, timeMicros, json, previousJson, isPreviousKnown, ExpiryTimes.NEVER);
    }

    public enum Type {
        @Tag(1)
        PUT,
        @Tag(2)
        DELETE,
        /** Deletes the document and all its descendants. */
        @Tag(3)
        DELETE_SUBTREE,
        /** An operator has accepted a loss. Earlier changes may be missing, or may have been undone. */
        @Tag(4)
        GAP,

        /** The leader has deleted the document at its expiry time. */
        @Tag(5)
        EXPIRE;

        /** Returns whether it removes the document at its position, and no other. */
        public boolean deletesSingleDocument() {
            return this == DELETE || this == EXPIRE;
        }

        /** Returns the name in the HTTP API and in commands. */
        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Returns a gap that follows all changes of {@code second}. */
    public static ChangeRecord ofGap(long second) {
        return new ChangeRecord(Type.GAP, Position.MIN, 0, (second + 1) * MICROS_PER_SECOND - 1, null, null, false);
    }

    /** Returns null for a gap. */
    public @Nullable Coordinate findCoordinate() {
        return type == Type.GAP ? null : PositionCodec.decode(position);
    }

    public Instant getTime() {
        return Instant.ofEpochSecond(getSecond(), TimeUnit.MICROSECONDS.toNanos(timeMicros % MICROS_PER_SECOND));
    }

    public long getSecond() {
        return timeMicros / MICROS_PER_SECOND;
    }

    /** Returns an estimate of its heap. */
    public int countBytes() {
        return OVERHEAD_BYTES
                + 2 * position.bytes().length
                + (json == null ? 0 : json.length)
                + (previousJson == null ? 0 : previousJson.length);
    }
}
