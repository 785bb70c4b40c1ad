package io.arcstore.node.replica;

import io.arcstore.model.Arc;
import io.arcstore.model.Fence;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.OutcomeTracker;
import io.arcstore.protocol.EntryOutcome;
import io.arcstore.raft.RaftNode;
import java.util.List;

/** Proposes the unlogged outcomes of one replica while it leads, each once in a term. See {@link OutcomeTracker}. */
final class OutcomeProposer {
    private static final Command START_COMMAND = new Command.RecordOutcomes(List.of());

    private final ArcReplica replica;
    private final NodeContext context;
    private long proposedTerm;
    private long lastProposedIndex;
    private boolean isStartProposed;

    OutcomeProposer(ArcReplica replica, NodeContext context) {
        this.replica = replica;
        this.context = context;
    }

    /** After the finalization of an upgrade, an entry without outcomes makes all replicas start to keep them. */
    void proposeOutcomes(OutcomeTracker tracker) {
        RaftNode raft = replica.getRaft();
        if (!raft.isLeader()) {
            tracker.trimTransientOutcomes();
        }
        if (!raft.canPropose() || replica.getArcId() == Arc.CONTROLLER_ID) {
            return;
        }
        if (proposedTerm != raft.getTerm()) {
            proposedTerm = raft.getTerm();
            lastProposedIndex = 0;
            isStartProposed = false;
        }
        // Each transient outcome has a lower index than all others.
        List<EntryOutcome> transientOutcomes = tracker.listTransientAfter(lastProposedIndex);
        if (!transientOutcomes.isEmpty()) {
            proposeCommand(new Command.SetFence(Fence.NONE, transientOutcomes));
        }
        List<EntryOutcome> outcomes = tracker.listUnloggedAfter(lastProposedIndex);
        if (!outcomes.isEmpty()) {
            // The topology of this node can be older than the one by which an earlier leader started the logging.
            proposeCommand(new Command.RecordOutcomes(outcomes));
        } else if (!tracker.isLogging()
                && !isStartProposed
                && context.topology().isEnabled(START_COMMAND)) {
            isStartProposed = true;
            proposeCommand(START_COMMAND);
        }
    }

    private void proposeCommand(Command command) {
        List<EntryOutcome> outcomes = Command.listOutcomes(command);
        context.counters().add(Counter.LOGGED_OUTCOMES, outcomes.size());
        lastProposedIndex =
                outcomes.isEmpty() ? lastProposedIndex : outcomes.getLast().index();
        replica.proposeEncoded(ArcReplica.NO_ROOT_KEY, Command.CODEC.encode(command), command, _ -> {});
    }
}
