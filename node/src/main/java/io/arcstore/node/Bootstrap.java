package io.arcstore.node;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterVersion;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.Usage;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.node.store.StoredMetadata;
import io.arcstore.node.topology.ControllerStore;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates the first arcs of a cluster on one node. Nothing else creates an arc out of nothing.
 *
 * <p>An empty node cannot tell whether it has missed the creation or has lost its disk since. So every node but one first stores the
 * topology as prepared, and only then does that one create the cluster. A node with that record has never served, and creates its
 * arcs whenever it learns of the cluster. An empty node without it joins, and waits for its documents.
 */
final class Bootstrap {
    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final Runnable onCreated;

    /** Each of several concurrent commands prepares a cluster id of its own. */
    private final List<TopologyDelta> preparedTopologies = new ArrayList<>();

    Bootstrap(NodeContext context, ReplicaRegistry replicas, Runnable onCreated) {
        this.onCreated = onCreated;
        this.context = context;
        this.replicas = replicas;
    }

    void loadPreparedTopologies(StoredMetadata metadata) {
        metadata.getValues(MetadataKind.PREPARED_TOPOLOGY)
                .forEach(value ->
                        preparedTopologies.add(Codec.of(TopologyDelta.class).decode(value)));
    }

    void initialize(TopologyDelta whole, Consumer<Response> responder) {
        runStep(findProblem(whole), () -> createArcs(whole), responder);
    }

    void prepareCreation(TopologyDelta whole, Consumer<Response> responder) {
        runStep(findProblem(whole), () -> storePreparedTopology(whole), responder);
    }

    void completeCreation(String clusterId, Consumer<Response> responder) {
        runStep(findClusterConflict(clusterId), () -> createPreparedArcs(clusterId), responder);
    }

    /** Returns false unless this node, which has no topology, is prepared for {@code clusterId}. */
    boolean createPreparedArcs(String clusterId) {
        Optional<TopologyDelta> prepared = preparedTopologies.stream()
                .filter(whole -> whole.clusterId().equals(clusterId))
                .findFirst();
        prepared.ifPresent(this::createArcs);
        return prepared.isPresent();
    }

    /** Refuses with {@code problem}, or else runs {@code step} unless the node has its cluster, and answers once that is durable. */
    private void runStep(@Nullable String problem, Runnable step, Consumer<Response> responder) {
        if (problem != null) {
            responder.accept(Response.ErrorResponse.of(ErrorCode.INVALID_REQUEST, problem));
            return;
        }
        if (context.topology().find() == null) {
            step.run();
        }
        context.store().flush(() -> responder.accept(new Response.Done()));
    }

    private @Nullable String findClusterConflict(String clusterId) {
        Topology existing = context.topology().find();
        return existing == null || existing.getClusterId().equals(clusterId)
                ? null
                : "node " + context.nodeId() + " already belongs to cluster " + existing.getClusterId();
    }

    private @Nullable String findProblem(TopologyDelta whole) {
        if (whole.baseEpoch() != 0
                || whole.epoch() != 1
                || whole.cluster() == null
                || Topology.create(whole).findMember(context.nodeId()) == null) {
            return "expected the whole topology of epoch 1, with node " + context.nodeId() + " as a member";
        }
        ClusterVersion version = whole.cluster().getVersion();
        if (version.enabled() < Release.MINIMUM.formatVersion()
                || version.getRequiredProtocolVersion() > Release.CURRENT.formatVersion()) {
            return "node " + context.nodeId() + " runs release " + Release.CURRENT.version()
                    + "; create the cluster with that release";
        }
        return findClusterConflict(whole.clusterId());
    }

    private void storePreparedTopology(TopologyDelta whole) {
        context.store()
                .putMetadata(
                        createPreparedKey(preparedTopologies.size()),
                        Codec.of(TopologyDelta.class).encode(whole));
        preparedTopologies.add(whole);
    }

    private static byte[] createPreparedKey(int index) {
        return MetadataKind.PREPARED_TOPOLOGY.createKey(0, index);
    }

    /** The topology and the arcs are one batch. The replicas start once it is durable, before they acknowledge anything. */
    private void createArcs(TopologyDelta whole) {
        List<ArcStateMachine> machines = new ArrayList<>();
        for (Placement placement : whole.placements()) {
            Arc arc = placement.arc();
            if (arc.owners().contains(context.nodeId())) {
                ArcStateMachine machine = new ArcStateMachine(
                        context,
                        ArcState.createInitial(arc, whole.clusterId()),
                        context.store().createKeyspace(arc));
                machine.register(Usage.ZERO);
                if (arc.id() == Arc.CONTROLLER_ID) {
                    ControllerStore.createInitialDocuments(Topology.create(whole))
                            .forEach(document -> context.store().putDocument(machine.getKeyspace(), document));
                }
                machines.add(machine);
            }
        }

        for (int index = 0; index < preparedTopologies.size(); index++) {
            context.store().add(new StoreOperation.DeleteMetadata(createPreparedKey(index)), 0);
        }
        preparedTopologies.clear();
        context.topology().adopt(whole);
        context.store().flush(() -> {
            machines.forEach(replicas::addStoredReplica);
            onCreated.run();
        });
    }
}
