package io.arcstore.verification.simulation.cluster;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.controller.ControllerHost;
import io.arcstore.controller.ManualPlacementOperations;
import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.Release;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Split;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse.FenceProgress;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.verification.simulation.environment.ClientProcess;
import io.arcstore.verification.simulation.environment.EventQueue;
import io.arcstore.verification.simulation.environment.Network;
import io.arcstore.verification.simulation.environment.NodeProcess;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Administers a simulated cluster. Requests travel over the network from the host "operator". Placement operations for single arcs,
 * which only the planner gives in production, are committed directly on the leader of the controller.
 */
public final class Operator {
    private static final long TIMEOUT_NANOS = 10 * SECOND;
    private static final long PLACEMENT_RETRY_NANOS = 50 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final ClientProcess process;

    Operator(SimulatedCluster cluster, ClientProcess process) {
        this.cluster = cluster;
        this.process = process;
    }

    /** Calls the leader of the controller. A {@link Response.ErrorResponse} is a value of the reply, not a failure. */
    public Reply<Response> callController(ControllerRequest request) {
        Reply<Response> reply = createReply();
        process.getRouter().adoptTopology(cluster.getTopology());
        process.getRouter().callController(request, TIMEOUT_NANOS, reply::succeed);
        return reply;
    }

    public Reply<Response> callNode(String nodeId, Request request) {
        Reply<Response> reply = createReply();
        process.getRouter().callNode(Network.getAddress(nodeId), request, TIMEOUT_NANOS, reply::succeed);
        return reply;
    }

    /** Makes a node from {@link SimulatedCluster#startSpareNode} a member. */
    public Reply<Response> addNode(String nodeId) {
        return changeMembers(new ControllerRequest.AddNodes(null, List.of(ClusterConfig.createMember(nodeId))));
    }

    public Reply<Response> changeMembers(ControllerRequest.MemberChange change) {
        return callController(new ControllerRequest.ChangeMembers(change, false));
    }

    public Reply<Response> requestDrain(List<String> nodeIds) {
        return callController(new ControllerRequest.Drain(cluster.getTopology().getEpoch(), nodeIds));
    }

    /** Enables the features of {@code release}. */
    public Reply<Response> requestFinalization(Release release) {
        return callController(new ControllerRequest.FinalizeUpgrade(release));
    }

    public Reply<Response> requestResume() {
        return callController(new ControllerRequest.Resume(cluster.getTopology().getEpoch()));
    }

    /** Repeats a drain until it reports success. */
    public void awaitDrain(List<String> nodeIds) {
        cluster.waitUntil(
                "the drain succeeds",
                () -> requestDrain(nodeIds).awaitValue() instanceof FenceProgress progress
                        && progress.isInForce(nodeIds)
                        && progress.pendingArcIds().isEmpty());
    }

    /** Repeats a resume until it is accepted and every fence is open. */
    public void awaitResume() {
        cluster.waitUntil(
                "the resume succeeds", () -> isComplete(requestResume().awaitValue(), false));
    }

    /** Returns whether {@code response} reports a successful drain or, without {@code isDraining}, resume. */
    public static boolean isComplete(@Nullable Response response, boolean isDraining) {
        return response instanceof FenceProgress progress
                && progress.isDraining() == isDraining
                && progress.pendingArcIds().isEmpty();
    }

    /** Requests a move. Like each placement operation, it yields the epoch that has it, and the arc carries it out afterwards. */
    public Reply<Long> requestMove(long arcId, List<String> targetOwners) {
        return commitPlacementOperation(
                "move arc " + arcId + " to " + targetOwners,
                base -> canMove(base, arcId, targetOwners)
                        ? ManualPlacementOperations.draftMove(base, arcId, targetOwners)
                        : null);
    }

    public Reply<Long> requestLeader(long arcId, String nodeId) {
        return commitPlacementOperation(
                "prefer " + nodeId + " as leader of arc " + arcId,
                base -> base.findPlacement(arcId) == null
                        ? null
                        : ManualPlacementOperations.draftPreferredLeader(base, arcId, nodeId));
    }

