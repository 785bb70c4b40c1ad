package io.arcstore.node.topology;

import io.arcstore.controller.ControllerHost;
import io.arcstore.controller.MemberTree;
import io.arcstore.model.Arc;
import io.arcstore.model.ClusterState;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.History;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaEnvironment;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.store.StoredMetadata;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.PeerMessage.TopologyQuery;
import io.arcstore.protocol.PeerMessage.TopologyUpdate;
import io.arcstore.protocol.RecoveryRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.EncodedList;
import io.arcstore.raft.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the topology of this node current, serves it to others, and finds the leader of the controller.
 *
 * <p>An epoch is pushed down the {@link MemberTree}. A node that the push misses, because it or an ancestor
 * was down, sees the epoch in the next frame of any peer, fetches it from there, and relays it to its own subtree.
 */
public final class TopologyService {

    /** A node that has caught up by more epochs does not relay them: its subtree has long fetched them elsewhere. */
    private static final int MAX_RELAYED_EPOCHS = 4;

    /** How long a node waits for the push of an epoch that a peer already has. Each push restarts the wait. */
    private static final long QUERY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long CONFIRM_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long CONFIRM_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    /** An election that asked for a confirmation has long given up after this many attempts. */
    private static final int MAX_CONFIRM_ATTEMPTS = 20;

    /** A controller whose owners all run recovers within this time. */
    private static final long PROVISIONAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final HistoryGuard historyGuard;
    private final RecoveryPoll recoveryPoll;
    private final ControllerWitness controllerWitness;
    private final DeferredTask confirmTask;
    private List<Confirmation> confirmations = new ArrayList<>();
    private Consumer<Topology> declaredLostListener = _ -> {};
    private boolean isConfirming;

    /** When a confirmation first failed after the last one that succeeded. */
    private @Nullable Long firstFailureNanos;

    private long nextQueryNanos;
    private long nextWholeQueryNanos;
    private @Nullable String controllerHint;
    private int failedCallCount;
    private @Nullable MemberTree tree;
    private long treeEpoch;

    /** {@code election} is null if only the controller's leader can confirm. */
    private record Confirmation(
            Runnable onCurrent, int attemptCount, ProvisionalRecovery.@Nullable Election election) {}

    public TopologyService(NodeContext context, ReplicaRegistry replicas) {
        this.context = context;
        this.replicas = replicas;
        this.confirmTask = new DeferredTask(context.scheduler(), 0, this::startConfirmation);
        this.nextQueryNanos = context.getNanos();
        this.nextWholeQueryNanos = nextQueryNanos;
        this.historyGuard = new HistoryGuard(context, onCurrent -> requestConfirmation(onCurrent, null));
        this.recoveryPoll = new RecoveryPoll(context, historyGuard);
        this.controllerWitness = new ControllerWitness(context.scheduler(), context.topology(), replicas, recoveryPoll);
    }

    /** Starts from a stored topology, which may be an old copy. */
    public void loadEvidence(StoredMetadata metadata) {
        recoveryPoll.requireContactWait();
        historyGuard.load(metadata);
    }

    /** {@code listener} gets a topology that declares this node lost, before the node adopts it. It can throw to stop the node. */
    public void setDeclaredLostListener(Consumer<Topology> listener) {
        declaredLostListener = listener;
    }

    public HistoryGuard getHistoryGuard() {
        return historyGuard;
    }

    /**
     * Returns whether the sender of {@code frame} is on the history of this node. Any other sender is ahead by a recovery, or on a fork.
     * The two then exchange only their whole topologies, which shows which is the case.
     */
    public boolean admitFrame(String peerId, PeerFrame frame) {
        if (isOnOwnHistory(frame)) {
            return true;
        }
        for (PeerMessage message : frame.messages()) {
            if (message instanceof TopologyQuery) {
                onQuery(peerId, new TopologyQuery(0));
            } else if (message instanceof TopologyUpdate update
                    && update.delta().cluster() != null) {
                onUnadmittedUpdate(peerId, frame, update);
            }
        }
        boolean isAdmitted = isOnOwnHistory(frame);
        if (!isAdmitted && context.getNanos() - nextWholeQueryNanos >= 0) {
            nextWholeQueryNanos = context.getNanos() + QUERY_INTERVAL_NANOS;
            context.outbox().send(peerId, new TopologyQuery(0));
        }
        return isAdmitted;
    }

    private boolean isOnOwnHistory(PeerFrame frame) {
        return context.topology().get().getHistory().isConsistentWith(frame.epoch(), frame.recoveryId())
                && !historyGuard.getProvisionalHistory().lacksEpoch(frame.epoch());
    }

