package io.arcstore.node.repair;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Split;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.snapshot.SnapshotReceiver;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.storage.api.StoreOperation;
import java.util.function.Consumer;

/** Dispatches the requests and the periodic work of scrubbing and repair. */
public final class RepairService {
    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final IntervalSource intervalSource;
    private final ChecksumSource checksumSource;
    private final DamageRepairer repairer;
    private final StateTransfer stateTransfer;
    private final Scrubber scrubber;
    private final SplitBarrier splitBarrier;
    private final SplitSnapshots splitSnapshots;

    public RepairService(NodeContext context, ReplicaRegistry replicas, SnapshotReceiver snapshotReceiver) {
        this.context = context;
        this.replicas = replicas;
        this.splitSnapshots = new SplitSnapshots(context);
        this.intervalSource = new IntervalSource(context, replicas, snapshotReceiver, splitSnapshots);
        this.checksumSource = new ChecksumSource(context, replicas);
        this.repairer = new DamageRepairer(context, replicas);
        this.stateTransfer = new StateTransfer(context, replicas, snapshotReceiver);
        this.scrubber = new Scrubber(context, replicas);
        this.splitBarrier = new SplitBarrier(context, replicas);
    }

    public void runMaintenance() {
        repairer.runMaintenance();
        stateTransfer.runMaintenance();
        scrubber.runMaintenance();
        checksumSource.releaseIdleCaptures();
        splitSnapshots.releaseExpiredSnapshots();
    }

    /** {@code machine} has just applied a {@code BeginComparison}. */
    public void onComparisonBegun(ArcStateMachine machine) {
        checksumSource.captureState(machine);
    }

    public void onSplitApplied(ArcStateMachine machine) {
        splitSnapshots.captureSplit(machine);
    }

    public void confirmSplit(ArcReplica leader, Split split, Consumer<Boolean> callback) {
        splitBarrier.confirmMajority(leader, split, callback);
    }

    public void onPeerRequest(RepairRequest request, Consumer<Response> responder) {
        switch (request) {
            case RepairRequest.ReadIntervals read -> intervalSource.onRequest(read, responder);
            case RepairRequest.ComputeChecksum compute -> checksumSource.onRequest(compute, responder);
            case RepairRequest.ConfirmSplit confirm -> splitBarrier.onRequest(confirm, responder);
            case RepairRequest.ReportDivergence report -> {
                markDivergence(report);
                responder.accept(new Response.Done());
            }
        }
    }

    public void onScrubRequest(ScrubRequest request, Consumer<Response> responder) {
        long bytesPerSecond = context.topology().get().getSettings().migrationBytesPerSecond();
        switch (request) {
            case ScrubRequest.VerifyFiles _ -> scrubber.verifyFiles(bytesPerSecond, responder);
            case ScrubRequest.CompareReplicas compare ->
                scrubber.compareReplicas(compare.arcId(), bytesPerSecond, responder);
            case ScrubRequest.RepairDamage repair ->
                repairer.requestPass(repair.acceptsLoss(), () -> responder.accept(new Response.Done()));
        }
    }

    private void markDivergence(RepairRequest.ReportDivergence report) {
        ArcReplica replica = replicas.find(report.arcId());
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (machine == null) {
            return;
        }
        Extent extent = machine.getArc().extent();
        Interval interval = report.interval();
        splitSnapshots.releaseAllSnapshots();
        if (interval == null) {
            machine.getDamage().markStateDiverged();
        } else if (extent.interval().overlaps(interval)) {
            context.store()
                    .add(
                            new StoreOperation.MarkDamaged(
                                    extent.getKeyPrefix(), interval.intersect(extent.interval())),
                            0);
        }
    }
}
