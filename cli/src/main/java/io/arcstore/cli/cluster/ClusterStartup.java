package io.arcstore.cli.cluster;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ClusterVersion;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Codec;
import java.io.IOException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Creates a cluster on running nodes, and waits until they serve. */
final class ClusterStartup implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
    private static final long STRAGGLER_TIMEOUT_MILLIS = 200;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(25);
    private static final Duration REDUNDANCY_TIMEOUT = Duration.ofSeconds(10);

    private final ArcstoreClient client;
    private final Runnable processCheck;
    private final Duration timeout;
    private String pendingReason = "";

    /** {@code processCheck} runs during every wait, and throws if waiting has become futile. */
    ClusterStartup(ClientOptions options, Runnable processCheck) {
        this.client = ArcstoreClient.open(options);
        this.processCheck = processCheck;
        this.timeout = Duration.ofSeconds(90L + options.seeds().size());
    }

    /** Waits until each node has answered with a status that meets {@code condition}. */
    void awaitNodes(List<String> addresses, Predicate<Response.NodeStatus> condition) {
        Set<String> pending = new LinkedHashSet<>(addresses);
        awaitCondition(() -> {
            fetchStatuses(pending).forEach((address, status) -> {
                if (condition.test(status)) {
                    pending.remove(address);
                } else {
                    pendingReason = "node " + status.nodeId() + " has not joined the cluster";
                }
            });
            return pending.isEmpty();
        });
    }

    /** Waits until each node has the state of an existing cluster, and fails at once if none has it. */
    void awaitMembers(List<String> addresses) {
        Set<Long> epochs = new HashSet<>();
        awaitNodes(addresses, status -> {
            epochs.add(status.epoch());
            return true;
        });
        if (epochs.equals(Set.of(0L))) {
            throw new ArcstoreException(
                    ErrorCode.UNAVAILABLE,
                    "no node has the data of this cluster: it was deleted, or moved to 'quarantine-*' in the data directories."
                            + " Restore a backup into a cluster in another directory");
        }
        awaitNodes(addresses, status -> status.epoch() > 0);
    }

    String fetchClusterId() {
        return client.fetchTopology().getClusterId();
    }

    /** Creates the cluster, or completes an interrupted creation, and returns its id. It creates nothing on a node that has lost its disk. */
    String initializeCluster(List<String> addresses, ClusterSettings settings) {
        Map<String, Response.NodeDescription> nodes =
                callAll(addresses, new Request.DescribeNode(), Response.NodeDescription.class);
        Map<Member, String> addressesByMember = new TreeMap<>(
                Comparator.comparingInt((Member member) -> member.id().length())
                        .thenComparing(Member::id)
                        .thenComparing(Member::address));
        nodes.forEach((address, node) -> addressesByMember.put(node.member(), address));
        TopologyDelta draft = InitialPlacement.create("", settings, List.copyOf(addressesByMember.keySet()))
                .withVersion(ClusterVersion.of(TargetRelease.get()));
        // The id ends with a digest of epoch 1, by which a repetition recognizes its cluster.
        String suffix = "-"
                + UUID.nameUUIDFromBytes(Codec.of(TopologyDelta.class).encode(draft))
                        .toString()
                        .substring(24);
        String clusterId = findClusterId(nodes.values(), suffix)
                .orElseGet(() -> createCluster(List.copyOf(addressesByMember.values()), draft, suffix));
        callAll(addresses, new Request.CompleteCreation(clusterId), Response.Done.class);
        awaitNodes(addresses, status -> status.epoch() > 0);
        if (!Polling.waitUntil(REDUNDANCY_TIMEOUT, () -> hasReplicaOfEachArc(addresses))) {
            throw new ArcstoreException(
                    ErrorCode.UNAVAILABLE, "cluster " + clusterId + " exists, but " + pendingReason);
        }
        return clusterId;
    }

    /** Returns the id of the cluster. The first node decides between concurrent commands, which all have the same order of {@code addresses}. */
    private String createCluster(List<String> addresses, TopologyDelta draft, String suffix) {
        String clusterId = UUID.randomUUID().toString().substring(0, 23) + suffix;
        TopologyDelta whole = new TopologyDelta(clusterId, 0, draft.epoch(), draft.cluster(), draft.placements());
        try {
            callAll(addresses.subList(1, addresses.size()), new Request.PrepareCreation(whole), Response.Done.class);
            callAll(addresses.subList(0, 1), new Request.Initialize(whole), Response.Done.class);
            return clusterId;
        } catch (ArcstoreException failure) {
            if (failure.getCode() != ErrorCode.INVALID_REQUEST) {
                throw failure;
            }
            return findClusterId(
                            callAll(addresses, new Request.DescribeNode(), Response.NodeDescription.class)
                                    .values(),
                            suffix)
                    .orElseThrow(() -> failure);
        }
    }

    /** Returns the id of the cluster that some of {@code nodes} belong to. Throws if one belongs to a cluster without {@code suffix}, or to a second one. */
    private static Optional<String> findClusterId(Collection<Response.NodeDescription> nodes, String suffix) {
        Optional<String> clusterId = nodes.stream()
                .map(Response.NodeDescription::clusterId)
                .filter(id -> id != null && id.endsWith(suffix))
                .findFirst();
        for (Response.NodeDescription node : nodes) {
            if (node.clusterId() != null && !node.clusterId().equals(clusterId.orElse(null))) {
                throw new ArcstoreException(
                        ErrorCode.INVALID_REQUEST,
                        "node " + node.member().id() + " already belongs to cluster " + node.clusterId()
                                + ", which was created with other nodes, other settings or another release; new nodes join it with 'arcstore node run --seeds'");
            }
        }
        return clusterId;
    }

    /** Considers only the arcs whose owners are all at {@code addresses}. */
    private boolean hasReplicaOfEachArc(List<String> addresses) {
        Collection<Placement> placements =
                findTopology(addresses).map(Topology::getPlacements).orElse(List.of());
        Collection<Response.NodeStatus> statuses = fetchStatuses(addresses).values();
        Set<String> nodeIds = statuses.stream().map(Response.NodeStatus::nodeId).collect(Collectors.toSet());
        Set<Long> arcIds = statuses.stream()
                .flatMap(status -> status.replicas().stream())
                .map(replica -> replica.arc().id())
                .collect(Collectors.toSet());
        for (Placement placement : placements) {
            Arc arc = placement.arc();
            if (!arcIds.contains(arc.id()) && nodeIds.containsAll(arc.owners())) {
                pendingReason = "the data of arc " + arc.id() + " is missing on " + String.join(", ", arc.owners())
                        + "; start each node on its own data directory";
                return false;
            }
        }
        return true;
    }

    /** Waits until every arc has a leader, and then for a limited time until every owner votes. */
    void awaitArcs(List<String> addresses) {
        awaitCondition(
                () -> areAllArcs(addresses, replica -> !replica.liveVoters().isEmpty()));
        if (!Polling.waitUntil(
                REDUNDANCY_TIMEOUT,
                () -> areAllArcs(
                        addresses,
                        replica ->
                                replica.liveVoters().containsAll(replica.arc().owners())))) {
            System.err.println("Some replicas are still catching up; 'arcstore status' shows them.");
        }
    }

    void awaitGateway(String url) {
        awaitCondition(() -> {
            try {
                URLConnection connection = URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
                connection.setReadTimeout((int) STATUS_TIMEOUT.toMillis());
                connection.getInputStream().close();
                return true;
            } catch (IOException failure) {
                pendingReason = "the gateway is not ready: " + failure.getMessage();
                return false;
            }
        });
    }

    /** Returns the newest topology of {@code addresses}. After the first one, it waits only briefly for the others. */
    Optional<Topology> findTopology(List<String> addresses) {
        List<CompletableFuture<Response>> calls = addresses.stream()
                .map(address -> client.callNodeAsync(address, new Request.GetTopology(0), STATUS_TIMEOUT))
                .toList();
        for (CompletableFuture<Response> call : calls) {
            var _ = call.thenAccept(response -> {
                if (response instanceof Response.TopologyResult) {
                    calls.forEach(other -> {
                        var _ = other.completeOnTimeout(response, STRAGGLER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
                    });
                }
            });
        }
        return calls.stream()
                .map(CompletableFuture::join)
                .filter(Response.TopologyResult.class::isInstance)
                .map(response -> ((Response.TopologyResult) response).delta())
                .max(Comparator.comparingLong(TopologyDelta::epoch))
                .map(Topology::create);
    }

    /** Returns a topology with every epoch that was committed before this call, if the controller answers. */
    Optional<Topology> findConfirmedTopology() {
        return client.callController(new ControllerRequest.ConfirmTopology(0), STATUS_TIMEOUT)
                        instanceof Response.TopologyResult(TopologyDelta whole)
                ? Optional.of(Topology.create(whole))
                : Optional.empty();
    }

    /** Returns every id whose removal was committed before this call, and throws if the controller does not answer. */
    List<String> fetchConfirmedRemovedIds() {
        Response response = client.callController(new ControllerRequest.ConfirmTopology(0), CALL_TIMEOUT);
        return Topology.create(
                        response.requireType(Response.TopologyResult.class).delta())
                .getCluster()
                .removedNodeIds();
    }

    ControllerResponse addMembers(List<Member> members, boolean isDryRun) {
        // The node would refuse too, but remain a member.
        client.fetchTopology().getCluster().getVersion().checkJoin();
        return client.callController(
                        new ControllerRequest.ChangeMembers(new ControllerRequest.AddNodes(null, members), isDryRun),
                        CALL_TIMEOUT)
                .requireType(ControllerResponse.class);
    }

    @Override
    public void close() {
        client.close();
    }

    private void awaitCondition(BooleanSupplier condition) {
        boolean isMet = Polling.waitUntil(timeout, () -> {
            processCheck.run();
            return condition.getAsBoolean();
        });
        if (!isMet) {
            throw new ArcstoreException(
                    ErrorCode.UNAVAILABLE, "timed out after " + timeout.toSeconds() + " s: " + pendingReason);
        }
    }

    /** Returns whether each arc on the nodes has a replica that meets {@code condition}. */
    private boolean areAllArcs(List<String> addresses, Predicate<ReplicaStatus> condition) {
        Map<String, Response.NodeStatus> statuses = fetchStatuses(addresses);
        if (statuses.size() < addresses.size()) {
            return false;
        }
        Map<Long, Boolean> isMetByArc = statuses.values().stream()
                .flatMap(status -> status.replicas().stream())
                .collect(Collectors.toMap(replica -> replica.arc().id(), condition::test, Boolean::logicalOr));
        int pendingCount = Collections.frequency(isMetByArc.values(), false);
        pendingReason = pendingCount + " arcs have no leader; 'arcstore status' shows the nodes that they wait for";
        return pendingCount == 0;
    }

    private Map<String, Response.NodeStatus> fetchStatuses(Collection<String> addresses) {
        Map<String, Response.NodeStatus> statuses = new LinkedHashMap<>();
        callNodes(addresses, new Request.GetNodeStatus(), STATUS_TIMEOUT).forEach((address, response) -> {
            if (response instanceof Response.ErrorResponse errorResponse) {
                pendingReason = "node " + address + ": " + errorResponse.message();
            } else {
                statuses.put(address, response.requireType(Response.NodeStatus.class));
            }
        });
        return statuses;
    }

    private <T extends Response> Map<String, T> callAll(
            List<String> addresses, Request request, Class<T> responseType) {
        Map<String, T> results = new LinkedHashMap<>();
        callNodes(addresses, request, CALL_TIMEOUT)
                .forEach((address, response) -> results.put(address, response.requireType(responseType)));
        return results;
    }

    private Map<String, Response> callNodes(Collection<String> addresses, Request request, Duration callTimeout) {
        Map<String, CompletableFuture<Response>> calls = new LinkedHashMap<>();
        addresses.forEach(address -> calls.put(address, client.callNodeAsync(address, request, callTimeout)));
        Map<String, Response> responses = new LinkedHashMap<>();
        calls.forEach((address, call) -> responses.put(address, call.join()));
        return responses;
    }
}