    /** Fetches the missing epochs from a peer that is ahead. */
    public void onPeerEpoch(String peerId, long peerEpoch) {
        long epoch = context.topology().get().getEpoch();
        if (peerEpoch > epoch && context.getNanos() - nextQueryNanos >= 0) {
            nextQueryNanos = context.getNanos() + QUERY_INTERVAL_NANOS;
            context.scheduler().schedule(QUERY_DELAY_NANOS, () -> {
                long currentEpoch = context.topology().get().getEpoch();
                if (currentEpoch != epoch) {
                    nextQueryNanos = context.getNanos();
                    onPeerEpoch(peerId, peerEpoch);
                } else {
                    context.outbox().send(peerId, new TopologyQuery(currentEpoch));
                }
            });
        }
    }

    /** Sends an epoch that this node has committed to the top of the tree, and to its own subtree. */
    public void broadcast(TopologyDelta delta) {
        sendUpdate(getTree().listLeaderChildren(context.nodeId()), delta);
    }

    /** Takes the {@code update} of a peer on the history of this node. */
    public void onPeerUpdate(String peerId, TopologyUpdate update) {
        onUpdate(update.delta());
        historyGuard.getSupersededForks().addRecoveryIds(update.supersededIds());
    }

    public void onUpdate(TopologyDelta delta) {
        if (delta.baseEpoch() == 0 && context.topology().get().divergesFrom(delta)) {
            historyGuard.onDivergentTopology(Topology.create(delta));
        }
        boolean isNew = context.topology().get().canApply(delta);
        if (isNew && !historyGuard.admitTopology(delta, replicas.getAll())) {
            return;
        }
        if (isNew
                && delta.cluster() != null
                && new History(delta.epoch(), delta.cluster().recoveries())
                        .declaresLostAfter(context.topology().get().getEpoch(), context.nodeId())) {
            declaredLostListener.accept(context.topology().get().apply(delta));
        }
        context.topology().adopt(delta);
        if (isNew && delta.epoch() - delta.baseEpoch() <= MAX_RELAYED_EPOCHS) {
            sendUpdate(getTree().listChildren(context.nodeId()), delta);
        }
    }

    public Response answerRequest(Request.GetTopology request) {
        Topology topology = context.topology().get();
        Long recoveryId = request.recoveryId();
        boolean isSameHistory =
                recoveryId == null || topology.getHistory().isConsistentWith(request.baseEpoch(), recoveryId);
        return new Response.TopologyResult(topology.getDeltaSince(isSameHistory ? request.baseEpoch() : 0));
    }

    public void onQuery(String peerId, TopologyQuery query) {
        context.outbox()
                .sendLarge(
                        peerId,
                        new TopologyUpdate(
                                context.topology().get().getDeltaSince(query.baseEpoch()),
                                historyGuard.getSupersededForks().listUnrecordedIds()));
    }

    /** See {@link ReplicaEnvironment#confirmTopology}. One call to the controller serves all who asked before it. */
    public void confirmTopology(long arcId, List<String> voterIds, Runnable onCurrent) {
        ArcReplica replica = Objects.requireNonNull(replicas.find(arcId));
        if (arcId == Arc.CONTROLLER_ID) { // There is no higher authority. Former owners do not vote, because their own
            // topology excludes them.
            recoveryPoll.clearRecovery(
                    Math.max(context.topology().get().getEpoch(), ControllerStore.getLoggedEpoch(replica)),
                    voterIds,
                    onCurrent);
            return;
        }
        Membership membership =
                Objects.requireNonNull(replica.getRaft().getLog().getMembership());
        requestConfirmation(onCurrent, new ProvisionalRecovery.Election(arcId, membership, voterIds, onCurrent));
    }

    public void onRecoveryRequest(RecoveryRequest request, Consumer<Response> responder) {
        switch (request) {
            case RecoveryRequest.DescribeControllerLog describe ->
                responder.accept(controllerWitness.describeLog(describe.baseEpoch()));
            case RecoveryRequest.JoinRecovery join -> joinRecovery(join, responder);
        }
    }

