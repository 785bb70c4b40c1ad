package io.arcstore.node.index;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterState;
import io.arcstore.model.Feature;
import io.arcstore.model.Index;
import io.arcstore.model.Interval;
import io.arcstore.node.change.ArcIndexes;
import io.arcstore.node.change.IndexState;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.core.PageActivity;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.node.evaluation.ChangeWatch;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Integrity;
import io.arcstore.node.write.DiskAdmission;
import io.arcstore.node.write.WriteServices;
import io.arcstore.protocol.IndexProgress;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.ErasureDeadline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes each leader log the indexes of the topology, and then the {@link IndexStep}s that build them and sweep their stale entries. All
 * progress is in the log, so any later leader continues. The arcs of a node take turns. See journal/local-indexes.md.
 */
public final class IndexMaintenance {
    /** 512 small documents, or about a millisecond of each replica's event loop, at the default size of a small reply. */
    private static final int SMALL_REPLY_BYTES_PER_WORK = 512;

    /** A node that serves no pages has this many steps in progress, of this many times the size. */
    private static final int IDLE_FACTOR = 4;

    /** Beside pages, this pause follows each full step. So a node indexes at most 25,000 documents per second. */
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A step whose entry takes longer to commit no longer delays those of other arcs. */
    private static final long TURN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The stale global entries that no write has cleaned up last at most this long, which is three hours by default. */
    public static final long ENTRY_CHECK_MILLIS = ErasureDeadline.DURATION.toMillis() / 16;

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final WriteServices writes;
    private final PageActivity pages;
    private final int maxWork;
    private final Queue<ArcReplica> waitingReplicas = new ArrayDeque<>();

    /** Those that wait for their turn, or have a step or a catalog in progress. */
    private final Set<Long> busyArcIds = new HashSet<>();

    private int turnCount;

    public IndexMaintenance(WriteServices writes, PageActivity pages) {
        this.context = writes.context();
        this.replicas = writes.replicas();
        this.writes = writes;
        this.pages = pages;
        this.maxWork = Math.max(1, context.options().memory().smallReplyBytes() / SMALL_REPLY_BYTES_PER_WORK);
    }

    public void runMaintenance() {
        ClusterState cluster = context.topology().get().getCluster();
        if (cluster.getIndexEpoch() == 0 || !context.topology().isEnabled(Feature.INDEXES)) {
            return;
        }
        List<Index> catalog = cluster.getIndexCatalog().indexes().stream()
                .filter(index -> index.getState() != Index.State.FAILED)
                .toList();
        boolean hasReadyGlobalIndex =
                catalog.stream().anyMatch(index -> index.isGlobal() && index.getState() == Index.State.READY);
        long nowMillis = context.scheduler().getWallClockMillis();
        for (ArcReplica replica : replicas.getAll()) {
            ArcLeader leader = busyArcIds.contains(replica.getArcId()) ? null : findLeader(replica);
            if (leader == null) {
                continue;
            }
            IndexState state = leader.getMachine().getIndexes().getState();
            if (state.epoch() < cluster.getIndexEpoch() && (state.epoch() > 0 || !catalog.isEmpty())) {
                proposeCommand(
                        replica,
                        ArcReplica.BARRIER_KEY,
                        new Command.ConfigureIndexes(cluster.getIndexEpoch(), catalog),
                        0,
                        () -> {});
            } else if (hasReadyGlobalIndex
                    && state.epoch() > 0
                    && !state.sweep().isRunning()
                    && Math.abs(nowMillis - state.entryCheckMillis()) >= ENTRY_CHECK_MILLIS
                    && !leader.getMachine().getArc().fence().isClosed()) {
                proposeCommand(
                        replica,
                        ArcReplica.NO_ROOT_KEY,
                        new Command.AdvanceIndexes(new IndexState.Step.EntryCheckDue(nowMillis), List.of()),
                        0,
                        () -> {});
            } else {
                continueArc(replica);
            }
        }
    }

    public IndexProgress collectProgress() {
        List<IndexProgress.ArcProgress> arcs = new ArrayList<>();
        List<IndexProgress.Failure> failures = new ArrayList<>();
        for (ArcReplica replica : replicas.getAll()) {
            ArcStateMachine machine = replica.findMachine();
            if (machine == null || !replica.getRaft().isLeader()) {
                continue;
            }
            IndexState state = machine.getIndexes().getState();
            state.indexes().stream()
                    .filter(index -> index.failure() != null)
                    .forEach(index -> failures.add(
                            new IndexProgress.Failure(index.id(), Objects.requireNonNull(index.failure()))));
            arcs.add(new IndexProgress.ArcProgress(
                    replica.getArcId(),
                    machine.getArc().splitEpoch(),
                    state.epoch(),
                    machine.getLineage().lossStamp(),
                    state.listIds(IndexState.ArcIndex::isComplete),
                    state.listIds(IndexState.ArcIndex::hasLostEntries)));
        }
        return new IndexProgress(arcs, failures);
    }

