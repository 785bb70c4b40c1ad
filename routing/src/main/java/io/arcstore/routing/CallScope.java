package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.History;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a router knows of a remote caller for the duration of one request. A node serves many callers with one router, and the
 * positions of one must neither refuse the calls of another nor be replaced by those of another branch.
 *
 * <p>One thread uses it at a time.
 */
public final class CallScope {
    private final SeenPositions positions = new SeenPositions();
    private final Map<Long, SeenPositions.Seen> initialPositions = new HashMap<>(4);
    private final boolean requiresOwner;
    private SignedHistory history;
    private List<String> ownerAddresses = List.of();

    /**
     * Creates a scope without positions.
     *
     * @param history the latest that the caller or the node has seen
     * @param requiresOwner whether a call on one root fails with NOT_OWNER unless the local node owns a part of that root
     */
    public CallScope(SignedHistory history, boolean requiresOwner) {
        this.history = history;
        this.requiresOwner = requiresOwner;
    }

    /** Adds a position that the caller has seen. It precedes the first call. */
    public void addPosition(SeenPositions.Seen seen) {
        initialPositions.put(seen.position().arcId(), positions.mergeSeen(seen));
    }

    /** Passes each position that the calls have advanced to {@code consumer}, with the initial one of its arc or null. */
    public void forEachChange(BiConsumer<SeenPositions.Seen, SeenPositions.@Nullable Seen> consumer) {
        for (SeenPositions.Seen seen : positions.listSeen()) {
            SeenPositions.Seen initial = initialPositions.get(seen.position().arcId());
            if (!seen.equals(initial)) {
                consumer.accept(seen, initial);
            }
        }
    }

    /** Returns the latest history of the caller and of the nodes that have answered. */
    public SignedHistory getHistory() {
        return history;
    }

    /** Returns the owners in the order of preference if a call has failed with NOT_OWNER, and otherwise none. */
    public List<String> getOwnerAddresses() {
        return ownerAddresses;
    }

    SeenPositions getPositions() {
        return positions;
    }

    /** Returns why the caller must not use {@code peer}, which is on {@code signed}, or null. */
    @Nullable
    String checkHistory(Peer peer, SignedHistory signed) {
        History known = history.history();
        if (signed.history().divergesFrom(known)
                || (signed.provisionalEpoch() != 0 && known.epoch() > signed.provisionalEpoch())) {
            return peer + " lacks epoch " + known.epoch() + " as this client has seen it; see 'arcstore status'";
        }
        if (signed.history().epoch() > known.epoch()) {
            history = signed;
        }
        return null;
    }

    /** Throws NOT_OWNER if the caller should send its call on {@code root} to another node. */
    void checkOwner(RouteTable table, Position root) {
        if (!requiresOwner) {
            return;
        }
        Arc arc = table.getContaining(root);
        if (arc.owners().contains(table.localNodeId)
                || table.findOverlapping(Interval.ofSubtree(root)).stream()
                        .anyMatch(partition -> partition.owners().contains(table.localNodeId))) {
            return;
        }
        ownerAddresses = table.getReadOrder(table.getRoute(arc)).stream()
                .limit(arc.owners().size())
                .map(peer -> peer.address)
                .toList();
        throw Router.createFailure(Response.ErrorResponse.of(
                ErrorCode.NOT_OWNER, "node " + table.localNodeId + " is no owner of this root"));
    }
}
