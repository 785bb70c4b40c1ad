package io.arcstore.cli.cluster;

import io.arcstore.cli.security.CertificateAuthority;
import io.arcstore.cli.security.Secrets;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.MemberValidator;
import io.arcstore.protocol.ControllerResponse;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations on a cluster whose processes all run on this machine. */
public final class LocalCluster {
    private static final int TOPOLOGY_SOURCE_COUNT = 3;
    private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(3650);
    private static final Duration TOPOLOGY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);

    private final ClusterDirectory directory;
    private final LocalProcesses processes;
    private boolean usesTls;

    LocalCluster(Path path) throws IOException {
        directory = new ClusterDirectory(path);
        processes = new LocalProcesses(directory);
    }

    /**
     * Waits for the processes of {@code removedIds} to exit, and drops them from the {@code cluster.json} in {@code path}.
     * A process that keeps running, such as a paused one, stays listed, so that {@code cluster stop} finds it.
     */
    public static void forgetRemovedNodes(Path path, List<String> removedIds) throws IOException {
        LocalCluster cluster = new LocalCluster(path);
        List<ClusterFile.Node> removedNodes = cluster.directory.loadFile().nodes().stream()
                .filter(node -> removedIds.contains(node.id()))
                .toList();
        if (!removedNodes.isEmpty()) {
            Polling.waitUntil(
                    EXIT_TIMEOUT,
                    () -> removedNodes.stream().map(cluster.processes::findNode).allMatch(Optional::isEmpty));
            cluster.forgetNodes(removedIds);
        }
    }

    /** Replaces the token in the {@code cluster.json} in {@code path}, where commands and the gateway read it. */
    public static void replaceToken(Path path, String token) throws IOException {
        new ClusterDirectory(path).updateFile(file -> file.withToken(token));
    }

    /** Sets whether {@link #createCluster} creates certificates, which the nodes then use. */
    void setUsesTls(boolean isEnabled) {
        usesTls = isEnabled;
    }

    void setJavaOptions(String options) {
        processes.setJavaOptions(options);
    }

    /** Stops the processes that this object has launched. Any thread may call it. */
    void stopLaunchedProcesses() {
        processes.stopLaunched();
    }

    ClusterFile createCluster(
            int nodeCount, int basePort, int zoneCount, CreationOptions creation, @Nullable String memory)
            throws IOException {
        List<ClusterFile.Node> nodes = IntStream.range(0, nodeCount)
                .mapToObj(index -> directory.describeNode(index + 1, basePort, "z" + (index % zoneCount + 1)))
                .toList();
        MemberValidator.validateMembers(creation.toSettings(nodeCount), toMembers(nodes, 1));
        String token = Secrets.generateSecret();
        if (usesTls) {
            CertificateAuthority authority =
                    CertificateAuthority.openOrCreate(directory.getCertificatesDirectory(), token);
            authority.issueForNode(ClusterDirectory.HOST, CERTIFICATE_VALIDITY);
            token = authority.readRootTokens().getFirst();
        }
        ClusterFile file = new ClusterFile(
                "http://" + ClusterDirectory.HOST + ":" + basePort, 0, token, getAddresses(nodes), nodes);
        file.requireOwnNodes(directory.getPath());
        directory.createFile(file);
        return startProcesses(creation, memory, true);
    }

    /** {@code creation} applies only if the creation of the cluster was interrupted. */
    ClusterFile restartCluster(CreationOptions creation, @Nullable String memory) throws IOException {
        directory.loadFile().requireOwnNodes(directory.getPath());
        forgetNodes(fetchRemovedNodeIds());
        return startProcesses(creation, memory, false);
    }

    /** Drops the launched nodes that have exited because they were removed, which only a running node can tell. Returns whether there was one. */
    private boolean forgetExitedRemovedNodes() throws IOException {
        ClusterFile file = directory.loadFile();
        if (file.nodes().stream().noneMatch(node -> processes.hasExited(node.id()))) {
            return false;
        }
        try (ClusterStartup startup = openStartup()) {
            List<String> removedIds = new ArrayList<>();
            // Any topology proves a removal, but only the controller's disproves one.
            Polling.waitUntil(TOPOLOGY_TIMEOUT, () -> {
                if (file.nodes().stream().map(processes::findNode).allMatch(Optional::isEmpty)) {
                    return true;
                }
                Optional<Topology> confirmed = startup.findConfirmedTopology();
                removedIds.clear();
                confirmed
                        .or(() -> startup.findTopology(file.seeds()))
                        .ifPresent(topology ->
                                removedIds.addAll(topology.getCluster().removedNodeIds()));
                return confirmed.isPresent() || removedIds.stream().anyMatch(processes::hasExited);
            });
            boolean hasRemovedNode = processes.forgetExited(removedIds);
            forgetNodes(removedIds);
            return hasRemovedNode;
        }
    }

    ClusterFile startNode(String nodeId) throws IOException {
        directory.loadFile().requireOwnNodes(directory.getPath());
        if (fetchRemovedNodeIds().contains(nodeId)) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "node " + nodeId
                            + " was removed from the cluster and cannot join again; 'arcstore cluster add' starts a new node");
        }
        Predicate<ClusterFile.Node> isSelected = node -> node.id().equals(nodeId);
        List<String> addresses = getAddresses(
                directory.loadFile().nodes().stream().filter(isSelected).toList());
        if (addresses.isEmpty()) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, "unknown node " + nodeId + " in " + directory.getPath());
        }
        ClusterFile file = directory.updateFile(current -> processes.launchNodes(current, isSelected, true));
        try (ClusterStartup startup = openStartup()) {
            startup.awaitNodes(addresses, _ -> true);
        }
        return file;
    }

    /** Adds the nodes in one epoch, after all of them have started. */
    List<ClusterFile.Node> addNodes(int nodeCount, @Nullable String zone, double weight) throws IOException {
        var _ = previewAddition(nodeCount, zone, weight);
        List<ClusterFile.Node> added = new ArrayList<>();
        try (ClusterStartup startup = openStartup()) {
            List<String> removedIds = startup.fetchConfirmedRemovedIds();
            List<ClusterFile.Node> nodes = directory
                    .updateFile(file -> {
                        added.addAll(describeNewNodes(file, removedIds, nodeCount, zone));
                        return processes.launchNodes(
                                file.withNodes(Stream.concat(file.nodes().stream(), added.stream())
                                        .toList()),
                                added::contains,
                                false);
                    })
                    .nodes();
            try {
                startup.awaitNodes(getAddresses(added), _ -> true);
            } catch (ArcstoreException failure) {
                processes.stopLaunched();
                forgetNodes(added.stream().map(ClusterFile.Node::id).toList());
                throw failure;
            }
            startup.addMembers(toMembers(added, weight), false);
            startup.awaitNodes(getAddresses(added), status -> status.epoch() > 0);
            return nodes.subList(nodes.size() - nodeCount, nodes.size());
        }
    }

    ControllerResponse.PlanPreview previewAddition(int nodeCount, @Nullable String zone, double weight)
            throws IOException {
        try (ClusterStartup startup = openStartup()) {
            List<ClusterFile.Node> nodes =
                    describeNewNodes(directory.loadFile(), startup.fetchConfirmedRemovedIds(), nodeCount, zone);
            return startup.addMembers(toMembers(nodes, weight), true).requireType(ControllerResponse.PlanPreview.class);
        }
    }

    /** Returns the number of processes that were running. */
    int stopCluster() throws IOException {
        List<String> removedIds = fetchRemovedNodeIds();
        int processCount = processes.stopAll(directory.loadFile());
        forgetNodes(removedIds);
        return processCount;
    }

    private ClusterFile startProcesses(CreationOptions creation, @Nullable String memory, boolean isNew)
            throws IOException {
        if (memory != null) {
            Files.writeString(directory.getMemoryFile(), memory);
        }
        boolean isCreated = !Files.exists(directory.getCreationMarker());
        directory.updateFile(current -> processes.launchGateway(processes.launchNodes(current, _ -> true, isCreated)));
        while (true) {
            try {
                return awaitCluster(creation, isCreated, isNew);
            } catch (ArcstoreException failure) {
                if (!isCreated || !forgetExitedRemovedNodes()) {
                    throw failure;
                }
            }
        }
    }

    private ClusterFile awaitCluster(CreationOptions creation, boolean isCreated, boolean isNew) throws IOException {
        ClusterFile file = directory.loadFile();
        try (ClusterStartup startup = openStartup()) {
            try {
                if (isCreated) {
                    startup.awaitMembers(file.seeds());
                } else {
                    startup.awaitNodes(file.seeds(), _ -> true);
                }
                startup.awaitGateway(file.gateway() + "/health");
            } catch (ArcstoreException failure) {
                if (isNew) {
                    processes.stopLaunched();
                    Files.delete(directory.getPath().resolve(ClusterFile.FILE_NAME));
                }
                throw failure;
            }
            if (!isCreated) {
                startup.initializeCluster(
                        file.seeds(), creation.toSettings(file.nodes().size()));
                Files.deleteIfExists(directory.getCreationMarker());
            }
            startup.awaitArcs(file.seeds());
            startup.awaitGateway(file.gateway() + "/ready");
            String clusterId = startup.fetchClusterId();
            directory.updateFile(current -> current.withClusterId(clusterId));
        }
        return directory.loadFile();
    }

    private List<ClusterFile.Node> describeNewNodes(
            ClusterFile file, List<String> removedIds, int nodeCount, @Nullable String zone) {
        Set<String> usedIds = new HashSet<>(removedIds);
        Map<String, Integer> zoneSizes = new TreeMap<>();
        for (ClusterFile.Node node : file.nodes()) {
            if (usedIds.add(node.id())) {
                zoneSizes.merge(node.zone(), 1, Integer::sum);
            }
        }
        List<ClusterFile.Node> nodes = new ArrayList<>();
        for (int number = 1; nodes.size() < nodeCount; number++) {
            String nodeZone = zone != null
                    ? zone
                    : Collections.min(zoneSizes.entrySet(), Map.Entry.comparingByValue())
                            .getKey();
            ClusterFile.Node node =
                    directory.describeNode(number, URI.create(file.gateway()).getPort(), nodeZone);
            if (!usedIds.contains(node.id())) {
                nodes.add(node);
                zoneSizes.merge(nodeZone, 1, Integer::sum);
            }
        }
        return nodes;
    }

    /** Asks a few running nodes, and returns an empty list if none answers. */
    private List<String> fetchRemovedNodeIds() throws IOException {
        List<ClusterFile.Node> running = directory.loadFile().nodes().stream()
                .filter(node -> processes.findNode(node).isPresent())
                .limit(TOPOLOGY_SOURCE_COUNT)
                .toList();
        if (running.isEmpty()) {
            return List.of();
        }
        try (ClusterStartup startup = openStartup(directory.loadFile().withNodes(running))) {
            return startup.findTopology(getAddresses(running))
                    .map(topology -> topology.getCluster().removedNodeIds())
                    .orElse(List.of());
        }
    }

    /** Drops those of {@code nodeIds} that are not running from {@code cluster.json}. */
    private void forgetNodes(List<String> nodeIds) throws IOException {
        directory.updateFile(file -> file.withNodes(file.nodes().stream()
                .filter(node ->
                        !nodeIds.contains(node.id()) || processes.findNode(node).isPresent())
                .toList()));
    }

    private ClusterStartup openStartup() throws IOException {
        return openStartup(directory.loadFile());
    }

    private ClusterStartup openStartup(ClusterFile file) {
        return new ClusterStartup(file.toClientOptions(directory.getPath(), file.token()), processes::checkLaunched);
    }

    private static List<String> getAddresses(List<ClusterFile.Node> nodes) {
        return nodes.stream().map(ClusterFile.Node::address).toList();
    }

    private static List<Member> toMembers(List<ClusterFile.Node> nodes, double weight) {
        return nodes.stream()
                .map(node -> new Member(node.id(), node.address(), node.zone(), ClusterDirectory.HOST, weight, false))
                .toList();
    }
}
