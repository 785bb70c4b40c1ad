package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.read.BoundedScan;
import io.arcstore.node.read.ReadBarrier;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.PartitionRequest.ReadPartition;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.PrimarySnapshot;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.wire.ReplyBytes;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves one {@link PrimarySnapshot.Query} of a client, after a read barrier. {@link SnapshotScan} has the safety argument. */
final class SnapshotRead extends ReadBarrier implements BoundedScan.Caller {

    private final Services services;
    private final ReadPartition read;
    private final PrimarySnapshot.Query query;
    private final Request.@Nullable TentativeRead tentativeRead;
    private final ReplyChannel channel;
    private final Consumer<Response> responder;

    /** The objects that all such reads of a node share. */
    record Services(
            NodeContext context, ErrorResponses errorResponses, ArcScanner scanner, ChangeHistories histories) {}

    SnapshotRead(
            Services services,
            ArcReplica replica,
            ReadPartition read,
            PrimarySnapshot.Query query,
            Request.@Nullable TentativeRead tentativeRead,
            ReplyChannel channel,
            Consumer<Response> responder) {
        super(replica, read.root().getRootHash(), services.context().getNanos() + ReadConfirmer.TIMEOUT_NANOS);
        this.services = services;
        this.read = read;
        this.query = query;
        this.tentativeRead = tentativeRead;
        this.channel = channel;
        this.responder = responder;
    }

    @Override
    protected Request.@Nullable TentativeRead findTentativeRead() {
        return tentativeRead;
    }

    @Override
    protected void onPassed(ArcStateMachine machine) {
        if (!admitMachine(machine)) {
            return;
        }
        boolean takesSnapshot = query.snapshot() == null;
        PrimarySnapshot snapshot = query.snapshot() == null ? takeSnapshot(machine) : query.snapshot();
        long startNumber = machine.getValidationNumber();
        Arc primary = takesSnapshot ? machine.getArc() : findPrimary(snapshot);
        SnapshotScan scan = primary == null || !machine.usesChangeSets()
                ? null
                : new SnapshotScan(
                        services.histories(),
                        machine,
                        primary,
                        snapshot,
                        takesSnapshot ? startNumber : query.knownNumber());
        List<Scan> widened = scan == null ? null : scan.widenScans(read.scans());
        if (scan == null || widened == null) {
            sendResults(machine, startNumber, null, null);
            return;
        }
        Consumer<List<ScanResult>> onStored = stored -> {
            if (admitMachine(machine)) {
                sendResults(
                        machine,
                        startNumber,
                        scan.deriveResults(read.scans(), widened, stored),
                        takesSnapshot ? snapshot : null);
            }
        };
        if (widened.stream().allMatch(part -> part.interval().isEmpty())) {
            onStored.accept(Collections.nCopies(widened.size(), new ScanResult(List.of(), false)));
        } else {
            ScanLimit limit = new ScanLimit(read.stopBytes(), read.maxBytes());
            services.scanner().scan(machine, read.root(), widened, limit, this, onStored);
        }
    }

    @Override
    protected void onFailed(ErrorCode code, String reason) {
        responder.accept(services.errorResponses()
                .createWithReason(read.arcId(), read.root(), code, reason)
                .withNodes(getNodes()));
    }

    @Override
    public ReplyChannel getChannel() {
        return channel;
    }

    @Override
    public void onRefused(ErrorCode code, String reason) {
        onFailed(code, reason);
    }

    @Override
    public void onUnreadable() {
        responder.accept(services.errorResponses().createDamaged(read.arcId()));
    }

    private boolean admitMachine(ArcStateMachine machine) {
        if (!machine.equals(getReplica().findMachine())) {
            onFailed(ErrorCode.NOT_OWNER, "has replaced its replica of");
        } else if (!machine.getArc().extent().equals(read.extent())) {
            onFailed(ErrorCode.STALE_EPOCH, "has split");
        } else {
            return true;
        }
        return false;
    }

    private PrimarySnapshot takeSnapshot(ArcStateMachine machine) {
        return new PrimarySnapshot(
                read.arcId(),
                machine.getArc().splitEpoch(),
                machine.getLastTimeMicros(),
                machine.getTransactionRows().getSecondaries().listVisibleIntents(getRootHash()));
    }

    /** Returns null unless the topology of this node has the extent that the arc had in {@code snapshot}. */
    private @Nullable Arc findPrimary(PrimarySnapshot snapshot) {
        Placement placement = services.context().topology().get().findPlacement(snapshot.arcId());
        return placement != null && placement.arc().splitEpoch() == snapshot.splitEpoch() ? placement.arc() : null;
    }

    /** {@code results} is null after a conflict. The primary must report the number that it had in {@code takenSnapshot}. */
    private void sendResults(
            ArcStateMachine machine,
            long startNumber,
            @Nullable List<ScanResult> results,
            @Nullable PrimarySnapshot takenSnapshot) {
        if (results != null && ReplyBytes.sumResults(results) > read.maxBytes()) {
            onTooLarge(ReplyBytes.sumResults(results));
            return;
        }
        NodeContext context = services.context();
        context.counters().increment(results == null ? Counter.SNAPSHOT_READ_CONFLICTS : Counter.SNAPSHOT_READS);
        getReplica().countRead();
        PartitionStep.State state = new PartitionStep.State(
                results == null ? machine.getValidationNumber() : startNumber,
                getReplica().getRaft().getLeaderId(),
                null,
                new PrimarySnapshot.Answer(results == null, results == null ? null : takenSnapshot));
        Response response = createResponse(
                new Response.ReadResult(
                        context.topology().get().getEpoch(),
                        machine.getAppliedIndex(),
                        getNodes(),
                        results == null ? List.of() : results,
                        state),
                context.peers().isSlow(context.nodeId()));
        runWhenLogged(machine, context.getNanos(), () -> responder.accept(response));
    }
}
