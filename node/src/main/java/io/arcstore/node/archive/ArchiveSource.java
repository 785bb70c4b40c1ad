package io.arcstore.node.archive;

import io.arcstore.controller.ControllerHost;
import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeFilter;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.node.capture.ChangeReader;
import io.arcstore.node.capture.ChangeSource;
import io.arcstore.node.capture.ReaderServices;
import io.arcstore.node.core.BulkPacer;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.core.PageActivity;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.port.RequestHandler;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Integrity;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the host of a node needs to write an archive. Only the event loop calls it. */
public final class ArchiveSource {
    /** The rate at which a node reads a base while it serves pages. It takes about a fifth of a core; see journal/archive.md. */
    private static final long PACED_BYTES_PER_SECOND = 16 << 20;

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final ReaderServices readerServices;
    private final ControllerHost controller;
    private final BulkPacer pacer;
    private RequestHandler handler = (_, _, responder) -> responder.accept(
            Response.ErrorResponse.of(ErrorCode.INVALID_REQUEST, "only the process of a node answers this request"));

    public ArchiveSource(
            NodeContext context,
            ReplicaRegistry replicas,
            ReaderServices readerServices,
            ControllerHost controller,
            PageActivity pages) {
        this.context = context;
        this.replicas = replicas;
        this.readerServices = readerServices;
        this.controller = controller;
        this.pacer = new BulkPacer(context.scheduler(), pages, PACED_BYTES_PER_SECOND);
    }

    /** {@code newHandler} gets every {@link ArchiveRequest}. */
    public void setHandler(RequestHandler newHandler) {
        handler = newHandler;
    }

    public void onRequest(ArchiveRequest request, ReplyChannel channel, Consumer<Response> responder) {
        handler.handleRequest(request, channel, responder);
    }

    /** See {@link ChangeReader#ChangeReader}. */
    public ChangeReader createReader(ChangeFilter filter, long minCaptureEpoch) {
        return new ChangeReader(readerServices, filter, minCaptureEpoch);
    }

    /** Returns disjoint arcs that cover {@code interval}, or null while some are unknown. */
    public @Nullable List<Arc> findCoveringArcs(Interval interval) {
        return readerServices.router().findCoveringArcs(interval, List.of());
    }

    /** Returns the pacer of bases, which the reads of restores share. */
    public BulkPacer getPacer() {
        return pacer;
    }

    public String getNodeId() {
        return context.nodeId();
    }

    /** Returns whether this node leads the controller, as far as it knows. That node coordinates the archive. */
    public boolean isCoordinator() {
        return controller.getControllerTerm() != 0;
    }

    public void callNode(String nodeId, Request request, long timeoutNanos, Consumer<Response> callback) {
        controller.call(nodeId, request, timeoutNanos, callback);
    }

    public void callController(ControllerRequest request, long timeoutNanos, Consumer<Response> callback) {
        controller.callController(request, timeoutNanos, callback);
    }

    /**
     * Opens the applied state of a replica. It need not be that of the leader: any committed state serves a base, if it has every change
     * before the first second of that base.
     *
     * @throws ArcstoreException with UNAVAILABLE if the node has no such state
     */
    public BaseScan openBaseScan(ArchiveRequest.WriteBaseFile request) {
        ArcReplica replica = request.arcId() == Arc.CONTROLLER_ID ? null : replicas.find(request.arcId());
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (replica == null || machine == null) {
            throw createRefusal(request, "is absent");
        }
        Extent extent = machine.getArc().extent();
        if (!extent.interval().encloses(request.extent().interval())
                || extent.getKeyPrefix() != request.extent().getKeyPrefix()) {
            throw createRefusal(request, "has another extent");
        }
        if (replica.getIntegrity() != Integrity.INTACT || replica.isInSalvage()) {
            throw createRefusal(request, "awaits its repair");
        }
        if (ChangeSource.getResolvedSecond(machine) < request.firstSecond()) {
            throw createRefusal(request, "has not resolved the start of the base");
        }
        return new BaseScan(context.store().openSnapshot(), pacer, request.extent(), machine.getLastTimeMicros());
    }

    private ArcstoreException createRefusal(ArchiveRequest.WriteBaseFile request, String reason) {
        return new ArcstoreException(
                ErrorCode.UNAVAILABLE,
                "the replica of arc " + request.arcId() + " on node " + context.nodeId() + " " + reason);
    }
}
