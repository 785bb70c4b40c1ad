package io.arcstore.cli.cluster;

import io.arcstore.client.options.ClusterFile;
import io.arcstore.client.options.TokenOptions;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds, launches and stops the processes of a local cluster. They outlive the command that launched them. */
final class LocalProcesses {
    private static final int SEED_COUNT = 8;
    private static final String ERROR_PREFIX = "arcstore: ";

    private final ClusterDirectory directory;
    private final Map<String, Process> launched = new LinkedHashMap<>();
    private String javaOptions = "";
    private boolean isStopped;

    LocalProcesses(ClusterDirectory directory) {
        this.directory = directory;
    }

    void setJavaOptions(String options) {
        javaOptions = options;
    }

    /** Launches the selected nodes that are not running, and returns {@code file} with their process ids. */
    ClusterFile launchNodes(ClusterFile file, Predicate<ClusterFile.Node> isSelected, boolean hasSeeds)
            throws IOException {
        directory.restrictPermissions();
        directory.requireAcceptedToken(file.token());
        Path memoryFile = directory.getMemoryFile();
        String memory = Files.exists(memoryFile)
                ? Files.readString(memoryFile).strip()
                : MemorySize.computeDefault(file.nodes().size());
        List<String> seeds =
                file.seeds().stream().limit(hasSeeds ? SEED_COUNT : 0).toList();
        // A JVM sizes its compiler and collector thread pools as if it had the machine to itself.
        if (file.nodes().size() > Runtime.getRuntime().availableProcessors()) {
            javaOptions += " -XX:ActiveProcessorCount=2";
        }
        List<ClusterFile.Node> nodes = new ArrayList<>();
        for (ClusterFile.Node node : file.nodes()) {
            nodes.add(isSelected.test(node) && findNode(node).isEmpty() ? launchNode(node, memory, seeds) : node);
        }
        return file.withNodes(nodes);
    }

    /** Launches the gateway unless it is running, and returns {@code file} with its process id. */
    ClusterFile launchGateway(ClusterFile file) throws IOException {
        if (findGateway(file).isPresent()) {
            return file;
        }
        String port = String.valueOf(URI.create(file.gateway()).getPort());
        long pid = launchProcess(
                "gateway",
                List.of(
                        "gateway",
                        "run",
                        "--directory",
                        directory.getPath().toString(),
                        "--port",
                        port,
                        "--audit-directory",
                        directory.getGatewayAuditDirectory().toString()));
        return file.withGatewayPid(pid);
    }

    Optional<ProcessHandle> findNode(ClusterFile.Node node) {
        return Processes.findProcess(node.pid(), "--data-directory", directory.getDataDirectory(node.id()));
    }

    /** Throws the error of a process that this object has launched and that has exited. */
    void checkLaunched() {
        launched.forEach((name, process) -> {
            if (!process.isAlive()) {
                Path logFile = directory.getLogFile(name);
                throw new ArcstoreException(
                        ErrorCode.UNAVAILABLE,
                        name + " exited with code " + process.exitValue() + ": " + readError(logFile) + " (see "
                                + logFile + ")");
            }
        });
    }

    /** Stops checking the launched processes of {@code names} that have exited, and returns whether there was one. */
    synchronized boolean forgetExited(List<String> names) {
        return launched.entrySet()
                .removeIf(entry ->
                        names.contains(entry.getKey()) && !entry.getValue().isAlive());
    }

    synchronized boolean hasExited(String name) {
        Process process = launched.get(name);
        return process != null && !process.isAlive();
    }

    synchronized void stopLaunched() {
        isStopped = true;
        Processes.stopProcesses(
                launched.values().stream().map(Process::toHandle).toList());
    }

    /** Returns the number of processes that were running. */
    int stopAll(ClusterFile file) {
        List<ProcessHandle> processes = Stream.concat(
                        findGateway(file).stream(), file.nodes().stream().flatMap(node -> findNode(node).stream()))
                .toList();
        Processes.stopProcesses(processes);
        return processes.size();
    }

    private ClusterFile.Node launchNode(ClusterFile.Node node, String memory, List<String> seeds) throws IOException {
        String dataDirectory = directory.getDataDirectory(node.id()).toString();
        List<String> arguments =
                new ArrayList<>(List.of("node", "run", "--id", node.id(), "--data-directory", dataDirectory));
        arguments.addAll(List.of("--address", node.address(), "--zone", node.zone(), "--memory", memory));
        if (!Files.exists(directory.getMemoryFile())) {
            arguments.add("--lazy-heap");
        }
        Path tlsDirectory = directory.getTlsDirectory();
        if (Files.exists(tlsDirectory)) {
            arguments.addAll(List.of("--tls-directory", tlsDirectory.toString()));
        }
        if (!seeds.isEmpty()) {
            arguments.addAll(List.of("--seeds", String.join(",", seeds)));
        }
        return new ClusterFile.Node(
                node.id(), launchProcess(node.id(), arguments), node.address(), dataDirectory, node.zone());
    }

    private synchronized long launchProcess(String name, List<String> arguments) throws IOException {
        if (isStopped) {
            throw new IOException("cannot launch " + name + ", because the cluster is stopping");
        }
        String launcher = Objects.requireNonNull(
                System.getProperty("arcstore.launcher"),
                "the property arcstore.launcher is not set; use the arcstore script");
        Path logFile = directory.getLogFile(name);
        Files.createDirectories(Objects.requireNonNull(logFile.getParent()));
        ProcessBuilder builder = new ProcessBuilder("setsid", launcher)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        builder.command().addAll(arguments);
        builder.environment()
                .put(TokenOptions.ENVIRONMENT_VARIABLE, directory.loadFile().token());
        builder.environment().put("ARCSTORE_SKIP_BUILD", "1");
        builder.environment().merge("ARCSTORE_JAVA_OPTIONS", javaOptions, (inherited, own) -> own + " " + inherited);
        Process process = builder.start();
        launched.put(name, process);
        return process.pid();
    }

    private Optional<ProcessHandle> findGateway(ClusterFile file) {
        return Processes.findProcess(file.gatewayPid(), "--directory", directory.getPath());
    }

    /** Returns the last error message of the command in {@code logFile}, or else its last line. */
    private static String readError(Path logFile) {
        try (Stream<String> lines = Files.lines(logFile)) {
            return lines.filter(line -> !line.startsWith("\t"))
                    .reduce("", (_, line) -> line)
                    .replaceFirst("^" + ERROR_PREFIX + "([A-Z_]+: )?", "");
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
