package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterState;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Decides which cluster a router belongs to. The address of a seed may have been given to another cluster, or a seed may be the last
 * node of a cluster that was created again. A cluster is chosen only if it lists every seed that answers for another one, and if its own
 * seeds outnumber those of them that it has not removed. The comparison ends as soon as no pending answer can contradict the first.
 */
final class SeedComparison {
    private static final int MAX_COMPARED_SEEDS = 4;

    private final Dispatcher dispatcher;
    private final RouteTable table;
    private final Peer firstSeed;
    private final Topology firstTopology;
    private final Consumer<Topology> onSuccess;
    private final Consumer<ArcstoreException> onFailure;
    private final Map<Peer, Topology> topologiesBySeed = new LinkedHashMap<>();
    private final List<Peer> pendingSeeds = new ArrayList<>();
    private boolean isFinished;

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
        topologiesBySeed.put(firstSeed, firstTopology);
        table.listPeers().stream()
                .filter(seed -> seed != firstSeed)
                .sorted(Comparator.comparing(seed -> firstTopology.getCluster().listsAddress(seed.address)))
                .limit(MAX_COMPARED_SEEDS)
                .forEach(pendingSeeds::add);
        if (isEligible(firstTopology)) {
            adoptTopology(firstTopology);
            return;
        }
        for (Peer seed : List.copyOf(pendingSeeds)) {
            dispatcher.startPoll(new DirectCall(
                    dispatcher,
                    seed,
                    new Request.GetTopology(0),
                    timeoutNanos,
                    response -> onResponse(seed, response)));
        }
    }

    private void onResponse(Peer seed, Response response) {
        if (isFinished) {
            return;
        }
        pendingSeeds.remove(seed);
        if (response instanceof Response.TopologyResult result) {
            topologiesBySeed.put(
                    seed,
                    result.delta().clusterId().equals(firstTopology.getClusterId())
                            ? firstTopology
                            : Topology.create(result.delta()));
        }
        isFinished = pendingSeeds.isEmpty() || isEligible(firstTopology);
        if (!isFinished) {
            return;
        }
        List<Topology> eligible =
                topologiesBySeed.values().stream().filter(this::isEligible).toList();
        if (eligible.stream().map(Topology::getClusterId).distinct().count() == 1) {
            adoptTopology(eligible.get(0));
        } else {
            String answers = topologiesBySeed.entrySet().stream()
                    .map(entry -> "seed " + entry.getKey() + " belongs to cluster "
                            + entry.getValue().getClusterId())
                    .collect(Collectors.joining(", "));
            onFailure.accept(new ArcstoreException(
                    ErrorCode.UNAVAILABLE, answers + "; name only nodes of one cluster as seeds"));
        }
    }

    /** Returns whether the cluster of {@code candidate} may be chosen even if all pending seeds answer for another one. */
    private boolean isEligible(Topology candidate) {
        List<Peer> foreignSeeds = new ArrayList<>(pendingSeeds);
        topologiesBySeed.forEach((seed, topology) -> {
            if (!topology.getClusterId().equals(candidate.getClusterId())) {
                foreignSeeds.add(seed);
            }
        });
        ClusterState cluster = candidate.getCluster();
        int ownSeedCount = topologiesBySeed.size() + pendingSeeds.size() - foreignSeeds.size();
        long foreignMemberCount = foreignSeeds.stream()
                .filter(seed -> cluster.members().stream()
                        .anyMatch(member -> member.address().equals(seed.address)))
                .count();
        return ownSeedCount > foreignMemberCount
                && foreignSeeds.stream().allMatch(seed -> cluster.listsAddress(seed.address));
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
