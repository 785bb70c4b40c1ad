package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.History;
import io.arcstore.model.Limits;
import io.arcstore.protocol.ArcPosition;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedPosition;
import io.arcstore.protocol.TransactionHeader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest {@link ArcPosition} that a client has seen of each arc, so its size is bounded by the number of arcs. It is thread-safe,
 * because a read on one router of a client must not miss a write on another.
 */
public final class SeenPositions {
    private final Map<Long, Seen> seenByArcId = new ConcurrentHashMap<>();

    /** The history that the positions belong to. It can be ahead of the topology of the client. */
    private volatile History history = new History(0, List.of());

    /**
     * What a client has seen of one arc.
     *
     * @param extent that of the arc at {@code position} or a part of it, or null if the arc was split while it answered
     * @param lastWrite the evidence to report if the arc refuses {@code position}
     */
    public record Seen(
            @Nullable Extent extent,
            ArcPosition position,
            @Nullable SignedPosition lastWrite) {
        Seen mergeWith(Seen other) {
            Seen later = other.position.isAfter(position) ? other : this;
            SignedPosition write = lastWrite == null
                            || (other.lastWrite != null
                                    && other.lastWrite.position().isAfter(lastWrite.position()))
                    ? other.lastWrite
                    : lastWrite;
            return new Seen(later.extent, later.position, write);
        }
    }

    /** Returns {@code request}, which addresses {@code arc}, with the position that its answer must not precede. */
    Request addPosition(Request request, Arc arc) {
        Seen seen = findSeen(arc);
        if (seen == null) {
            return request;
        } else if (request instanceof Request.TentativeRead tentative) {
            return new Request.TentativeRead(
                    tentative.read().withSeenPosition(seen.position),
                    tentative.confirmingVoterId(),
                    tentative.isLogProbed());
        } else if (request instanceof Request.Read read) {
            return read.withSeenPosition(seen.position);
        }
        return request instanceof Request.Write write ? write.withSeenPosition(seen.position) : request;
    }

    /** Returns the positions that the other {@code arcs} of a transaction must have. */
    List<TransactionHeader.SeenPosition> listPositions(Collection<Arc> arcs) {
        List<TransactionHeader.SeenPosition> positions = new ArrayList<>();
        for (Arc arc : arcs) {
            Seen seen = findSeen(arc);
            if (seen != null && positions.size() < Limits.MAX_BATCH_OPERATIONS) {
                positions.add(new TransactionHeader.SeenPosition(arc.id(), seen.position));
            }
        }
        return positions;
    }

    /** Records that a transaction has written to {@code arc}, which is not its decider. */
    void recordPartPosition(Arc arc, SignedPosition write) {
        recordPosition(arc, write.position(), write);
    }

    void recordResponse(Arc arc, Response response) {
        SignedPosition write = response instanceof Response.WriteResult result ? result.position() : null;
        ArcPosition position = write == null ? findReadPosition(response) : write.position();
        if (position != null) {
            recordPosition(arc, position, write);
        }
    }

    private void recordPosition(Arc arc, ArcPosition position, @Nullable SignedPosition write) {
        Seen known = seenByArcId.get(arc.id());
        if (known == null || write != null || position.isAfter(known.position)) {
            Seen seen = new Seen(position.splitEpoch() == arc.splitEpoch() ? arc.extent() : null, position, write);
            seenByArcId.merge(arc.id(), seen, Seen::mergeWith);
        }
    }

    /** Returns the last write that precedes or has the position that {@link #addPosition} adds for {@code arc}, or null. */
    @Nullable
    SignedPosition findLastWrite(Arc arc) {
        Seen seen = findSeen(arc);
        return seen == null ? null : seen.lastWrite;
    }

    /** @param arc the descriptor at {@code position}, or null if the client lacks it */
    void recordReadPosition(@Nullable Arc arc, ArcPosition position) {
        seenByArcId.merge(
                position.arcId(), new Seen(arc == null ? null : arc.extent(), position, null), Seen::mergeWith);
    }

    /** Returns what is known of the arc of {@code seen} afterwards. */
    Seen mergeSeen(Seen seen) {
        return seenByArcId.merge(seen.position.arcId(), seen, Seen::mergeWith);
    }

    Collection<Seen> listSeen() {
        return seenByArcId.values();
    }

    /** Takes a history that a node of the cluster has named. One that overrides the own history voids all positions. */
    void observeHistory(History other) {
        History own = history;
        if (other.epoch() != own.epoch() || other.getRecoveryId() != own.getRecoveryId()) {
            updateHistory(other);
        }
    }

    /** Forgets everything, because the client has switched to another cluster. */
    synchronized void clear() {
        seenByArcId.clear();
        history = new History(0, List.of());
    }

    private synchronized void updateHistory(History other) {
        if (other.overrides(history)) {
            seenByArcId.clear();
            history = other;
        } else if (other.epoch() > history.epoch() && !other.divergesFrom(history)) {
            history = other;
        }
    }

    /** Until it has answered, the child of a split stands for what its parent had before that split. */
    @Nullable
    Seen findSeen(Arc arc) {
        Seen own = seenByArcId.get(arc.id());
        if (own != null || arc.splitEpoch() == 0) {
            return own;
        }
        Seen nearest = null;
        for (Seen seen : seenByArcId.values()) {
            if (seen.extent != null
                    && seen.position.splitEpoch() < arc.splitEpoch()
                    && seen.extent.overlaps(arc.extent())
                    && (nearest == null || seen.position.isAfter(nearest.position))) {
                nearest = seen;
            }
        }
        return nearest;
    }

    private static @Nullable ArcPosition findReadPosition(Response response) {
        if (response instanceof Response.TentativeResult tentative) {
            return tentative.result().position();
        }
        return response instanceof Response.ReadResult result ? result.position() : null;
    }
}
