package io.arcstore.cli.security;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.PortRange;
import io.arcstore.client.ClientOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;

/** Nodes and a gateway that are set up as on separate machines: each process has its own copy of its TLS directory. */
final class TlsDeployment implements AutoCloseable {
    static final String GATEWAY = "gateway";

    private static final String HOST = "127.0.0.1";

    private final Path directory;
    private final int nodeCount;
    private final PortRange ports = PortRange.reserve();
    private final Map<String, Process> processes = new HashMap<>();

    TlsDeployment(Path directory, int nodeCount) throws IOException {
        this.directory = directory;
        this.nodeCount = nodeCount;
    }

    void startNodes() throws IOException {
        CommandResult.run(
                        Map.of(),
                        List.of(
                                "certificates",
                                "create",
                                "--output=" + getAuthority(),
                                "--nodes=" + HOST,
                                "--gateways=" + HOST))
                .requireSuccess();
        copyAllFiles();
        for (int number = 1; number <= nodeCount; number++) {
            startNode(number, Map.of());
        }
        runAsRoot("cluster", "init").requireSuccess();
    }

    /** Starts the node, after it has killed any earlier process of it. */
    void startNode(int number, Map<String, String> environment) throws IOException {
        startProcess(
                "n" + number,
                environment,
                "node",
                "run",
                "--id=n" + number,
                "--address=" + ports.getAddress(number),
                "--data-directory=" + directory.resolve("data" + number),
                "--memory=768m");
    }

    void startGateway() throws IOException {
        Path tlsDirectory = directory.resolve(GATEWAY);
        startProcess(
                GATEWAY,
                Map.of(),
                "gateway",
                "run",
                "--port=" + ports.getPort(0),
                "--ca-file=" + tlsDirectory.resolve("ca.crt"),
                "--token-file=" + Files.writeString(getGatewayTokenFile(), createToken(GATEWAY)));
    }

    String createToken(String name) {
        return runAsRoot("token", "create", name, "--role=write")
                .requireSuccess()
                .strip();
    }

    CommandResult runAsRoot(String... arguments) {
        return CommandResult.run(
                Map.of(),
                addOptions(
                        arguments,
                        "--ca-file=" + getAuthority().resolve("ca.crt"),
                        "--token-file=" + getAuthority().resolve("root.token")));
    }

    CommandResult runWithAuthority(String... arguments) {
        return CommandResult.run(Map.of(), addOptions(arguments, "--output=" + getAuthority()));
    }

    void copyFiles(String processName) throws IOException {
        Path source = getAuthority().resolve(processName.equals(GATEWAY) ? "gateways" : "nodes", HOST);
        FileUtils.copyDirectory(source.toFile(), directory.resolve(processName).toFile());
    }

    void copyAllFiles() throws IOException {
        copyFiles(GATEWAY);
        for (int number = 1; number <= nodeCount; number++) {
            copyFiles("n" + number);
        }
    }

    Path getAuthority() {
        return directory.resolve("pki");
    }

    Path getGatewayTokenFile() {
        return directory.resolve("gateway.token");
    }

    String getGatewayUrl() {
        return "https://" + ports.getAddress(0);
    }

    List<String> getSeeds() {
        return IntStream.rangeClosed(1, nodeCount).mapToObj(ports::getAddress).toList();
    }

    ClientOptions getClientOptions(String token) {
        return ClientOptions.of(getSeeds(), token).withCaFile(getAuthority().resolve("ca.crt"));
    }

    String readRootToken() throws IOException {
        return Files.readString(getAuthority().resolve("root.token")).strip();
    }

    String readLog(String processName) {
        try {
            return Files.readString(directory.resolve(processName + ".log"));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public void close() throws IOException {
        processes.values().forEach(TlsDeployment::killProcess);
        ports.close();
    }

    private void startProcess(String name, Map<String, String> environment, String... arguments) throws IOException {
        if (processes.containsKey(name)) {
            killProcess(processes.get(name));
        }
        processes.put(
                name,
                CommandResult.createBuilder(
                                environment, addOptions(arguments, "--tls-directory=" + directory.resolve(name)))
                        .redirectErrorStream(true)
                        .redirectOutput(directory.resolve(name + ".log").toFile())
                        .start());
    }

    private List<String> addOptions(String[] arguments, String... options) {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addAll(List.of(options));
        command.add("--seeds=" + String.join(",", getSeeds()));
        return command;
    }

    private static void killProcess(Process process) {
        process.destroyForcibly().onExit().join();
    }
}