    /** Requests a split just before {@code coordinate}, which may be a root or lie inside one. */
    public Reply<Long> requestRangeSplit(String coordinate) {
        Position position = cluster.getInspector().getPosition(coordinate);
        boolean isRoot = Coordinate.parse(coordinate).segments().size() <= RootDepths.DEFAULT_DEPTH;
        List<Position> boundaries = List.of(isRoot ? Position.fromHash(position.getRootHash()) : position);
        return requestSplit(
                "split before " + coordinate,
                position,
                (epoch, firstArcId) -> new Split.RangeSplit(epoch, firstArcId, boundaries));
    }

    /** Requests the part of {@code collection} above its highest child to be divided into stripes. */
    public Reply<Long> requestStripeSplit(String collection, int stripeCount) {
        return requestStripeSplit(
                collection, stripeCount, collection + "/" + Character.toString(Character.MAX_CODE_POINT));
    }

    /** Requests that of the arc that holds {@code coordinate}. */
    public Reply<Long> requestStripeSplit(String collection, int stripeCount, String coordinate) {
        Position position = cluster.getInspector().getPosition(collection);
        return requestSplit(
                "split " + collection + " into " + stripeCount + " stripes",
                cluster.getInspector().getPosition(coordinate),
                (epoch, firstArcId) -> new Split.StripeSplit(epoch, firstArcId, position, stripeCount));
    }

    private static boolean canMove(Topology base, long arcId, List<String> targetOwners) {
        Placement row = base.findPlacement(arcId);
        return row != null
                && row.split() == null
                && targetOwners.stream()
                        .map(base::findMember)
                        .allMatch(member -> member != null && !member.isLeaving());
    }

    private Reply<Long> requestSplit(String description, Position position, BiFunction<Long, Long, Split> factory) {
        return commitPlacementOperation(description, base -> {
            long arcId = Objects.requireNonNull(base.getArcIndex().findContaining(position))
                    .id();
            return base.getPlacement(arcId).isChanging()
                    ? null
                    : ManualPlacementOperations.draftSplit(base, arcId, factory);
        });
    }

    private Reply<Long> commitPlacementOperation(
            String description, Function<Topology, @Nullable TopologyDelta> drafter) {
        cluster.getEnvironment().trace().recordEvent("ORDER", description);
        PendingPlacementOperation order = new PendingPlacementOperation(description, drafter);
        order.attemptCommit();
        return order.reply;
    }

    private <T> Reply<T> createReply() {
        return new Reply<>(cluster.getEnvironment().events());
    }

    /** Repeats a placement operation until it commits or times out. Its drafter returns null while the operation is not allowed. */
    private final class PendingPlacementOperation {
        private final Reply<Long> reply = createReply();
        private final EventQueue events = cluster.getEnvironment().events();
        private final long deadlineNanos = events.getNanos() + TIMEOUT_NANOS;
        private final String description;
        private final Function<Topology, @Nullable TopologyDelta> drafter;
        private @Nullable NodeProcess committingProcess;

        PendingPlacementOperation(String description, Function<Topology, @Nullable TopologyDelta> drafter) {
            this.description = description;
            this.drafter = drafter;
        }

        void attemptCommit() {
            if (reply.isDone()) {
                return;
            }
            if (events.getNanos() >= deadlineNanos) {
                reply.fail(new ArcstoreException(
                        ErrorCode.OUTCOME_UNKNOWN, "no controller confirmed the operation to " + description));
                return;
            }
            String leaderId = cluster.getInspector().findLeader(Arc.CONTROLLER_ID);
            if (leaderId != null
                    && (committingProcess == null || committingProcess.getLoop().isStopped())) {
                NodeProcess leader = cluster.getNode(leaderId).getProcess();
                committingProcess = leader;
                leader.getLoop().execute(() -> commitOn(leader.getEndpoint().getControllerHost()));
            }
            events.schedule(PLACEMENT_RETRY_NANOS, this::attemptCommit);
        }

        private void commitOn(ControllerHost host) {
            TopologyDelta delta = reply.isDone() ? null : drafter.apply(host.getTopology());
            if (delta == null) {
                committingProcess = null;
                return;
            }
            host.commit(delta, isCommitted -> {
                committingProcess = null;
                if (isCommitted && !reply.isDone()) {
                    reply.succeed(delta.epoch());
                }
            });
        }
    }
}
