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
    private boolean isStartProposed;

    OutcomeProposer(ArcReplica replica, NodeContext context) {
        this.replica = replica;
        this.context = context;
    }

    /** In a state from release 0.2.0 or earlier, an entry without outcomes makes all replicas start to keep them. */
    void proposeOutcomes(OutcomeTracker tracker) {
        RaftNode raft = replica.getRaft();

        if (!raft.canPropose() || replica.getArcId() == Arc.CONTROLLER_ID) {
            return;
        }
        if (proposedTerm != raft.getTerm()) {
            proposedTerm = raft.getTerm();
            lastProposedIndex = 0;
            isStartProposed = false;
        }
        List<EntryOutcome> outcomes = tracker.listUnloggedAfter(lastProposedIndex);
        if (!outcomes.isEmpty()) {

            proposeCommand(outcomes);
        } else if (!tracker.isLogging() && !isStartProposed) {
            isStartProposed = true;
            proposeCommand(List.of());
        }
    }

    private void proposeCommand(List<EntryOutcome> outcomes) {
        Command command = new Command.RecordOutcomes(outcomes);
        context.counters().add(Counter.LOGGED_OUTCOMES, outcomes.size());
        lastProposedIndex =
                outcomes.isEmpty() ? lastProposedIndex : outcomes.getLast().index();
        replica.proposeEncoded(ArcReplica.NO_ROOT_KEY, Command.CODEC.encode(command), command, _ -> {});
    }
}
