package io.arcstore.protocol;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.format.Tag;
import java.util.List;

/**
 * One operation of an atomic write. Each operation sees the effects of those before it.
 *
 * @param json the document of a put or the merge patch of a patch; otherwise empty
 * @param expectedVersion the condition: a version, {@link #ABSENT} or {@link #ANY_VERSION}
 */
@SuppressWarnings("ArrayRecordComponent")
public record Mutation(Kind kind, Position position, byte[] json, long expectedVersion) {
    public static final long ANY_VERSION = -1;
    public static final long ABSENT = 0;

    /** A patch of an absent document fails with NOT_FOUND. A delete of one succeeds. */
    public enum Kind {
        @Tag(14062)
        PUT,
        @Tag(11438)
        PATCH,
        @Tag(3666)
        DELETE,
        @Tag(64026)
        DELETE_SUBTREE,
        @Tag(61241)
        CHECK
    }

    /** Returns the size of the positions and documents of {@code mutations}. */
    public static long countBytes(List<Mutation> mutations) {
        long byteCount = 0;
        for (Mutation mutation : mutations) {
            byteCount += mutation.position().bytes().length + mutation.json().length;
        }
        return byteCount;
    }

    /** Returns the positions that the mutation can change or examine. */
    public Interval getInterval() {
        return kind == Kind.DELETE_SUBTREE ? Interval.ofSubtree(position) : Interval.ofDocument(position);
    }
}
