package io.arcstore.bench;

import io.arcstore.bench.checkout.CheckoutCommand;
import io.arcstore.bench.checkout.KeyedWritesCommand;
import io.arcstore.bench.driver.ArcstoreDriver;
import io.arcstore.bench.driver.ClientGroup;
import io.arcstore.bench.driver.Driver;
import io.arcstore.bench.driver.HttpPageReader;
import io.arcstore.bench.driver.MongodbDriver;
import io.arcstore.bench.driver.MongodbDriver.ReadGuarantee;
import io.arcstore.bench.driver.Peer;
import io.arcstore.bench.driver.PostgresqlDriver;
import io.arcstore.bench.driver.ProcessCpu;
import io.arcstore.bench.fleet.BreakdownCommand;
import io.arcstore.bench.fleet.EchoCommand;
import io.arcstore.bench.fleet.EpochsCommand;
import io.arcstore.bench.fleet.FloorCommand;
import io.arcstore.bench.fleet.MergeCommand;
import io.arcstore.bench.fleet.SampleCommand;
import io.arcstore.bench.fleet.WatchCommand;
import io.arcstore.bench.heavy.HeavyUsersCommand;
import io.arcstore.bench.operations.OperationsCommand;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.client.options.ClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.core.JacksonException;

/** {@code arcstore bench}. Exits with 1 if an answer was wrong or the run failed; request errors are only reported. */
@Command(
        name = "bench",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        subcommands = {
            OperationsCommand.class,
            HeavyUsersCommand.class,
            CheckoutCommand.class,
            KeyedWritesCommand.class,
            MergeCommand.class,
            WatchCommand.class,
            EpochsCommand.class,
            EchoCommand.class,
            FloorCommand.class,
            SampleCommand.class,
            BreakdownCommand.class
        },
        description = "Run the marketplace workload in open loop and check every answer.")
