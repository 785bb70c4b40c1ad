package io.arcstore.node.replica;

import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Integrity;
import io.arcstore.node.state.OutcomeTracker;
import io.arcstore.protocol.EntryOutcome;
import io.arcstore.raft.RaftNode;
import java.util.List;

/** Derives the {@link PublishedReplica} of one replica from its Raft instance and its state machine. */
final class ReplicaPublisher {
    private final RaftNode raft;
    private final PublishedReplicas registry;
    private final PublishedReplica published;
    private final Runnable damageListener;

    /** {@code republisher} makes the event loop call {@link #publishApplied} soon. */
    ReplicaPublisher(long arcId, RaftNode raft, PublishedReplicas registry, Runnable republisher) {
        this.raft = raft;
        this.registry = registry;
        this.published = new PublishedReplica(raft.getSelf(), raft.getTerm(), raft.getLog());
        this.damageListener = () -> {
            withdrawApplied();
            republisher.run();
        };
        registry.addReplica(arcId, published);
    }

    PublishedReplica getPublished() {
        return published;
    }

    void publishLog() {
        published.publishLog(raft.getTerm(), raft.getLog());
        registry.reportPublication();
    }

    void publishApplied(ArcStateMachine machine) {
        OutcomeTracker outcomes = machine.getOutcomes();
        if (machine.getDamage().getIntegrity() != Integrity.INTACT || outcomes.hasUnloggedSalvage()) {
            withdrawApplied();
            return;
        }
        // A repair changes only the documents of a damaged or frozen replica.
        machine.getDamage().setListener(damageListener);
        long appliedIndex = machine.getAppliedIndex();
        List<EntryOutcome> unlogged = outcomes.listUnloggedAfter(0);
        published.publishApplied(new PublishedReplica.AppliedState(
                published.getGeneration(),
                machine.getArc(),
                machine.getMembership(),
                machine.getKeyspace(),
                raft.isEstablishedLeader() ? raft.getTerm() : 0,
                appliedIndex,
                unlogged.isEmpty()
                        ? appliedIndex
                        : Math.min(appliedIndex, unlogged.getFirst().index() - 1),
                machine.getTransactions(),
                machine.getTransactionRows().getSecondaries().listIntents(),
                machine.getAppliedTerm(),
                machine.getLineage()));
        registry.reportPublication();
    }

    void withdrawApplied() {
        published.withdrawApplied();
        registry.reportPublication();
    }
}
