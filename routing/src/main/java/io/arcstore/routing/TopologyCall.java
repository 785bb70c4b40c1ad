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
    }

    @Override
    Request createRequest() {
        return table.createTopologyRequest();
    }

    @Override
    void onResult(Peer peer, Response response) {
        if (response instanceof Response.TopologyResult result) {
            monitor.acceptDelta(peer, result.delta());
            String clusterId = table.getTopology().getClusterId();
            if (result.delta().clusterId().equals(clusterId)) {
                dispatcher.finish(this);
                onSuccess.accept(table.getTopology());
            } else {
                skipPeer(peer + " belongs to cluster " + result.delta().clusterId() + ", not " + clusterId);
            }
        }
    }
}
