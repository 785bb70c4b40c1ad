package io.arcstore.node.topology;

import io.arcstore.model.Arc;
import io.arcstore.model.History;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.node.core.NodeContext;
import io.arcstore.protocol.PeerMessage;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The forks that the history of this node is proven to supersede, each by the id of its first recovery. The proof needs the topology
 * of the fork, which is gone once its nodes have quarantined their stores. So the members store the result until the
 * controller has recorded it in {@link History.Recovery#supersededIds}.
 */
final class SupersededForks {
    private final NodeContext context;
    private final Runnable onAdded;
    private final Set<Long> recoveryIds = new TreeSet<>();

    SupersededForks(NodeContext context, Runnable onAdded) {
        this.context = context;
        this.onAdded = onAdded;
    }

    /** Adds a history that is proven to be superseded, and sends the result to all members. */
    void addFork(History fork) {
        Topology own = context.topology().get();
        History history = own.getHistory();
        if (history.divergesFrom(fork)
                && !history.overrides(fork)
                && addRecoveryIds(List.of(fork.getFirstRecoveryIdOutside(history)))) {
            sendRecoveryIds(own.getCluster().members().stream().map(Member::id).toList());
        }
    }

    /** Returns whether one of {@code ids} is new. */
    boolean addRecoveryIds(List<Long> ids) {
        boolean isNew = recoveryIds.addAll(ids);
        if (isNew) {
            onAdded.run();
        }
        return isNew;
    }

    /** Returns whether {@code other} is a superseded fork that the topology does not record yet. */
    boolean containsUnrecorded(History other) {
        History history = context.topology().get().getHistory();
        return !other.hasOverrideOutside(history)
                && listUnrecordedIds().contains(other.getFirstRecoveryIdOutside(history));
    }

    /** A node that was behind the start of a fork can have received its id, and then have adopted its topology. */
    List<Long> listUnrecordedIds() {
        History history = context.topology().get().getHistory();
        return recoveryIds.stream()
                .filter(id -> id != History.NO_RECOVERY && !history.listsRecoveryId(id))
                .toList();
    }

    /** Repeats the result for a leader that has missed it or has restarted. */
    void notifyController() {
        sendRecoveryIds(context.topology().get().getPlacement(Arc.CONTROLLER_ID).getInvolvedNodes());
    }

    private void sendRecoveryIds(List<String> nodeIds) {
        Topology own = context.topology().get();
        PeerMessage update = new PeerMessage.TopologyUpdate(own.getDeltaSince(own.getEpoch()), listUnrecordedIds());
        nodeIds.stream()
                .filter(nodeId -> !nodeId.equals(context.nodeId()))
                .forEach(nodeId -> context.outbox().send(nodeId, update));
    }
}
