package io.arcstore.node.topology;

import io.arcstore.controller.Controller;
import io.arcstore.controller.ControllerHost;
import io.arcstore.controller.MemberTree;
import io.arcstore.controller.ReportRelay;
import io.arcstore.controller.StatusRelay;
import io.arcstore.controller.StatusReporter;
import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.read.ReadBarrier;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import io.arcstore.raft.Entry;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs the controller, the status reporter and the relays on a node, and routes the requests for the controller. */
public final class ControllerGateway implements ControllerHost {
    /** A follower usually learns of the commit of an epoch within this time of its push. */
    private static final long COMMIT_NOTICE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final TopologyService topologyService;
    private final ReadConfirmer confirmer;
    private final Supplier<Response.NodeStatus> statusSupplier;
    private final ErrorResponses errorResponses;
    private final ControllerStore store;
    private final DeferredTask epochPreservation;
    private final ReportRelay reportRelay;
    private final StatusRelay statusRelay;
    private final Controller controller;
    private final StatusReporter reporter;

    public ControllerGateway(
            NodeContext context,
            ReplicaRegistry replicas,
            TopologyService topologyService,
            ReadConfirmer confirmer,
            Supplier<Response.NodeStatus> statusSupplier) {
        this.context = context;
        this.replicas = replicas;
        this.topologyService = topologyService;
        this.confirmer = confirmer;
        this.statusSupplier = statusSupplier;
        this.errorResponses = new ErrorResponses(context, replicas);
        this.store = new ControllerStore(context, replicas, topologyService);
        this.epochPreservation =
                new DeferredTask(context.scheduler(), COMMIT_NOTICE_NANOS, store::preserveCommittedEpochs);
        this.reportRelay = new ReportRelay(this);
        this.statusRelay = new StatusRelay(this);
        this.controller = new Controller(this, statusRelay);
        this.reporter = new StatusReporter(this, reportRelay);
    }

    public ReportRelay getReportRelay() {
        return reportRelay;
    }

    public StatusRelay getStatusRelay() {
        return statusRelay;
    }

    /** Starts once the node has a topology. */
    public void start() {
        context.topology().addListener(_ -> statusRelay.onTopologyChanged());
        context.topology().addListener(_ -> {
            if (replicas.find(Arc.CONTROLLER_ID) != null) {
                epochPreservation.request();
            }
        });
        reporter.start();
    }

    public void runMaintenance() {
        store.preserveCommittedEpochs();
        store.loadIfLeading();
        controller.startIfLeading();
    }

    public void onArcChanged(long arcId) {
        if (arcId == Arc.CONTROLLER_ID) {
            context.scheduler().defer(store::loadIfLeading);
        }
        reporter.onArcChanged();
    }

    public void onRequest(ControllerRequest request, Consumer<Response> responder) {
        ArcReplica replica = replicas.find(Arc.CONTROLLER_ID);
        long term = getControllerTerm();
        if (term == 0
                && (request instanceof ControllerRequest.SubmitReports
                        || request instanceof ControllerRequest.ConfirmTopology)) {
            errorResponses.relayOrRefuse(Arc.CONTROLLER_ID, null, request, responder);
        } else if (replica == null || term == 0) {
            responder.accept(createNotLeader());
        } else if (request instanceof ControllerRequest.ConfirmTopology confirm) {
            confirmer.confirm(
                    new ReadBarrier(replica, Entry.ALL_KEYS, context.getNanos() + ReadConfirmer.TIMEOUT_NANOS) {
                        @Override
                        protected void onPassed(ArcStateMachine machine) {
                            // Only a leader adopts each epoch as it applies it.
                            responder.accept(
                                    getControllerTerm() == term
                                            ? new Response.TopologyResult(
                                                    getTopology().getDeltaSince(confirm.baseEpoch()))
                                            : createNotLeader());
                        }

                        @Override
                        protected void onFailed(ErrorCode code, String reason) {
                            responder.accept(createNotLeader());
                        }
                    });
        } else {
            controller.onRequest(request, responder);
        }
    }

    @Override
    public String getNodeId() {
        return context.nodeId();
    }

    @Override
    public Scheduler getScheduler() {
        return context.scheduler();
    }

    @Override
    public RandomGenerator getRandom() {
        return context.random();
    }

    @Override
    public Topology getTopology() {
        return context.topology().get();
    }

    @Override
    public MemberTree getTree() {
        return topologyService.getTree();
    }

    public int countZoneOutages() {
        return controller.countZoneOutages();
    }

    @Override
    public Response.NodeStatus getNodeStatus() {
        return statusSupplier.get();
    }

    @Override
    public long getControllerTerm() {
        return store.getControllerTerm();
    }

    @Override
    public void commit(TopologyDelta delta, Consumer<Boolean> onComplete) {
        store.commit(delta, onComplete);
    }

    @Override
    public void sendMessage(String nodeId, PeerMessage message) {
        context.outbox().sendLarge(nodeId, message);
    }

    @Override
    public void call(String nodeId, Request request, long timeoutNanos, Consumer<Response> callback) {
        context.calls().call(nodeId, request, timeoutNanos, callback);
    }

    @Override
    public void callController(ControllerRequest request, long timeoutNanos, Consumer<Response> callback) {
        topologyService.callController(request, timeoutNanos, callback);
    }

    @Override
    public <T> void compute(Supplier<T> task, Consumer<T> callback) {
        context.store().readSnapshot(view -> task.get(), callback);
    }

    private Response createNotLeader() {
        return errorResponses.createNotOwner(Arc.CONTROLLER_ID, null, "does not lead the controller,");
    }
}
