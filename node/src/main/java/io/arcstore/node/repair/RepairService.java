package io.arcstore.node.repair;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Placement;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.core.PageActivity;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.snapshot.SnapshotReceiver;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.storage.api.LogStore;
import io.arcstore.storage.api.SavedFiles;
import io.arcstore.storage.api.StoreOperation;
import java.util.function.Consumer;

/** Dispatches the requests and the periodic work of scrubbing and repair. */
public final class RepairService {
    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final IntervalSource intervalSource;
    private final ChecksumSource checksumSource;
    private final DamageRepairer repairer;
    private final DocumentSaver saver;
    private final Scrubber scrubber;
    private final SalvageProposer salvageProposer;
    private final DisconnectedWrites disconnectedWrites;
    private final ArcRecreator recreator;
    private final LoggedBatchParts batchParts;
    private final ForkedReplicas forkedReplicas;

    public RepairService(
            NodeContext context,
            ReplicaRegistry replicas,
            SnapshotReceiver snapshotReceiver,
            SavedFiles savedFiles,
            LogStore logStore,
            PageActivity pages) {
        this.context = context;
        this.replicas = replicas;
        this.intervalSource = new IntervalSource(context, replicas, snapshotReceiver);
        this.checksumSource = new ChecksumSource(context, replicas);
        this.saver = new DocumentSaver(context.store(), savedFiles, context.scheduler());
        OwnerCalls owners = new OwnerCalls(context, replicas);
        this.repairer = new DamageRepairer(
                context.scheduler(),
                replicas,
                new DamageDetector(context.store(), context.counters(), replicas),
                owners,
                snapshotReceiver,
                saver,
                new ArcSalvage(context, owners));
        this.salvageProposer = new SalvageProposer(context, replicas);
        this.recreator = new ArcRecreator(context, replicas);
        this.forkedReplicas = new ForkedReplicas(
                context.nodeId(),
                context.store(),
                context.calls(),
                replicas,
                new ReplicaDiscarder(
                        context.scheduler(), context.log(), context.topology(), context.counters(), replicas, saver),
                new OverwriteDelay(context.nodeId(), context.peers(), replicas, context::getNanos));
        this.scrubber = new Scrubber(context, replicas, pages);
        this.batchParts = new LoggedBatchParts(context, replicas, logStore, savedFiles);

        this.disconnectedWrites = new DisconnectedWrites(context, replicas, logStore, savedFiles);
    }

    public ForkedReplicas getForkedReplicas() {
        return forkedReplicas;
    }

    public void runMaintenance() {
        forkedReplicas.runMaintenance();
        repairer.runMaintenance();
        salvageProposer.runMaintenance();
        disconnectedWrites.runMaintenance();
        batchParts.runMaintenance();
        recreator.runMaintenance();
        scrubber.runMaintenance();
        checksumSource.releaseIdleCaptures();
    }

    /** {@code machine} has just applied a {@code BeginComparison}. */
    public void onComparisonBegun(ArcStateMachine machine) {
        checksumSource.captureState(machine);
    }

    /** Saves the readable writes that the recovery of a damaged log could not use. */
    public void saveDisconnectedWrites() {
        disconnectedWrites.saveWrites(/* isPermanent= */ false);
    }

    /** Makes those writes permanent before a log loss is accepted, and returns whether that has succeeded. */
    public boolean keepDisconnectedWrites() {
        batchParts.onOverride();
        return disconnectedWrites.saveWrites(/* isPermanent= */ true);
    }

