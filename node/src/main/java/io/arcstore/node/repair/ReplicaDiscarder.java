package io.arcstore.node.repair;

import io.arcstore.model.Arc;
import io.arcstore.model.IntervalSet;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.core.TopologyCache;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.wal.SharedLog;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the documents and the unapplied writes of a replica, and then deletes it, so that the other owners rebuild it like one on an
 * empty disk. The replica gets no messages meanwhile. A crash forgets the task, and the {@link ForkedReplicas} start it again.
 */
final class ReplicaDiscarder {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaDiscarder.class);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Scheduler scheduler;
    private final SharedLog log;
    private final TopologyCache topology;
    private final Counters counters;
    private final ReplicaRegistry replicas;
    private final DocumentSaver saver;
    private final Set<Long> arcIds = new HashSet<>();

    ReplicaDiscarder(
            Scheduler scheduler,
            SharedLog log,
            TopologyCache topology,
            Counters counters,
            ReplicaRegistry replicas,
            DocumentSaver saver) {
        this.scheduler = scheduler;
        this.log = log;
        this.topology = topology;
        this.counters = counters;
        this.replicas = replicas;
        this.saver = saver;
    }

    /** Returns true until the deletion is durable. */
    boolean isDiscarding(long arcId) {
        return !arcIds.isEmpty() && arcIds.contains(arcId);
    }

    /** @param ownerId the node whose replica continues */
    void discardReplica(ArcReplica replica, String ownerId) {
        if (arcIds.add(replica.getArcId())) {
            counters.increment(Counter.DAMAGE_DETECTIONS);
            LOGGER.error(
                    "A restored machine may have forked arc {}, which continues from node {}. Acknowledged writes can be"
                            + " missing there, so this replica is saved in the files saved/*-arc{}-*-fork.jsonl."
                            + " See 'Saved files' in docs/operating/damage.md.",
                    replica.getArcId(),
                    ownerId,
                    replica.getArcId());
            saveAndDelete(replica);
        }
    }

    private void saveAndDelete(ArcReplica replica) {
        ArcStateMachine machine = replica.findMachine();
        // Every node also keeps the topology outside the arc of the controller.
        if (machine == null || replica.getArcId() == Arc.CONTROLLER_ID) {
            deleteReplica(replica);
        } else if (log.getDiskSpace().isCritical()) {
            scheduleRetry(replica, "the disk is full");
        } else {
            Arc arc = machine.getArc();
            UnappliedLogReader reader = new UnappliedLogReader(
                    replicas,
                    topology.get(),
                    IntervalSet.copyOf(List.of(arc.extent().interval())));
            reader.readReplica(arc.id());
            saver.saveReplica(arc, scheduler.getWallClockMillis(), reader, response -> {
                if (response instanceof Response.ErrorResponse error) {
                    scheduleRetry(replica, error.message());
                } else {
                    deleteReplica(replica);
                }
            });
        }
    }

    private void scheduleRetry(ArcReplica replica, String cause) {
        LOGGER.error("Arc {} stays unavailable until this node can save its replica: {}", replica.getArcId(), cause);
        scheduler.schedule(RETRY_NANOS, () -> saveAndDelete(replica));
    }

    private void deleteReplica(ArcReplica replica) {
        if (!replica.isClosed()) {
            replicas.deleteReplica(replica);
        }
        if (replicas.listDurableReplicas().contains(replica.getDurable())) {
            scheduler.schedule(POLL_NANOS, () -> deleteReplica(replica));
        } else {
            log.runWhenDurable(() -> arcIds.remove(replica.getArcId()));
        }
    }
}
