package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decides which cluster a router belongs to. The address of a seed may have been given to another cluster, so the first topology is
 * compared with those of the seeds that it does not list. Usually it lists all, and nothing is sent.
 */
final class SeedComparison {
    private static final int MAX_COMPARED_SEEDS = 4;

    private final Dispatcher dispatcher;
    private final RouteTable table;
    private final Peer firstSeed;
    private final Topology firstTopology;
    private final Consumer<Topology> onSuccess;
    private final Consumer<ArcstoreException> onFailure;
    private int pendingCount;

    SeedComparison(
            Dispatcher dispatcher,
            RouteTable table,
            Peer firstSeed,
            Topology firstTopology,
            Consumer<Topology> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        this.dispatcher = dispatcher;
        this.table = table;
        this.firstSeed = firstSeed;
        this.firstTopology = firstTopology;
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
    }

    void start(long timeoutNanos) {
        List<Peer> unlistedSeeds = table.listPeers().stream()
                .filter(seed -> seed != firstSeed && !firstTopology.getCluster().listsAddress(seed.address))
                .limit(MAX_COMPARED_SEEDS)
                .toList();
        pendingCount = unlistedSeeds.size();
        if (unlistedSeeds.isEmpty()) {
            adoptTopology(firstTopology);
        }
        for (Peer seed : unlistedSeeds) {
            dispatcher.start(new DirectCall(
                    dispatcher,
                    seed,
                    new Request.GetTopology(0),
                    timeoutNanos,
                    response -> onResponse(seed, response)));
        }
    }

    private void onResponse(Peer seed, Response response) {
        if (pendingCount == 0) {
            return;
        }
        if (response instanceof Response.TopologyResult result
                && !result.delta().clusterId().equals(firstTopology.getClusterId())) {
            pendingCount = 0;
            Topology other = Topology.create(result.delta());
            if (other.getCluster().listsAddress(firstSeed.address)) {
                adoptTopology(other);
            } else {
                onFailure.accept(new ArcstoreException(
                        ErrorCode.UNAVAILABLE,
                        "seed " + firstSeed + " belongs to cluster " + firstTopology.getClusterId() + ", but seed "
                                + seed + " to cluster " + other.getClusterId()
                                + "; name only nodes of one cluster as seeds"));
            }
        } else if (--pendingCount == 0) {
            adoptTopology(firstTopology);
        }
    }

    /** A concurrent call may have decided already. */
    private void adoptTopology(Topology topology) {
        Topology known = table.findTopology();
        if (known == null || known.getClusterId().equals(topology.getClusterId())) {
            table.adoptTopology(topology);
        }
        onSuccess.accept(table.getTopology());
    }
}
