package io.arcstore.node.repair;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Placement;
import io.arcstore.model.Usage;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.topology.ControllerStore;
import io.arcstore.protocol.RepairRequest.FindRetainedRange;
import io.arcstore.protocol.RepairResponse.RetainedRange;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * During an operator's override, creates an arc again of which no surviving owner has a state.
 *
 * <ol>
 *   <li>Each owner asks all others, except the lost ones, for their retained ranges. One refusal or timeout ends the attempt.
 *   <li>Only the owner with the newest range continues. Without any range, a data arc needs an accepted log loss.
 *   <li>The other owners save their ranges, which its snapshot will replace.
 *   <li>It stores a state with the descriptor of the topology. The election then logs a {@code RecoverArc}.
 * </ol>
 */
final class ArcRecreator {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArcRecreator.class);
    private static final long SAVE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);
    private static final long NO_RANGE = -1;

    private final NodeContext context;
    private final ReplicaRegistry replicas;

    /** The arcs for which calls are in flight. */
    private final Set<Long> activeArcIds = new HashSet<>();

    ArcRecreator(NodeContext context, ReplicaRegistry replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    void runMaintenance() {
        if (!replicas.isRollbackAccepted()) {
            return;
        }
        for (Placement placement : context.topology().get().getPlacements()) {
            FindRetainedRange request = new FindRetainedRange(placement.arc().id(), placement.updatedEpoch());
            if (!activeArcIds.contains(request.arcId()) && lacksState(request)) {
                List<String> ownerIds = placement.getInvolvedNodes().stream()
                        .filter(nodeId -> !replicas.getLostNodes().contains(nodeId))
                        .toList();
                callNodes(
                        request.arcId(),
                        ownerIds,
                        request,
                        OwnerCalls.TIMEOUT_NANOS,
                        ranges -> compareRanges(request, ranges));
            }
        }
    }

    Response answerRequest(FindRetainedRange request) {
        if (!lacksState(request)) {
            return Response.ErrorResponse.of(
                    ErrorCode.UNAVAILABLE, "node " + context.nodeId() + " may have a state of arc " + request.arcId());
        }
        RetainedRange range =
                replicas.getRetainedRanges().findRange(getArc(request).extent());
        return range == null ? new Response.Done() : range;
    }

    private boolean lacksState(FindRetainedRange request) {
        Placement placement = context.topology().get().findPlacement(request.arcId());
        ArcReplica replica = replicas.find(request.arcId());
        return placement != null
                && placement.updatedEpoch() == request.placementEpoch()
                && placement.getInvolvedNodes().contains(context.nodeId())
                && (replica == null || replica.findOccupiedArc() == null)
                && !replicas.isOccupiedByOther(placement.arc());
    }

    private void compareRanges(FindRetainedRange request, Map<String, Response> ranges) {
        if (!ranges.containsKey(context.nodeId())) {
            return;
        }
        Map.Entry<String, Response> newest = Collections.max(
                ranges.entrySet(),
                Map.Entry.<String, Response>comparingByValue(Comparator.comparingLong(ArcRecreator::getAppliedIndex))
                        .thenComparing(Map.Entry.comparingByKey()));
        boolean hasDocuments = newest.getValue() instanceof RetainedRange || request.arcId() == Arc.CONTROLLER_ID;
        if (newest.getKey().equals(context.nodeId()) && (hasDocuments || replicas.isLogLossAccepted())) {
            List<String> saverIds = ranges.keySet().stream()
                    .filter(nodeId -> !nodeId.equals(context.nodeId())
                            && ranges.get(nodeId) instanceof RetainedRange
                            && request.arcId() != Arc.CONTROLLER_ID)
                    .toList();
            callNodes(
                    request.arcId(),
                    saverIds,
                    new ScrubRequest.SaveRetainedRanges(request.arcId()),
                    SAVE_TIMEOUT_NANOS,
                    _ -> createState(request));
        }
    }

    private void createState(FindRetainedRange request) {
        ArcReplica replica = lacksState(request) ? replicas.openWithoutEntries(request.arcId()) : null;
        if (replica == null) {
            return;
        }
        Arc arc = getArc(request);
        boolean isController = arc.id() == Arc.CONTROLLER_ID;
        RetainedRange range = isController ? null : replicas.getRetainedRanges().findRange(arc.extent());
        long lastVersion = isController
                ? context.topology().get().getEpoch()
                : range == null
                        ? ArcState.getInitialVersion(context.topology().get().getClusterId())
                        : range.lastVersion();
        LOGGER.warn(
                "No surviving owner has arc {}. It is created again {}.",
                arc.id(),
                isController ? "from the topology" : range == null ? "without documents" : "from retained documents");
        if (range != null) {
            replicas.getRetainedRanges().releaseRange(arc.extent());
        }
        ArcStateMachine machine = new ArcStateMachine(
                context,
                ArcState.createAfterLoss(
                        arc, lastVersion, range != null && context.topology().isEnabled(Feature.EXPIRY)),
                context.store().createKeyspace(arc));
        replica.beginSnapshot(machine.getState());
        machine.register(Usage.ZERO);
        if (isController) {
            ControllerStore.createInitialDocuments(context.topology().get())
                    .forEach(document -> context.store().putDocument(machine.getKeyspace(), document));
        }
        replica.setInstallingMachine(machine);
        context.store().flush(() -> {
            if (!replica.isClosed()) {
                replica.completeSnapshot(machine);
            }
        });
    }

    private Arc getArc(FindRetainedRange request) {
        return context.topology().get().getPlacement(request.arcId()).arc();
    }

    private static long getAppliedIndex(Response response) {
        return response instanceof RetainedRange range ? range.appliedIndex() : NO_RANGE;
    }

    /** Passes the responses by node id to {@code onSuccess}, unless one is an error. */
    private void callNodes(
            long arcId,
            List<String> nodeIds,
            Request request,
            long timeoutNanos,
            Consumer<Map<String, Response>> onSuccess) {
        Map<String, Response> responses = new TreeMap<>();
        if (nodeIds.isEmpty()) {
            onSuccess.accept(responses);
            return;
        }
        activeArcIds.add(arcId);
        for (String nodeId : nodeIds) {
            context.calls().call(nodeId, request, timeoutNanos, response -> {
                responses.put(nodeId, response);
                if (responses.size() == nodeIds.size()) {
                    activeArcIds.remove(arcId);
                    if (responses.values().stream().noneMatch(Response.ErrorResponse.class::isInstance)) {
                        onSuccess.accept(responses);
                    }
                }
            });
        }
    }
}
