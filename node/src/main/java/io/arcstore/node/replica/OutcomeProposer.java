package io.arcstore.node.replica;

import io.arcstore.model.Arc;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.OutcomeTracker;
import io.arcstore.protocol.EntryOutcome;
import io.arcstore.raft.RaftNode;
import java.util.List;

/** Proposes the unlogged outcomes of one replica while it leads, each once in a term. See {@link OutcomeTracker}. */
final class OutcomeProposer {
    private final ArcReplica replica;
    private final NodeContext context;
    private long proposedTerm;
    private long lastProposedIndex;

    OutcomeProposer(ArcReplica replica, NodeContext context) {
        this.replica = replica;
        this.context = context;
    }

    /** After the finalization of an upgrade, an entry without outcomes makes all replicas start to keep them. */
    void proposeOutcomes(OutcomeTracker tracker) {
        RaftNode raft = replica.getRaft();
        if (!raft.canPropose() || replica.getArcId() == Arc.CONTROLLER_ID) {
            return;
        }
        boolean hasProposedInTerm = proposedTerm == raft.getTerm();
        List<EntryOutcome> outcomes = tracker.listUnloggedAfter(hasProposedInTerm ? lastProposedIndex : 0);
        if (outcomes.isEmpty() && (tracker.isLogging() || hasProposedInTerm)) {
            return;
        }
        Command command = new Command.RecordOutcomes(outcomes);
        // The topology of this node can be older than the one by which an earlier leader started the logging.
        if (tracker.isLogging() || context.topology().isEnabled(command)) {
            context.counters().add(Counter.LOGGED_OUTCOMES, outcomes.size());
            proposedTerm = raft.getTerm();
            lastProposedIndex = outcomes.isEmpty() ? 0 : outcomes.getLast().index();
            replica.proposeEncoded(ArcReplica.NO_ROOT_KEY, Command.CODEC.encode(command), command, _ -> {});
        }
    }
}
