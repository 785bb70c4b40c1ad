package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.function.Consumer;

/** Updates the route table from any node of its cluster. */
final class TopologyCall extends AnyNodeCall {
    private final RouteTable table;
    private final ClusterMonitor monitor;
    private final Consumer<Topology> onSuccess;
    private final Consumer<ArcstoreException> onFailure;

    TopologyCall(
            Dispatcher dispatcher,
            RouteTable table,
            ClusterMonitor monitor,
            List<Peer> peers,
            long timeoutNanos,
            Consumer<Topology> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        super(dispatcher, "the topology", peers, timeoutNanos, onFailure);
        this.table = table;
        this.monitor = monitor;
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
    }

    @Override
    boolean acceptsDivergentHistory() {
        return true;
    }

    @Override
    Request createRequest() {
        return table.createTopologyRequest();
    }

    @Override
    void onResult(Peer peer, Response response) {
        if (!(response instanceof Response.TopologyResult result)) {
            return;
        }
        String clusterId = result.delta().clusterId();
        if (table.expectedClusterId != null && !table.expectedClusterId.equals(clusterId)) {
            skipPeer(peer + " belongs to cluster " + clusterId + ", not " + table.expectedClusterId);
            return;
        }
        if (table.findTopology() == null && table.expectedClusterId == null) {
            dispatcher.finish(this);
            long timeoutNanos = Math.min(OTHER_SEEDS_TIMEOUT_NANOS, (deadlineNanos - dispatcher.getNanos()) / 2);
            new SeedComparison(dispatcher, table, peer, Topology.create(result.delta()), onSuccess, onFailure)
                    .start(timeoutNanos);
            return;
        }
        monitor.acceptDelta(peer, result.delta());
        if (peer.mismatchReason == null) {
            dispatcher.finish(this);
            onSuccess.accept(table.getTopology());
        } else {
            skipPeer(peer.mismatchReason);
        }
    }
}
