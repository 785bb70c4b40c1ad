package io.arcstore.node.capture;

import io.arcstore.model.Arc;
import io.arcstore.model.CaptureSettings;
import io.arcstore.model.ChangeConsumers;
import io.arcstore.model.ClusterState;
import io.arcstore.model.Feature;
import io.arcstore.model.Feed;
import io.arcstore.node.change.CaptureState;
import io.arcstore.node.core.TopologyCache;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.replica.RowSweeper;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.protocol.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes each leader log the settings of the topology, and the expiry of its old change rows. An arc without rows logs nothing.
 *
 * <p>Change rows must not keep writes out, so they expire early while an owner of their arc has a full disk.
 */
public final class CaptureMaintenance {

    /** A full disk expires the older half of the rows at this interval, and first after it, so that a short episode costs little. */
    private static final long FULL_DISK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** What a full disk spares, so that a current consumer loses nothing. */
    private static final long MIN_RETAINED_SECONDS = 30;

    private final Scheduler scheduler;
    private final SteadyClock clock;
    private final TopologyCache topology;
    private final ReplicaRegistry replicas;
    private final Predicate<Arc> hasFullOwner;
    private final RowSweeper sweeper;
    private final Set<Long> proposingArcIds = new HashSet<>();

    /** For each led arc with a full owner, when its next early expiry is due. */
    private Map<Long, Long> earlyExpiryNanos = Map.of();

    public CaptureMaintenance(
            Scheduler scheduler,
            SteadyClock clock,
            TopologyCache topology,
            ReplicaRegistry replicas,
            BufferedStore store,
            Predicate<Arc> hasFullOwner) {
        this.scheduler = scheduler;
        this.clock = clock;
        this.topology = topology;
        this.replicas = replicas;
        this.hasFullOwner = hasFullOwner;
        this.sweeper = new RowSweeper(new ChangeSweepPolicy(), store, scheduler, replicas::getAll);
    }

    public void runMaintenance() {
        // Also without a feed, so that the clock has followed an old jump when one is created.
        long nowSecond = clock.getSecond();
        ClusterState cluster = topology.get().getCluster();
        if (cluster.getCaptureEpoch() == 0 || !topology.isEnabled(Feature.FEEDS)) {
            return;
        }
        Map<Long, Long> previousExpiryNanos = earlyExpiryNanos;
        earlyExpiryNanos = new HashMap<>();
        for (ArcReplica replica : replicas.getAll()) {
            ArcStateMachine machine = replica.findMachine();
            if (machine == null
                    || !machine.usesChangeSets()
                    || !replica.getRaft().isEstablishedLeader()) {
                continue;
            }
            boolean expiresEarly = trackFullDisks(machine.getArc(), previousExpiryNanos.get(replica.getArcId()));
            if (replica.getRaft().canPropose() && !proposingArcIds.contains(replica.getArcId())) {
                proposeIfDue(replica, machine.getCapture(), cluster, nowSecond, expiresEarly);
            }
        }
        sweeper.startDuePass();
    }

    /** Returns whether an early expiry is due. */
    private boolean trackFullDisks(Arc arc, @Nullable Long dueNanos) {
        if (!hasFullOwner.test(arc)) {
            return false;
        }
        long nowNanos = scheduler.getNanos();
        boolean isDue = dueNanos != null && nowNanos - dueNanos >= 0;
        earlyExpiryNanos.put(arc.id(), dueNanos == null || isDue ? nowNanos + FULL_DISK_INTERVAL_NANOS : dueNanos);
        return isDue;
    }

    private void proposeIfDue(
            ArcReplica replica, CaptureState capture, ClusterState cluster, long nowSecond, boolean expiresEarly) {
        ChangeConsumers consumers = cluster.getChangeConsumers();
        CaptureSettings settings = capture.settings();
        if (settings.epoch() < cluster.getCaptureEpoch() && (settings.isRecording() || !consumers.isEmpty())) {
            proposeCommand(
                    replica,
                    consumers.createSettings(
                            cluster.getCaptureEpoch(), cluster.settings().rootDepths()),
                    consumers,
                    0);
        } else if (settings.epoch() == cluster.getCaptureEpoch() && capture.hasChanges()) {
            long ageSeconds = nowSecond - capture.oldestSecond();
            long retainedSeconds = expiresEarly
                    ? Math.min(settings.retentionSeconds(), Math.max(MIN_RETAINED_SECONDS, ageSeconds / 2))
                    : settings.retentionSeconds();
            if (ageSeconds >= retainedSeconds + (expiresEarly ? 1 : Feed.getGraceSeconds(retainedSeconds))) {
                // A consumer that has read the newest change keeps its cursor.
                proposeCommand(
                        replica,
                        settings,
                        consumers,
                        Math.min(nowSecond - retainedSeconds, capture.newestSecond() + 1));
            }
        }
    }

    private void proposeCommand(
            ArcReplica replica, CaptureSettings settings, ChangeConsumers consumers, long expiredSecond) {
        long timeMicros = TimeUnit.MILLISECONDS.toMicros(scheduler.getWallClockMillis());
        proposingArcIds.add(replica.getArcId());
        replica.propose(
                ArcReplica.BARRIER_KEY,
                new Command.ConfigureCapture(settings, consumers.getConfirmedEpoch(), expiredSecond, timeMicros),
                _ -> proposingArcIds.remove(replica.getArcId()));
    }
}