    public void onPeerRequest(RepairRequest request, Consumer<Response> responder) {
        switch (request) {
            case RepairRequest.ReadIntervals read -> intervalSource.onRequest(read, responder);
            case RepairRequest.ComputeChecksum compute -> checksumSource.onRequest(compute, responder);
            case RepairRequest.ComputeRowChecksum compute -> checksumSource.onRequest(compute, responder);
            case RepairRequest.ReportRowDivergence report -> {
                RowComparison.markDivergence(context.store(), replicas.find(report.arcId()), report.owners());
                responder.accept(new Response.Done());
            }
            case RepairRequest.FindRetainedRange find -> {
                Response answer = recreator.answerRequest(find);
                // The arc may now start empty, even if this node has missed the override.
                responder.accept(answer instanceof Response.Done ? disconnectedWrites.keepPendingFiles() : answer);
            }

            case RepairRequest.FreezeReplica freeze -> freezeReplica(freeze.arcId(), responder);
            case RepairRequest.CatchUpReplica catchUp ->
                ReplicaCatchUp.onRequest(context, replicas.find(catchUp.arcId()), catchUp.outcomes(), responder);
            case RepairRequest.LogSalvage log -> salvageProposer.onRequest(log, responder);
            case RepairRequest.SaveIntervals save -> {
                // The writes after a gap in the log can be the last copy of these intervals.
                Response keepResponse = disconnectedWrites.saveAndKeepPendingFiles();
                if (keepResponse instanceof Response.Done) {
                    saver.saveIntervals(save, responder);
                } else {
                    responder.accept(keepResponse);
                }
            }
            case RepairRequest.ReconcileReplica reconcile -> responder.accept(forkedReplicas.answerRequest(reconcile));
            case RepairRequest.SaveBatchParts save -> batchParts.onRequest(save, responder);
            case RepairRequest.PrepareReplay prepare ->
                saver.saveMutations(prepare, () -> readUnappliedLog(prepare), responder);
            case RepairRequest.ReportDivergence report -> {
                markDivergence(report);
                responder.accept(new Response.Done());
            }
        }
    }

    public void onScrubRequest(ScrubRequest request, Consumer<Response> responder) {
        long bytesPerSecond = scrubber.getRequestedBytesPerSecond();
        switch (request) {
            case ScrubRequest.VerifyFiles _ -> scrubber.verifyFiles(bytesPerSecond, responder);
            case ScrubRequest.CompareReplicas compare ->
                scrubber.compareReplicas(compare.arcId(), bytesPerSecond, responder);
            case ScrubRequest.RepairDamage repair -> repairer.requestPass(repair.acceptsLoss(), responder);
            case ScrubRequest.ListSavedFiles _ -> batchParts.runAfterScans(() -> saver.listFiles(responder));
            case ScrubRequest.SaveRetainedRanges save -> saveRetainedRanges(save.arcId(), responder);
        }
    }

    private UnappliedLogReader readUnappliedLog(RepairRequest.PrepareReplay request) {
        UnappliedLogReader reader =
                new UnappliedLogReader(replicas, context.topology().get(), IntervalSet.copyOf(request.lostIntervals()));
        reader.readReplica(request.arcId());
        return reader;
    }

    private void saveRetainedRanges(long arcId, Consumer<Response> responder) {
        Placement placement = context.topology().get().findPlacement(arcId);
        if (placement == null) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.UNAVAILABLE, "the topology of node " + context.nodeId() + " has no arc " + arcId));
            return;
        }
        Extent extent = placement.arc().extent();
        saver.saveIntervals(
                new RepairRequest.SaveIntervals(
                        arcId,
                        context.scheduler().getWallClockMillis(),
                        extent.getKeyPrefix(),
                        replicas.getRetainedRanges().listIntervals(extent)),
                responder);
    }

    private void freezeReplica(long arcId, Consumer<Response> responder) {
        ArcReplica replica = replicas.find(arcId);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (replica != null && machine != null) {
            machine.storeFrozen(true);
            replica.restartApplier();
        }
        context.store().flush(() -> responder.accept(new Response.Done()));
    }

    private void markDivergence(RepairRequest.ReportDivergence report) {
        ArcReplica replica = replicas.find(report.arcId());
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (machine == null) {
            return;
        }
        Extent extent = machine.getArc().extent();
        Interval interval = report.interval();
        if (interval == null) {
            machine.getDamage().setFrozen(true);
        } else if (extent.interval().overlaps(interval)) {
            context.store()
                    .add(
                            new StoreOperation.MarkDamaged(
                                    extent.getKeyPrefix(), interval.intersect(extent.interval())),
                            0);
        }
    }
}