    /** Returns the leader of {@code replica} if it can log an entry now. */
    private @Nullable ArcLeader findLeader(ArcReplica replica) {
        ArcLeader leader = replica.getArcId() != Arc.CONTROLLER_ID
                        && replica.findMachine() != null
                        && replica.getRaft().isEstablishedLeader()
                ? writes.leaders().findLeader(replica)
                : null;
        return leader != null && leader.isReady(ArcReplica.BARRIER_KEY) ? leader : null;
    }

    /** Queues the arc if it has work. A new catalog comes first, and {@link #runMaintenance} logs it. */
    private void continueArc(ArcReplica replica) {
        ArcStateMachine machine = replica.findMachine();
        IndexState state =
                machine == null ? IndexState.INITIAL : machine.getIndexes().getState();
        if ((state.isBuilding() || state.sweep().isRunning())
                && state.epoch() >= context.topology().get().getCluster().getIndexEpoch()) {
            busyArcIds.add(replica.getArcId());
            waitingReplicas.add(replica);
            startTurns();
        } else {
            busyArcIds.remove(replica.getArcId());
        }
    }

    private void startTurns() {
        while (turnCount < (pages.isActive() ? 1 : IDLE_FACTOR) && !waitingReplicas.isEmpty()) {
            ArcReplica replica = waitingReplicas.remove();
            ArcLeader leader = findLeader(replica);
            IndexStep step = leader == null ? null : findStep(leader);
            if (leader == null || step == null) {
                busyArcIds.remove(replica.getArcId());
            } else {
                runStep(leader, step);
            }
        }
    }

    /** Returns null if the arc must wait. A drain waits for arcs without new entries, and a full disk still gets the deletes of a sweep. */
    private @Nullable IndexStep findStep(ArcLeader leader) {
        ArcStateMachine machine = leader.getMachine();
        ArcIndexes indexes = machine.getIndexes();
        Arc arc = machine.getArc();
        if (arc.fence().isClosed()
                || leader.getReplica().getIntegrity() != Integrity.INTACT
                || leader.getReplica().isOverloaded()
                || context.store().isOverCapacity(0.5)
                || hasEarlierIntent(machine)) {
            return null;
        }
        if (indexes.getState().isBuilding() && !DiskAdmission.isAnyDiskFull(context, arc)) {
            return new BuildStep(
                    arc.extent(),
                    indexes,
                    position -> leader.getLocks().listIntents().stream()
                            .anyMatch(intent -> intent.changesInterval(Interval.ofDocument(position))));
        }
        return indexes.getState().sweep().isRunning() ? new SweepStep(arc.extent(), indexes) : null;
    }

    private static boolean hasEarlierIntent(ArcStateMachine machine) {
        long settingsTimeMicros = machine.getIndexes().getState().settingsTimeMicros();
        return machine.getTransactionRows().listIntents().stream()
                .anyMatch(intent -> intent.timeMicros() <= settingsTimeMicros);
    }

    private void runStep(ArcLeader leader, IndexStep step) {
        ArcReplica replica = leader.getReplica();
        boolean isPaced = pages.isActive();
        int stepWork = isPaced ? maxWork : IDLE_FACTOR * maxWork;
        Runnable endTurn = startTurn();
        ChangeWatch changes = leader.startWatch();
        context.store().readSnapshot(DamagedDataException.catchIn(view -> step.readStore(view, stepWork)), work -> {
            long pauseNanos = isPaced ? PAUSE_NANOS * work.orElse(0) / maxWork : 0;
            context.scheduler().schedule(TURN_TIMEOUT_NANOS + pauseNanos, endTurn);
            step.callArcs(writes.entries(), () -> {
                Command.AdvanceIndexes command =
                        leader.endWatch(changes) && work.isPresent() ? step.createCommand(changes) : null;
                if (command == null) {
                    busyArcIds.remove(replica.getArcId());
                    endTurn.run();
                    return;
                }
                context.counters()
                        .add(
                                step instanceof BuildStep ? Counter.INDEX_ENTRIES_BUILT : Counter.INDEX_ENTRIES_SWEPT,
                                command.rows().size());
                proposeCommand(replica, ArcReplica.NO_ROOT_KEY, command, pauseNanos, endTurn);
            });
        });
    }

    /** The arc continues {@code pauseNanos} after the outcome, and then {@code onContinued} runs. */
    private void proposeCommand(ArcReplica replica, long key, Command command, long pauseNanos, Runnable onContinued) {
        busyArcIds.add(replica.getArcId());
        replica.propose(
                key,
                command,
                _ -> context.scheduler().schedule(pauseNanos, () -> {
                    continueArc(replica);
                    onContinued.run();
                }));
    }

    /** Returns the action that ends the turn, which is idempotent. */
    private Runnable startTurn() {
        turnCount++;
        boolean[] hasEnded = {false};
        return () -> {
            if (!hasEnded[0]) {
                hasEnded[0] = true;
                turnCount--;
                startTurns();
            }
        };
    }
}
