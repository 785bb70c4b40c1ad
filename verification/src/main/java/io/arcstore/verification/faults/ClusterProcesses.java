package io.arcstore.verification.faults;

import io.arcstore.client.ClientOptions;
import io.arcstore.client.options.ClusterFile;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.databind.json.JsonMapper;

/** The processes of a local cluster, controlled only through the launcher, {@code cluster.json} and signals. */
final class ClusterProcesses implements AutoCloseable {
    /** A removed node exits, or refuses to start, with this text. */
    private static final String REMOVAL_MESSAGE = " was removed from ";

    private static final String JAVA_OPTIONS_VARIABLE = "ARCSTORE_JAVA_OPTIONS";
    private static final String INHERITED_JAVA_OPTIONS = System.getenv().getOrDefault(JAVA_OPTIONS_VARIABLE, "");

    private final Path launcher;
    private final Path directory;
    private final Capabilities capabilities;
    private final Findings findings;
    private final Map<String, ProcessHandle> runningNodes = new ConcurrentSkipListMap<>();
    private final Set<String> registeredNodeIds = ConcurrentHashMap.newKeySet();
    private final Thread shutdownHook = new Thread(this::killAllProcesses);
    private volatile Optional<ProcessHandle> gateway = Optional.empty();
    private volatile Consumer<String> startListener = _ -> {};
    private volatile Function<String, Path> launcherSelector;
    private volatile String javaOptions = INHERITED_JAVA_OPTIONS;

