package io.arcstore.node.repair;

import io.arcstore.model.Extent;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.Split;
import io.arcstore.model.Topology;
import io.arcstore.node.lifecycle.DurableReplica;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.WorkingSet;
import io.arcstore.node.wal.WalRecord.SplitOrigin;
import io.arcstore.protocol.EntryOutcome;
import io.arcstore.protocol.LoggedOutcomes;
import io.arcstore.protocol.Mutation;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.UnreadableEntryException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects what a salvage needs from the log of one replica, and from those of the arcs that its unapplied entries split from it. */
final class UnappliedLogReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnappliedLogReader.class);

    private final ReplicaRegistry replicas;
    private final Topology topology;
    private final IntervalSet lostIntervals;
    private final List<LoggedOutcomes> logs = new ArrayList<>();
    private final List<LoggedMutation> affectedMutations = new ArrayList<>();

    private final SpilledMutations spilledMutations = new SpilledMutations();

    /** An operator who repeats a saved recursive delete needs every later mutation of its subtree. */
    private final IntervalSet deletedSubtrees = new IntervalSet();

    private List<Extent> extents = List.of();

    UnappliedLogReader(ReplicaRegistry replicas, Topology topology, IntervalSet lostIntervals) {
        this.replicas = replicas;
        this.topology = topology;
        this.lostIntervals = lostIntervals;
    }

    void readReplica(long arcId) {
        ArcReplica replica = replicas.find(arcId);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        extents = MutationSaver.listExtents(
                arcId, machine == null ? null : machine.getArc().extent(), topology);
        for (DurableReplica durable : replicas.listDurableReplicas()) {
            if (durable.getId().arcId() == arcId) {
                RaftLog log = durable.getLog();
                long appliedIndex = machine == null ? log.getBaseIndex() : machine.getAppliedIndex();
                // Without marks, the store has the effects of the applied entries.
                boolean hasMarks = machine != null && machine.getDamage().hasMarks();
                if (hasMarks) {
                    readAppliedEntries(arcId, log, appliedIndex);
                }
                if (machine != null) {
                    LoggedMutation.listOpenWrites(machine).forEach(this::addIfAffected);
                }
                readLog(arcId, log, appliedIndex);
            }
        }
    }

    List<Extent> getExtents() {
        return extents;
    }

    List<LoggedOutcomes> getLogs() {
        return logs;
    }

    /** Returns the mutations that precede {@link #getAffectedMutations}, and may exceed the heap. */
    SpilledMutations getSpilledMutations() {
        return spilledMutations;
    }

    /** Returns the mutations in the lost intervals, and all from the first unapplied write that reads a lost document. */
    List<LoggedMutation> getAffectedMutations() {
        return affectedMutations;
    }

    private void readAppliedEntries(long arcId, RaftLog log, long appliedIndex) {
        long unreadableCount = 0;
        for (long index = log.getBaseIndex() + 1; index <= appliedIndex; index++) {
            try {
                List<List<LoggedMutation>> writes =
                        listWrites(arcId, log.getPosition(index), UnappliedWrites.decodeCommand(log.getEntry(index)));
                if (index <= log.getSpilledIndex()) {
                    spilledMutations.selectMutations(log, index, writes, this::trackIfLost);
                } else {
                    writes.forEach(this::addLostMutations);
                }
            } catch (UnreadableEntryException _) {
                unreadableCount++;
            }
        }
        if (unreadableCount > 0) {
            LOGGER.warn(
                    "The salvage of arc {} cannot save {} applied entries from a damaged temporary file.",
                    arcId,
                    unreadableCount);
        }
    }

    /** Returns the outcomes up to {@code appliedIndex}, which a child arc has inherited from its parent. */
    private List<EntryOutcome> readLog(long arcId, RaftLog log, long appliedIndex) {
        List<EntryOutcome> outcomes = new ArrayList<>();
        for (long index = appliedIndex + 1; index <= log.getLastIndex(); index++) {
            byte[] encoded = log.getEntry(index).command();
            if (encoded.length > 0) {
                Command command = Command.CODEC.decode(encoded);
                listWrites(arcId, log.getPosition(index), command).forEach(this::addIfAffected);
                outcomes.addAll(Command.listOutcomes(command));
                if (command instanceof Command.SplitArc splitArc
                        && splitArc.split() instanceof Split.StripeSplit split
                        && index <= log.getCommitIndex()) {
                    Position stripeStart = findStripeStart(arcId, split);
                    if (stripeStart != null) {
                        outcomes.add(new EntryOutcome(index, null, stripeStart));
                    }
                }
            }
        }
        logs.add(new LoggedOutcomes(arcId, log.getEnd(), List.copyOf(outcomes)));
        for (DurableReplica child : replicas.listDurableReplicas()) {
            SplitOrigin origin = child.findOrigin();
            if (origin != null && origin.parentArcId() == arcId && child.isAwaitingSplit()) {
                List<EntryOutcome> inherited = readLog(
                        child.getId().arcId(), child.getLog(), origin.position().index());
                logs.add(new LoggedOutcomes(arcId, LogPosition.NONE, inherited));
                outcomes.addAll(inherited);
            }
        }
        return outcomes.stream()
                .filter(outcome -> outcome.index() <= appliedIndex)
                .toList();
    }

    /**
     * Returns a last position that yields the boundaries which the topology has for {@code split}, or null if it has none yet. The
     * topology can learn of a split whose outcome is in no log. An arc keeps its start in later splits.
     */
    private @Nullable Position findStripeStart(long arcId, Split.StripeSplit split) {
        Placement parent = topology.findPlacement(arcId);
        if (parent == null || parent.arc().splitEpoch() < split.epoch()) {
            return null;
        }
        for (int offset = 0; offset < split.getReservedIdCount(); offset++) {
            Placement child = topology.findPlacement(split.firstArcId() + offset);
            if (child != null && child.arc().extent().stripe() != null) {
                return child.arc().extent().interval().start();
            }
        }
        return Position.MAX;
    }

    private List<List<LoggedMutation>> listWrites(long arcId, LogPosition position, @Nullable Command command) {
        ArcReplica replica = replicas.find(arcId);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        return LoggedMutation.listWrites(arcId, position, command, machine == null ? null : machine.getTransactions());
    }

    private void addIfAffected(List<LoggedMutation> write) {
        if (!affectedMutations.isEmpty()
                || !spilledMutations.isEmpty()
                || write.stream().map(LoggedMutation::mutation).anyMatch(this::readsLostDocument)) {
            affectedMutations.addAll(write);
        } else {
            addLostMutations(write);
        }
    }

    private void addLostMutations(List<LoggedMutation> write) {
        for (LoggedMutation logged : write) {
            if (trackIfLost(logged.mutation())) {
                affectedMutations.add(logged);
            }
        }
    }

    /** Returns whether {@code mutation} writes a lost interval or {@link #deletedSubtrees}, to which it adds its own subtree. */
    private boolean trackIfLost(Mutation mutation) {
        boolean isLost = !lostIntervals.intersect(mutation.getInterval()).isEmpty()
                || deletedSubtrees.findContaining(mutation.position()) != null;
        if (isLost && mutation.kind() == Mutation.Kind.DELETE_SUBTREE) {
            deletedSubtrees.add(mutation.getInterval());
        }
        return isLost;
    }

    private boolean readsLostDocument(Mutation mutation) {
        return WorkingSet.readsDocument(mutation) && lostIntervals.findContaining(mutation.position()) != null;
    }
}