public final class BenchCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private BenchSettings settings = new BenchSettings();

    @Mixin
    private GiantSellerSettings giantSeller = new GiantSellerSettings();

    @Option(
            names = "--peer",
            paramLabel = "DIRECTORY",
            description = "Measure the database that scripts/peers started in DIRECTORY instead of Arcstore.")
    private @Nullable Path peerDirectory;

    @Option(names = "--read-concern", paramLabel = "LEVEL", description = "For MongoDB: linearizable or majority.")
    private String readConcern = "linearizable";

    @Option(
            names = "--io-threads",
            paramLabel = "N",
            description = "The Arcstore client's I/O threads, which also check the answers.")
    private int ioThreadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 6);

    @Option(
            names = "--clients",
            paramLabel = "N",
            description = "Independent Arcstore clients, each with its own connections. They share the --io-threads.")
    private int clientCount = 1;

    @Option(
            names = "--http-connections",
            paramLabel = "N",
            description =
                    "Read pages through the gateway of a local cluster on up to N connections, and report its CPU time instead of the nodes'.")
    private int httpConnectionCount;

    @Option(
            names = "--http-nodes",
            description =
                    "With --http-connections: read from the nodes, on up to N connections each, and report their CPU time.")
    private boolean usesNodeHttp;

    @Option(names = "--read-connections", paramLabel = "N", description = "For PostgreSQL: the pool for reads.")
    private int readConnectionCount = 24;

    @Option(names = "--write-connections", paramLabel = "N", description = "For PostgreSQL: the pool for writes.")
    private int writeConnectionCount = 64;

    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean printsJson;

    @Override
    public Integer call() throws IOException, InterruptedException {
        CommandLine commandLine = spec.commandLine();
        ReadGuarantee guarantee;
        try {
            settings.validate();
            giantSeller.validate();
            if (giantSeller.orderCount > 0
                    && (peerDirectory != null
                            || settings.findsMaxRate
                            || settings.skipsLoad
                            || settings.getShard().count() > 1)) {
                throw new IllegalArgumentException(
                        "--giant-seller cannot be combined with --peer, --find-max-rate, --skip-load or --shard");
            }
            BenchSettings.requireRange("--io-threads", ioThreadCount, 1, 256);
            BenchSettings.requireRange("--clients", clientCount, 1, 1000);
            BenchSettings.requireRange("--http-connections", httpConnectionCount, 0, 10_000);
            if (usesNodeHttp && httpConnectionCount == 0) {
                throw new IllegalArgumentException("--http-nodes needs --http-connections");
            }
            if (httpConnectionCount > 0
                    && (peerDirectory != null || cluster.findDirectory().isEmpty())) {
                throw new IllegalArgumentException("--http-connections cannot be combined with --peer or --seeds");
            }
            BenchSettings.requireRange("--read-connections", readConnectionCount, 1, 256);
            BenchSettings.requireRange("--write-connections", writeConnectionCount, 1, 256);
            if (cluster.isExplicit() && peerDirectory != null) {
                throw new IllegalArgumentException("--directory, --seeds and --peer are mutually exclusive");
            }
            guarantee = BenchSettings.parseChoice("--read-concern", readConcern, ReadGuarantee.class);
        } catch (IllegalArgumentException invalid) {
            throw new ParameterException(commandLine, invalid.getMessage(), invalid);
        }
        try (ClientGroup clients = peerDirectory == null ? connectClients() : null;
                Driver driver = clients == null
                        ? openPeer(Peer.readFrom(Objects.requireNonNull(peerDirectory)), guarantee)
                        : openArcstore(clients.getClients())) {
            if (giantSeller.orderCount > 0 && driver instanceof ArcstoreDriver arcstore) {
                GiantSellerReport report = new GiantSellerScenario(
                                arcstore, settings, giantSeller, commandLine.getErr())
                        .run(() -> cluster.findDirectory()
                                .map(directory -> new LocalNodes(directory).measureDiskBytes())
                                .orElse(0L));
                return printReport(report, report.toText(), report.wrongAnswerCount());
            }
            Report report = new Benchmark(driver, settings, commandLine.getErr()).run();
            return printReport(report, report.toText(), report.wrongAnswerCount());
        } catch (BenchException | JacksonException | SQLException failure) {
            commandLine.getErr().println(failure.getMessage());
            return 1;
        }
    }

    /** Returns the exit code. */
    private int printReport(Object report, String text, long wrongAnswerCount) {
        PrintWriter output = spec.commandLine().getOut();
        output.print(printsJson ? Report.toJson(report) + System.lineSeparator() : text);
        output.flush();
        return wrongAnswerCount == 0 ? 0 : 1;
    }

    private ClientGroup connectClients() throws IOException {
        ClientOptions options = cluster.toClientOptions().withMaxInFlightRequests(2 * Trial.MAX_IN_FLIGHT_COUNT);
        return ClientGroup.connect(options, clientCount, ioThreadCount);
    }

    private Driver openArcstore(List<ArcstoreClient> clients) throws IOException {
        if (httpConnectionCount > 0) {
            ClusterFile local = ClusterFile.load(cluster.findDirectory().orElseThrow());
            ClientOptions options = cluster.toClientOptions();
            HttpPageReader.Target gateway =
                    new HttpPageReader.Target(URI.create(local.gateway()).getAuthority(), null);
            return new ArcstoreDriver(
                    clients,
                    new HttpPageReader(
                            usesNodeHttp
                                    ? HttpPageReader.createNodeRouter(
                                            clients.getFirst().fetchTopology())
                                    : _ -> gateway,
                            options.token(),
                            usesNodeHttp ? options.caFile() : null,
                            httpConnectionCount,
                            clientCount,
                            ioThreadCount),
                    settings.getDataset(),
                    () -> ProcessCpu.getCpuNanos(
                            usesNodeHttp
                                    ? new LocalNodes(cluster.findDirectory().orElseThrow()).findProcesses()
                                    : ProcessHandle.of(local.gatewayPid()).stream()));
        }
        // The operating system also reports the CPU time of a paused node, and reading it costs the nodes nothing.
        // If every shard asked every node for its status, the bursts of answers would dominate the percentiles.
        boolean pollsStatus = settings.getShard().count() == 1;
        return new ArcstoreDriver(
                clients,
                null,
                settings.getDataset(),
                () -> cluster.findDirectory()
                        .map(directory -> ProcessCpu.getCpuNanos(new LocalNodes(directory).findProcesses()))
                        .orElseGet(() -> pollsStatus ? ArcstoreDriver.fetchCpuNanos(clients.getFirst()) : Map.of()));
    }

    private Driver openPeer(Peer peer, ReadGuarantee guarantee) throws SQLException {
        return switch (peer.system()) {
            case "postgresql" ->
                new PostgresqlDriver(peer, settings.getDataset(), readConnectionCount, writeConnectionCount);
            case "mongodb" -> new MongodbDriver(peer, settings.getDataset(), guarantee);
            default -> throw new BenchException("peer.json names an unknown system: " + peer.system());
        };
    }
}
