package io.arcstore.node.repair;

import io.arcstore.model.Interval;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.snapshot.SnapshotReceiver;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Integrity;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairResponse.IntervalContents;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Works in passes while there is damage. A pass finds the damaged replicas, and has each pull a snapshot from an intact owner. */
final class DamageRepairer {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Scheduler scheduler;
    private final ReplicaRegistry replicas;
    private final DamageDetector detector;
    private final OwnerCalls owners;
    private final SnapshotReceiver snapshotReceiver;
    private final DocumentSaver saver;
    private final ArcSalvage salvage;
    private final Queue<Pass> queuedPasses = new ArrayDeque<>();
    private long nextPassNanos;

    private static final class Pass {
        final boolean acceptsLoss;
        final Consumer<Response> responder;
        Response response = new Response.Done();
        int pendingCount;

        Pass(boolean acceptsLoss, Consumer<Response> responder) {
            this.acceptsLoss = acceptsLoss;
            this.responder = responder;
        }
    }

    DamageRepairer(
            Scheduler scheduler,
            ReplicaRegistry replicas,
            DamageDetector detector,
            OwnerCalls owners,
            SnapshotReceiver snapshotReceiver,
            DocumentSaver saver,
            ArcSalvage salvage) {
        this.scheduler = scheduler;
        this.replicas = replicas;
        this.detector = detector;
        this.owners = owners;
        this.snapshotReceiver = snapshotReceiver;
        this.saver = saver;
        this.salvage = salvage;
        this.nextPassNanos = scheduler.getNanos();
    }

    void runMaintenance() {
        if (queuedPasses.isEmpty() && scheduler.getNanos() - nextPassNanos >= 0 && detector.hasDamage()) {
            requestPass(/* acceptsLoss= */ false, _ -> nextPassNanos = scheduler.getNanos() + RETRY_NANOS);
        }
    }

    void requestPass(boolean acceptsLoss, Consumer<Response> responder) {
        queuedPasses.add(new Pass(acceptsLoss, responder));
        if (queuedPasses.size() == 1) {
            startPass();
        }
    }

    private void startPass() {
        Pass pass = queuedPasses.element();
        detector.updateMarks(() -> {
            List<ArcReplica> damaged = replicas.getAll().stream()
                    .filter(replica -> replica.getIntegrity() != Integrity.INTACT)
                    .toList();
            pass.pendingCount = damaged.size() + 1;
            Runnable countDown = () -> {
                if (--pass.pendingCount == 0) {
                    salvageNextReplica(pass, damaged.iterator());
                }
            };
            damaged.forEach(replica -> repairReplica(replica, countDown));
            countDown.run();
        });
    }

    private void repairReplica(ArcReplica replica, Runnable onComplete) {
        ArcStateMachine machine = Objects.requireNonNull(replica.findMachine());
        List<Interval> unsaved = machine.getDamage().getUnsavedIntervals();
        if (unsaved.isEmpty()) {
            requestRebuild(replica, machine, onComplete);
            return;
        }
        saver.saveIntervals(
                new RepairRequest.SaveIntervals(
                        replica.getArcId(),
                        scheduler.getWallClockMillis(),
                        machine.getKeyspace().keyPrefix(),
                        unsaved),
                response -> {
                    if (response instanceof Response.Done) {
                        machine.getDamage().setUnsavedIntervals(List.of());
                    }
                    onComplete.run();
                });
    }

    private void requestRebuild(ArcReplica replica, ArcStateMachine machine, Runnable onComplete) {
        owners.findIntactOwner(replica, machine.getState(), responses -> {
            String sourceId = responses.keySet().stream()
                    .filter(nodeId -> OwnerCalls.isIntact(responses.get(nodeId)))
                    .findFirst()
                    .orElse(null);
            machine.getDamage()
                    .setUnrepairable(sourceId == null
                            && machine.getDamage().isConfirmed()
                            && responses.values().stream().allMatch(IntervalContents.class::isInstance));
            for (Response response : responses.values()) {
                // A snapshot would skip that split, and leave the logs of the child arcs without a state.
                if (response instanceof IntervalContents contents
                        && contents.outcomes() != null
                        && contents.outcomes().splitEpoch() > machine.getArc().splitEpoch()
                        && machine.equals(replica.findMachine())
                        && !machine.getDamage().isFrozen()) {
                    ReplicaCatchUp.beginCatchUp(replica, contents.outcomes());
                }
            }
            if (sourceId != null
                    && replica.getIntegrity() != Integrity.INTACT
                    && !machine.isCatchingUp()
                    && machine.getDamage().getUnsavedIntervals().isEmpty()) {
                snapshotReceiver.requestSnapshot(replica, sourceId);
            }
            onComplete.run();
        });
    }

    private void salvageNextReplica(Pass pass, Iterator<ArcReplica> remaining) {
        while (pass.acceptsLoss && remaining.hasNext()) {
            ArcReplica replica = remaining.next();
            if (replica.getIntegrity() == Integrity.UNREPAIRABLE) {
                salvage.salvageReplica(replica, scheduler.getWallClockMillis(), response -> {
                    if (response instanceof Response.ErrorResponse) {
                        pass.response = response;
                    }
                    scheduler.defer(() -> salvageNextReplica(pass, remaining));
                });
                return;
            }
        }
        queuedPasses.remove();
        if (!queuedPasses.isEmpty()) {
            startPass();
        }
        pass.responder.accept(pass.response);
    }
}
