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
import io.arcstore.node.topology.ControllerStore;
import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Creates the first arcs of a cluster on one node. Nothing else creates an arc out of nothing. */
final class Bootstrap {
    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final Runnable onCreated;

    Bootstrap(NodeContext context, ReplicaRegistry replicas, Runnable onCreated) {
        this.onCreated = onCreated;
        this.context = context;
        this.replicas = replicas;
    }

    void initialize(TopologyDelta whole, Consumer<Response> responder) {
        Topology existing = context.topology().find();
        if (existing != null && !existing.getClusterId().equals(whole.clusterId())) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.INVALID_REQUEST,
                    "node " + context.nodeId() + " already belongs to cluster " + existing.getClusterId()));
        } else if (whole.baseEpoch() != 0
                || whole.epoch() != 1
                || whole.cluster() == null
                || Topology.create(whole).findMember(context.nodeId()) == null) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.INVALID_REQUEST,
                    "expected the whole topology of epoch 1, with node " + context.nodeId() + " as a member"));
        } else if (!whole.cluster().getVersion().equals(ClusterVersion.of(Release.CURRENT))) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.INVALID_REQUEST,
                    "node " + context.nodeId() + " runs release " + Release.CURRENT.version()
                            + "; create the cluster with that release"));
        } else {
            if (existing == null) {
                createArcs(whole);
            }
            context.store().flush(() -> responder.accept(new Response.Done()));
        }
    }

    /** The topology and the arcs are one batch. The replicas start once it is durable, before they acknowledge anything. */
    private void createArcs(TopologyDelta whole) {
        List<ArcStateMachine> machines = new ArrayList<>();
        for (Placement placement : whole.placements()) {
            Arc arc = placement.arc();
            if (arc.owners().contains(context.nodeId())) {
                ArcStateMachine machine = new ArcStateMachine(
                        context, ArcState.createInitial(arc), context.store().createKeyspace(arc));
                machine.register(Usage.ZERO);
                if (arc.id() == Arc.CONTROLLER_ID) {
                    ControllerStore.createInitialDocuments(Topology.create(whole))
                            .forEach(document -> context.store().putDocument(machine.getKeyspace(), document));
                }
                machines.add(machine);
            }
        }

        context.topology().adopt(whole);
        context.store().flush(() -> {
            machines.forEach(replicas::addStoredReplica);
            onCreated.run();
        });
    }
}