    /** This node may have started after the poll of the members, so it checks its own evidence. */
    private void joinRecovery(RecoveryRequest.JoinRecovery join, Consumer<Response> responder) {
        Response result = new Response.TopologyResult(context.topology().get().getDeltaSince(join.epoch()));
        if (context.topology().get().getEpoch() != join.epoch()) {
            responder.accept(result);
        } else if (historyGuard.collectEvidence().getRequiredEpoch() > join.loggedEpoch()) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.UNAVAILABLE, "node " + context.nodeId() + " has evidence of old disks"));
        } else if (join.isProvisional()) {
            historyGuard.beginProvisionalHistory(join.loggedEpoch(), () -> responder.accept(result));
        } else {
            responder.accept(result);
        }
    }

    private void onUnadmittedUpdate(String peerId, PeerFrame frame, TopologyUpdate update) {
        TopologyDelta delta = update.delta();
        if (delta.baseEpoch() == 0 && context.topology().get().divergesFrom(delta)) {
            Topology other = Topology.create(delta);
            // Otherwise the peer only forwards the topology of a third history.
            if (other.getHistory().isConsistentWith(frame.epoch(), frame.recoveryId())) {
                historyGuard.onDivergentPeer(peerId, other);
                return;
            }
        }
        onUpdate(delta);
    }

    private void requestConfirmation(Runnable onCurrent, ProvisionalRecovery.@Nullable Election election) {
        confirmations.add(new Confirmation(onCurrent, 0, election));
        confirmTask.request();
    }

    /** See {@link ControllerHost#callController}. */
    public void callController(ControllerRequest request, long timeoutNanos, Consumer<Response> callback) {
        String nodeId = chooseControllerNode();
        context.calls().call(nodeId, request, timeoutNanos, response -> {
            controllerHint = nodeId;
            if (response instanceof Response.TopologyResult result) {
                context.topology().adopt(result.delta());
            }
            if (response instanceof Response.ErrorResponse errorResponse
                    && (errorResponse.code() == ErrorCode.NOT_OWNER
                            || errorResponse.code() == ErrorCode.OUTCOME_UNKNOWN)) {
                controllerHint = errorResponse.leaderHint();
                failedCallCount++;
            }
            callback.accept(response);
        });
    }

    MemberTree getTree() {
        ClusterState cluster = context.topology().get().getCluster();
        if (tree == null || treeEpoch != cluster.updatedEpoch()) {
            tree = new MemberTree(cluster.members(), context.options().treeFanOut());
            treeEpoch = cluster.updatedEpoch();
        }
        return tree;
    }

    /** Encodes the placements once for all of {@code nodeIds}. */
    private void sendUpdate(List<String> nodeIds, TopologyDelta delta) {
        if (nodeIds.isEmpty()) {
            return;
        }
        TopologyUpdate update = new TopologyUpdate(new TopologyDelta(
                delta.clusterId(),
                delta.baseEpoch(),
                delta.epoch(),
                delta.cluster(),
                EncodedList.encodeElements(Codec.of(Placement.class), delta.placements())));
        nodeIds.forEach(nodeId -> context.outbox().sendLarge(nodeId, update));
    }

    private String chooseControllerNode() {
        ArcReplica replica = replicas.find(Arc.CONTROLLER_ID);
        String leaderId = replica == null ? null : replica.getRaft().getLeaderId();
        if (leaderId != null
                && (leaderId.equals(context.nodeId())
                        || context.peers().getState(leaderId).isReachable())) {
            return leaderId;
        }
        List<String> candidates =
                context.topology().get().getPlacement(Arc.CONTROLLER_ID).getInvolvedNodes();
        return controllerHint != null
                ? controllerHint
                : candidates.get(Math.floorMod(failedCallCount, candidates.size()));
    }

    private void startConfirmation() {
        if (isConfirming || confirmations.isEmpty()) {
            return;
        }
        isConfirming = true;
        List<Confirmation> started = confirmations;
        confirmations = new ArrayList<>();
        callController(
                new ControllerRequest.ConfirmTopology(context.topology().get().getEpoch()),
                CONFIRM_TIMEOUT_NANOS,
                response -> {
                    if (response instanceof Response.TopologyResult) {
                        firstFailureNanos = null;
                        started.forEach(confirmation -> confirmation.onCurrent().run());
                        endConfirmation();
                    } else {
                        recoverProvisionally(started);
                        started.stream()
                                .filter(failed -> failed.attemptCount() < MAX_CONFIRM_ATTEMPTS)
                                .forEach(failed -> confirmations.add(
                                        new Confirmation(failed.onCurrent(), failed.attemptCount() + 1, null)));
                        context.scheduler().schedule(CONFIRM_RETRY_NANOS, this::endConfirmation);
                    }
                });
    }

    private void recoverProvisionally(List<Confirmation> failed) {
        if (firstFailureNanos == null) {
            firstFailureNanos = context.getNanos();
        }
        if (context.getNanos() - firstFailureNanos >= PROVISIONAL_DELAY_NANOS
                && context.topology().isEnabled(Feature.PROVISIONAL_RECOVERY)) {
            List<ProvisionalRecovery.Election> elections = failed.stream()
                    .map(Confirmation::election)
                    .filter(Objects::nonNull)
                    .toList();
            new ProvisionalRecovery(context.topology(), context.calls(), this::onUpdate, elections).start();
        }
    }

    private void endConfirmation() {
        isConfirming = false;
        confirmTask.request();
    }
}
