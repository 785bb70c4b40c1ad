package io.arcstore.client;

import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Topology;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the calls for one leader to as few event loops as an even load allows, so that each system call of the client
 * and of the node carries more requests. Any loop can serve any call, so a stale assignment costs only that batching.
 */
final class LoopAffinity {
    /** A call avoids a loop whose oldest queued call has waited for longer than this. */
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final int loopCount;
    private final IntToLongFunction queueDelayNanos;
    private volatile @Nullable Assignment assignment;

    private record Assignment(Topology topology, Map<String, Integer> memberIndexes) {}

    /** {@code queueDelayNanos} returns how long the oldest queued call of a loop has waited, by loop index. */
    LoopAffinity(int loopCount, IntToLongFunction queueDelayNanos) {
        this.loopCount = loopCount;
        this.queueDelayNanos = queueDelayNanos;
    }

    void offerTopology(Topology topology) {
        Map<String, Integer> memberIndexes = new HashMap<>();
        topology.getCluster().members().forEach(member -> memberIndexes.put(member.id(), memberIndexes.size()));
        assignment = new Assignment(topology, memberIndexes);
    }

    /** Returns the index of the loop for a call to {@code coordinate}, or of any loop for null. */
    int selectLoop(@Nullable String coordinate) {
        int assignedLoop = findAssignedLoop(coordinate);
        long delayNanos = queueDelayNanos.applyAsLong(assignedLoop);
        if (delayNanos <= MAX_DELAY_NANOS) {
            return assignedLoop;
        }
        int otherLoop = ThreadLocalRandom.current().nextInt(loopCount);
        return queueDelayNanos.applyAsLong(otherLoop) < delayNanos / 2 ? otherLoop : assignedLoop;
    }

    private int findAssignedLoop(@Nullable String coordinate) {
        Assignment current = assignment;
        int randomLoop = ThreadLocalRandom.current().nextInt(loopCount);
        if (loopCount == 1 || current == null || coordinate == null) {
            return randomLoop;
        }
        Topology topology = current.topology();
        Position position;
        try {
            position = PositionCodec.encode(
                    Coordinate.parse(coordinate), topology.getSettings().rootDepths());
        } catch (ArcstoreException invalid) {
            return randomLoop; // The router reports it through the future.
        }
        Arc arc = Objects.requireNonNull(topology.getArcIndex().findContaining(position));
        int memberIndex = current.memberIndexes()
                .getOrDefault(topology.getPlacement(arc.id()).preferredLeader(), 0);
        // Members and loops divide the same range into equal shares, and this picks a point in the member's share.
        return (memberIndex * loopCount + randomLoop) / current.memberIndexes().size();
    }
}
