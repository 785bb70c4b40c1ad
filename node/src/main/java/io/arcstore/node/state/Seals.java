package io.arcstore.node.state;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.write.Statement;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The intervals in which a partition is empty and refuses puts, so that reads across the partitions of its root can skip them.
 * It is replicated state. They are removed only after an entry of the coordinator arc, an invalidation or a decision of the old protocol,
 * so a reader learns from the coordinator arc alone whether all seals that it knows still hold.
 */
public record Seals(List<Interval> intervals) {
    public static final Seals NONE = new Seals(List.of());

    static final int MAX_INTERVALS = 16;

    private static final Codec<Seals> CODEC = Codec.of(Seals.class);

    /** Decodes the result of {@link #appendTo} from the bytes that follow the state. */
    public static Seals decode(byte[] suffix) {
        return suffix.length == 0 ? NONE : CODEC.decode(suffix);
    }

    /** Returns {@code encodedState}, followed by these seals if there are any. */
    public byte[] appendTo(byte[] encodedState) {
        if (intervals.isEmpty()) {
            return encodedState;
        }
        byte[] suffix = CODEC.encode(this);
        return ByteBuffer.allocate(encodedState.length + suffix.length)
                .put(encodedState)
                .put(suffix)
                .array();
    }

    /** Returns the first sealed position at which {@code mutations} put a document. */
    @Nullable
    Position findSealedPut(List<Mutation> mutations) {
        for (Interval interval : intervals) {
            for (Mutation mutation : mutations) {
                if (mutation.kind() == Mutation.Kind.PUT && interval.contains(mutation.position())) {
                    return mutation.position();
                }
            }
        }
        return null;
    }

    /** Returns the first sealed position at which {@code statements} can insert a document. */
    public @Nullable Position findSealedInsert(List<Statement> statements) {
        for (Interval interval : intervals) {
            for (Statement statement : statements) {
                if (statement.operation().canInsertDocument() && interval.contains(statement.position())) {
                    return statement.position();
                }
            }
        }
        return null;
    }

    public boolean containsPosition(Position position) {
        return intervals.stream().anyMatch(interval -> interval.contains(position));
    }

    Seals withInterval(Interval added) {
        return intervals.stream().anyMatch(interval -> interval.encloses(added))
                ? this
                : new Seals(Stream.concat(
                                intervals.stream().filter(interval -> !added.encloses(interval)), Stream.of(added))
                        .toList());
    }

    /** Returns the seals that a partition with {@code extent} inherits in a split. */
    public Seals restrictTo(Extent extent) {
        return new Seals(intervals.stream().filter(extent.interval()::overlaps).toList());
    }
}