    ClusterProcesses(Path launcher, Path directory, Capabilities capabilities, Findings findings) {
        this.launcher = launcher;
        this.launcherSelector = _ -> launcher;
        this.directory = directory;
        this.capabilities = capabilities;
        this.findings = findings;
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Makes the nodes that start later move their clients between I/O threads at any load. An inherited thread count takes precedence. */
    void cycleIoThreadCounts() {
        javaOptions = "-Darcstore.test.io-thread-counts=2,1,3,0 " + INHERITED_JAVA_OPTIONS;
    }

    /** Starts the cluster by a command that begins with {@code prefix}. */
    void startCluster(List<String> prefix, int nodeCount, int basePort) {
        startCluster(launcher, prefix, nodeCount, basePort);
    }

    /** The nodes also restart on the release of {@code initialLauncher}, until {@link #setLauncherSelector} is called. */
    void startCluster(Path initialLauncher, List<String> prefix, int nodeCount, int basePort) {
        launcherSelector = _ -> initialLauncher;
        runLauncher(
                        initialLauncher,
                        prefix,
                        "cluster",
                        "start",
                        "--nodes",
                        Integer.toString(nodeCount),
                        "--memory",
                        "1g",
                        "--base-port",
                        Integer.toString(basePort))
                .requireSuccess();
        ClusterFile file = loadClusterFile();
        gateway = ProcessHandle.of(file.gatewayPid());
        trackNewNodes(file.nodes().stream().map(ClusterFile.Node::id).toList(), initialLauncher);
    }

    /** Starts and joins one more node, and returns its id. */
    String addNode() {
        runLauncher("cluster", "add", "--nodes", "1").requireSuccess();
        String nodeId = loadClusterFile().nodes().getLast().id();
        trackNewNodes(List.of(nodeId), launcher);
        return nodeId;
    }

    /** Runs {@code ./arcstore} with {@code arguments} on this cluster. */
    CommandResult runLauncher(String... arguments) {
        return runLauncher(launcher, List.of(), arguments);
    }

    private CommandResult runLauncher(Path selectedLauncher, List<String> prefix, String... arguments) {
        List<String> command = new ArrayList<>(prefix);
        // Linux can share the CPU equally among sessions, and this one runs the load.
        command.add("setsid");
        command.addAll(List.of("env", JAVA_OPTIONS_VARIABLE + "=" + javaOptions, selectedLauncher.toString()));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--directory", directory.toString()));
        return CommandResult.runCommand(command);
    }

    /** Starts those of {@code nodeIds} that are not running, in parallel. */
    void startNodes(Collection<String> nodeIds) {
        nodeIds.stream()
                .filter(nodeId -> !runningNodes.containsKey(nodeId))
                .map(nodeId -> CompletableFuture.supplyAsync(() -> tryStartNode(nodeId), Thread::startVirtualThread))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList()
                .stream()
                .filter(result -> !result.standardError().contains(REMOVAL_MESSAGE))
                .forEach(CommandResult::requireSuccess);
    }

    /** {@code listener} gets the id of each node that is about to start. */
    void setStartListener(Consumer<String> listener) {
        startListener = listener;
    }

    /** {@code selector} gets the id of each node that is about to start, and returns the launcher for that start. */
    void setLauncherSelector(Function<String, Path> selector) {
        launcherSelector = selector;
    }

    /** Returns the launcher of this build. */
    Path getLauncher() {
        return launcher;
    }

    CommandResult tryStartNode(String nodeId) {
        startListener.accept(nodeId);
        Path nodeLauncher = launcherSelector.apply(nodeId);
        int port = getPort(nodeId);
        if (capabilities.hasFirewall() && registeredNodeIds.add(nodeId)) {
            Firewall.registerNode(port);
        }
        CommandResult result = runLauncher(
                nodeLauncher,
                capabilities.hasFirewall() ? Firewall.getCommandPrefix(port) : List.of(),
                "cluster",
                "start-node",
                nodeId);
        trackProcess(nodeId, nodeLauncher);
        return result;
    }

    /** Sends SIGKILL to all of {@code nodeIds} before it waits for any. Each must not have exited by itself. */
    void killNodes(Collection<String> nodeIds) {
        checkForCrashes();
        killNodesIfRunning(nodeIds);
    }

    void killNodesIfRunning(Collection<String> nodeIds) {
        stopNodes(nodeIds, ProcessHandle::destroyForcibly);
    }

    void terminateNode(String nodeId) {
        sendSignal(nodeId, "CONT");
        stopNodes(List.of(nodeId), ProcessHandle::destroy);
    }

    private void stopNodes(Collection<String> nodeIds, Consumer<ProcessHandle> signalProcess) {
        List<ProcessHandle> processes = nodeIds.stream()
                .map(runningNodes::remove)
                .filter(Objects::nonNull)
                .toList();
        processes.forEach(signalProcess);
        Waits.waitUntilEmpty(
                nodeIds + " to exit",
                () -> processes.stream()
                        .filter(ClusterProcesses::isRunning)
                        .map(ProcessHandle::toString)
                        .toList());
    }

    /** Sends {@code signal}, such as STOP, to the node if it is running. */
    void sendSignal(String nodeId, String signal) {
        ProcessHandle process = runningNodes.get(nodeId);
        if (process != null && isRunning(process)) {
            CommandResult.runCommand(List.of("sh", "-c", "kill -" + signal + " " + process.pid()));
        }
    }

    /** Reports each node that has exited without being killed or removed. */
    void checkForCrashes() {
        runningNodes.forEach((nodeId, process) -> {
            boolean isRunning = isRunning(process);
            findings.checkPromise(
                    Promise.STABILITY,
                    isRunning || hasLoggedRemoval(nodeId),
                    () -> "node " + nodeId + " exited by itself; see its log in " + directory);
            if (!isRunning) {
                runningNodes.remove(nodeId);
            }
        });
    }

    /** Requires {@code cluster scrub} to report that nothing remains damaged. The cluster has recovered. */
    void checkScrub() {
        CommandResult result = runLauncher("cluster", "scrub", "--json");
        findings.logEvent("scrub: " + result.standardOutput().strip());
        // File checksums detect every injected fault, so replicas that differ have diverged for another reason.
        boolean isClean = result.isSuccess()
                && JsonMapper.shared()
                                .readTree(result.standardOutput())
                                .required("mismatch_count")
                                .asLong()
                        == 0;
        findings.checkPromise(Promise.REPAIR, isClean, result::toString);
    }

    boolean isNodeRunning(String nodeId) {
        ProcessHandle process = runningNodes.get(nodeId);
        return process != null && isRunning(process);
    }

    Map<String, Long> getPeakResidentMebibytes() throws IOException {
        Map<String, Long> sizes = new TreeMap<>();
        for (Map.Entry<String, ProcessHandle> node : runningNodes.entrySet()) {
            Files.readAllLines(Path.of("/proc/" + node.getValue().pid() + "/status")).stream()
                    .filter(line -> line.startsWith("VmHWM:"))
                    .forEach(line -> sizes.put(node.getKey(), Long.parseLong(line.replaceAll("[^0-9]", "")) >> 10));
        }
        return sizes;
    }

    ClientOptions getClientOptions() {
        ClusterFile file = loadClusterFile();
        return ClientOptions.of(file.seeds(), file.token());
    }

    URI getGateway() {
        return URI.create(loadClusterFile().gateway());
    }

    Path getDirectory() {
        return directory;
    }

    Path getDataDirectory(String nodeId) {
        return Path.of(getNode(nodeId).dataDirectory());
    }

    private ClusterFile.Node getNode(String nodeId) {
        return loadClusterFile().nodes().stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    int getPort(String nodeId) {
        return URI.create("tcp://" + getNode(nodeId).address()).getPort();
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        killAllProcesses();
    }

    private void killAllProcesses() {
        gateway.ifPresent(ProcessHandle::destroyForcibly);
        killNodesIfRunning(List.copyOf(runningNodes.keySet()));
    }

    /** Restarts the nodes if they need a volume, or the group id for the firewall that only {@link #tryStartNode} sets. */
    private void trackNewNodes(List<String> nodeIds, Path nodeLauncher) {
        nodeIds.forEach(nodeId -> trackProcess(nodeId, nodeLauncher));
        if (!capabilities.equals(Capabilities.NONE)) {
            killNodes(nodeIds);
            if (capabilities.canMount()) {
                nodeIds.forEach(nodeId -> new NodeVolume(getDataDirectory(nodeId)).mountImage());
            }
            startNodes(nodeIds);
        }
    }

    private void trackProcess(String nodeId, Path nodeLauncher) {
        ProcessHandle.of(getNode(nodeId).pid())
                .filter(process -> process.info().commandLine().orElse("").contains(nodeLauncher.toString()))
                .ifPresent(process -> runningNodes.put(nodeId, process));
    }

    /** A zombie counts as alive until init reaps it, but it has released its files once it has only one thread. */
    private static boolean isRunning(ProcessHandle process) {
        String[] threadIds = new File("/proc/" + process.pid() + "/task").list();
        return process.isAlive() && (threadIds == null || threadIds.length > 1);
    }

    private boolean hasLoggedRemoval(String nodeId) {
        try {
            return Files.readString(directory.resolve("logs", nodeId + ".log")).contains(REMOVAL_MESSAGE);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private ClusterFile loadClusterFile() {
        try {
            return ClusterFile.load(directory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
