package io.arcstore.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.cluster.Polling;
import io.arcstore.cli.cluster.Processes;
import io.arcstore.cli.cluster.TargetRelease;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.storage.log.SharedMemoryFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A local cluster of real processes, driven through the launcher. Starting takes seconds, so share one per test class. */
public final class TestCluster implements AutoCloseable {
    public static final Path LAUNCHER = Path.of(System.getProperty("arcstore.launcher"));

    private static final Pattern UUID_PATTERN = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
    private static final Map<String, String> UNFINISHED_FEATURES =
            Map.of(TargetRelease.UNFINISHED_FEATURES_VARIABLE, "true");
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);

    /** A node that answers later would be missing from the counters that a test compares. */
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(20);

    private final Path directory;
    private final PortRange ports;

    private TestCluster(Path directory, PortRange ports) {
        this.directory = directory;
        this.ports = ports;
    }

    /** Starts a cluster that can grow to 14 nodes. {@code options} are passed to {@code cluster start}. */
    public static TestCluster start(Path directory, int nodeCount, String... options) throws IOException {
        return startOnPorts(directory, PortRange.reserve(), nodeCount, options);
    }

    /** Like {@link #start}, with the unfinished features enabled. */
    public static TestCluster startWithUnfinishedFeatures(Path directory, int nodeCount, String... options)
            throws IOException {
        return startOnPorts(LAUNCHER, UNFINISHED_FEATURES, directory, PortRange.reserve(), nodeCount, options);
    }

    /** Like {@link #start}, with further environment variables for the processes. */
    public static TestCluster startWithEnvironment(Map<String, String> environment, Path directory, int nodeCount)
            throws IOException {
        return startOnPorts(LAUNCHER, environment, directory, PortRange.reserve(), nodeCount);
    }

    /** Starts the stopped cluster in {@code directory}, on the ports that it was created with, as after a reboot. */
    public static TestCluster startExisting(Path directory) throws IOException {
        return startExisting(LAUNCHER, directory);
    }

    public static TestCluster startExisting(Path launcher, Path directory) throws IOException {
        ClusterFile file = ClusterFile.load(directory);
        PortRange ports = PortRange.reserveWhenFree(URI.create(file.gateway()).getPort());
        for (String clusterId : findUuids(directory)) {
            for (ClusterFile.Node node : file.nodes()) {
                Files.deleteIfExists(getWatermarkFile(clusterId, node.id()));
            }
        }
        return startOnPorts(launcher, Map.of(), directory, ports, file.nodes().size());
    }

    /** The id of a stopped cluster is among them. */
    private static Set<String> findUuids(Path directory) throws IOException {
        Set<String> uuids = new HashSet<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                UUID_PATTERN
                        .matcher(Files.readString(file, ISO_8859_1))
                        .results()
                        .forEach(match -> uuids.add(match.group()));
            }
        }
        return uuids;
    }

    private static TestCluster startOnPorts(Path directory, PortRange ports, int nodeCount, String... options)
            throws IOException {
        return startOnPorts(LAUNCHER, Map.of(), directory, ports, nodeCount, options);
    }

    private static TestCluster startOnPorts(
            Path launcher,
            Map<String, String> environment,
            Path directory,
            PortRange ports,
            int nodeCount,
            String... options)
            throws IOException {
        TestCluster cluster = new TestCluster(directory, ports);
        List<String> arguments = new ArrayList<>(
                List.of("cluster", "start", "--nodes=" + nodeCount, "--base-port=" + cluster.ports.getPort(0)));
        arguments.addAll(List.of(options));
        if (arguments.stream().noneMatch(argument -> argument.startsWith("--memory"))) {
            arguments.add("--memory=768m");
        }
        ProcessBuilder builder = cluster.createBuilder(launcher, arguments.toArray(String[]::new));
        builder.environment().putAll(environment);
        CommandResult result = CommandResult.run(builder);
        if (result.exitCode() != 0) {
            cluster.close();
        }
        result.requireSuccess();
        return cluster;
    }

    /** Creates a cluster whose nodes and gateway run the release of {@code launcher}. */
    public static TestCluster startWithLauncher(Path launcher, Path directory, int nodeCount) throws IOException {
        return startOnPorts(launcher, Map.of(), directory, PortRange.reserve(), nodeCount);
    }

    /** Returns the file in /dev/shm that a reboot would delete. */
    public static Path getWatermarkFile(String clusterId, String nodeId) {
        return new SharedMemoryFile(Path.of("/dev/shm"), nodeId).getFile(clusterId);
    }

    /** Fails unless {@code condition} becomes true within two minutes. */
    public static void waitUntil(String description, BooleanSupplier condition) {
        assertThat(Polling.waitUntil(WAIT_TIMEOUT, condition)).as(description).isTrue();
    }

    /** Returns the leader of the first arc of {@code coordinate}, after any election that is in progress. */
    public static String waitForLeader(ArcstoreClient client, String coordinate) {
        List<String> leaderIds = new ArrayList<>();
        waitUntil(coordinate + " has a leader", () -> {
            String leaderId = client.locate(coordinate).arcs().getFirst().leader();
            return leaderId != null && leaderIds.add(leaderId);
        });
        return leaderIds.getFirst();
    }

    /** Runs {@code arcstore} with the {@code --directory} of this cluster after {@code arguments}. */
    public CommandResult run(String... arguments) {
        return CommandResult.run(createBuilder(LAUNCHER, arguments));
    }

    /** Returns a builder for {@code launcher}, with the {@code --directory} of this cluster after {@code arguments}. */
    public ProcessBuilder createBuilder(Path launcher, String... arguments) {
        ProcessBuilder builder = CommandResult.createBuilder(Map.of(), List.of(arguments));
        builder.command().set(0, launcher.toString());
        builder.command().add("--directory=" + directory);
        return builder;
    }

    /** Runs {@code cluster finalize-upgrade} so that it also enables the unfinished features. */
    public void enableUnfinishedFeatures() {
        ProcessBuilder builder = createBuilder(LAUNCHER, "cluster", "finalize-upgrade");
        builder.environment().putAll(UNFINISHED_FEATURES);
        CommandResult.run(builder).requireSuccess();
    }

    /** Restarts each node on {@code launcher}, by the documented rolling restart. */
    public void restartNodes(Path launcher, String... nodeIds) throws IOException {
        for (String nodeId : nodeIds) {
            stopNode(nodeId, "TERM");
            CommandResult.run(createBuilder(launcher, "cluster", "start-node", nodeId))
                    .requireSuccess();
        }
    }

    /** Sends {@code signal} once every arc keeps a majority without the node. */
    public void stopNode(String nodeId, String signal) throws IOException {
        run("node", "check-stop", nodeId, "--wait=120").requireSuccess();
        signalNode(nodeId, signal);
    }

    public ArcstoreClient connect() throws IOException {
        ClusterFile file = getFile();
        return ArcstoreClient.connect(file.toClientOptions(directory, file.token())
                .withReadTimeout(Duration.ofSeconds(60))
                .withWriteTimeout(Duration.ofSeconds(60))
                .withStatusTimeout(STATUS_TIMEOUT));
    }

    public Path getDirectory() {
        return directory;
    }

    public ClusterFile getFile() throws IOException {
        return ClusterFile.load(directory);
    }

    public ClusterFile.Node getNode(String nodeId) throws IOException {
        return getFile().nodes().stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the log of a node, or of {@code gateway}. */
    public String readLog(String processName) throws IOException {
        return Files.readString(directory.resolve("logs").resolve(processName + ".log"));
    }

    /** Sends a signal such as STOP or CONT. After KILL and TERM, waits until the process has exited. */
    public void signalNode(String nodeId, String signal) throws IOException {
        signalNodes(List.of(nodeId), signal);
    }

    /** Like {@link #signalNode}, with one command for all of {@code nodeIds}. */
    public void signalNodes(List<String> nodeIds, String signal) throws IOException {
        List<ProcessHandle> processes = new ArrayList<>();
        StringBuilder command = new StringBuilder("kill -" + signal);
        for (String nodeId : nodeIds) {
            processes.add(ProcessHandle.of(getNode(nodeId).pid()).orElseThrow());
            command.append(' ').append(processes.getLast().pid());
        }
        Process kill = new ProcessBuilder("bash", "-c", command.toString()).start();
        assertThat(kill.onExit().join().exitValue()).isZero();
        if (signal.equals("KILL") || signal.equals("TERM")) {
            waitUntil("the nodes " + nodeIds + " exit", () -> processes.stream().allMatch(Processes::hasExited));
        }
    }

    @Override
    public void close() throws IOException {
        try (ports) {
            if (ClusterFile.exists(directory)) {
                run("cluster", "stop").requireSuccess();
            }
        }
    }
}
