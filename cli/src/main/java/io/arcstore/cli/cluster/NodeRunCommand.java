package io.arcstore.cli.cluster;

import io.arcstore.cli.console.BufferedErrorStream;
import io.arcstore.cli.security.NodeCredentialFiles;
import io.arcstore.client.Addresses;
import io.arcstore.client.options.TokenOptions;
import io.arcstore.model.Member;
import io.arcstore.server.CodePreloader;
import io.arcstore.server.HugePages;
import io.arcstore.server.NativeHeapTrimmer;
import io.arcstore.server.NodeRunner;
import io.arcstore.server.net.NodeConfiguration;
import io.arcstore.server.security.NodeCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "run",
        description = "Run one storage node in the foreground. On SIGTERM it hands over its leaderships and stops.",
        mixinStandardHelpOptions = true,
        sortOptions = false)
public final class NodeRunCommand implements Callable<Integer> {
    private static final long STOP_TIMEOUT_SECONDS = 20;

    /** A smaller node has no native memory to spare for code that it may never run. */
    private static final long MIN_PRELOAD_HEAP_BYTES = 1 << 30;

    /** From this size on, the launcher selects ZGC. */
    private static final long MIN_HUGE_PAGE_HEAP_BYTES = 512 << 20;

    /** A larger node has room for its free native memory, whose trim would take too long. */
    private static final long MIN_UNTRIMMED_HEAP_BYTES = 1 << 30;

    @Option(
            names = "--id",
            required = true,
            paramLabel = "ID",
            description = "The name of the node, unique in its cluster.")
    private String nodeId = "";

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "D",
            description = "Where the node stores its data.")
    private Path dataDirectory = Path.of("");

    @Option(
            names = "--address",
            paramLabel = "HOST:PORT",
            description = "Where clients and peers reach the node. Default: ${DEFAULT-VALUE}.")
    private String address = "127.0.0.1:7401";

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "The address to bind. Default: --address.")
    private @Nullable String listenAddress;

    @Option(
            names = "--seeds",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Some nodes of the cluster to join.")
    private List<String> seeds = new ArrayList<>();

    @Option(
            names = "--zone",
            paramLabel = "Z",
            description = "Replicas of an arc avoid sharing a zone. Default: z1 for a new node.")
    private @Nullable String zone;

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            description = "Replicas of an arc avoid sharing a machine. Default: the host of --address.")
    private @Nullable String machine;

    @Option(
            names = "--weight",
            paramLabel = "W",
            description = "The relative share of the data when the node joins. Default: ${DEFAULT-VALUE}.")
    private double weight = 1;

    /** The launcher turns it into the heap size, from which the node derives its budgets. */
    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = MemorySize.class,
            description = "All memory of the process, such as 8g; at least 512m. Default: half of the machine.")
    @SuppressWarnings("UnusedVariable")
    private @Nullable String memory;

    /**
     * Read by the launcher too. It saves about a second per GiB and the preloading of code at the start, and memory while idle.
     * It is off because a growing heap stalls the event loop; turn it on for development. See journal/garbage-collector.md.
     */
    @Option(
            names = "--lazy-heap",
            description = "Allocates the heap and loads code on demand, not at the start. Both delay requests.")
    private boolean isHeapLazy;

    @Option(
            names = "--tls-directory",
            paramLabel = "D",
            description =
                    "This node's directory from 'certificates create', which also has the root token. Required off loopback.")
    private @Nullable Path tlsDirectory;

    @Mixin
    private final TokenOptions tokenOptions = new TokenOptions();

    @Override
    public Integer call() throws IOException {
        NodeConfiguration configuration = createConfiguration();
        Runnable logFlusher = BufferedErrorStream.install();
        NodeRunner runner = new NodeRunner(configuration);
        CompletableFuture<Integer> exitCode = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            runner.requestStop();
            // A start can wait for disk space without end, and may be abandoned at any step.
            int finalExitCode = exitCode.orTimeout(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .exceptionally(_ -> runner.isStarting() ? ExitCode.OK : ExitCode.SOFTWARE)
                    .join();
            logFlusher.run();
            // Without halt, the exit code after a signal is 128 plus its number.
            Runtime.getRuntime().halt(finalExitCode);
        }));
        try {
            if (!isHeapLazy && configuration.heapBytes() >= MIN_PRELOAD_HEAP_BYTES) {
                CodePreloader.preloadNodeCode();
            }
            if (!isHeapLazy && configuration.heapBytes() >= MIN_HUGE_PAGE_HEAP_BYTES) {
                HugePages.startCollapsing();
                if (configuration.heapBytes() < MIN_UNTRIMMED_HEAP_BYTES) {
                    NativeHeapTrimmer.startTrimming(2 * configuration.heapBytes());
                }
            }
            runner.runNode();
            exitCode.complete(ExitCode.OK);
        } finally {
            exitCode.complete(ExitCode.SOFTWARE);
        }
        return ExitCode.OK;
    }

    /** Debian maps the machine's own name to 127.0.1.1, where no other machine arrives. With TLS, such a name means all interfaces. */
    static InetSocketAddress selectListenAddress(InetSocketAddress resolved, boolean usesTls) {
        String literal = resolved.getAddress().getHostAddress();
        boolean isOwnName =
                literal.equals("127.0.1.1") && !resolved.getHostString().equals(literal);
        return usesTls && isOwnName ? new InetSocketAddress(resolved.getPort()) : resolved;
    }

    private NodeConfiguration createConfiguration() throws IOException {
        String host = Addresses.parseAddress(address).getHostString();
        NodeCredentials credentials = NodeCredentialFiles.loadAndFollow(tlsDirectory, host, tokenOptions);
        Member member = new Member(
                nodeId,
                address,
                Objects.requireNonNullElse(zone, "z1"),
                Objects.requireNonNullElse(machine, host),
                weight,
                false);
        return new NodeConfiguration(
                member,
                listenAddress == null
                        ? selectListenAddress(Addresses.resolveAddress(address), tlsDirectory != null)
                        : Addresses.resolveAddress(listenAddress),
                dataDirectory,
                seeds,
                credentials,
                MemorySize.requireHeapBytes(),
                zone != null,
                machine != null);
    }
}
