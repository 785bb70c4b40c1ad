package io.arcstore.bench.fleet;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterOptions;
import io.arcstore.model.Topology;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code arcstore bench floor}: the latency below which no read that needs a majority can be on these machines. */
@Command(
        name = "floor",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Times the replies of 'bench echo' from a majority of the machines of random arcs, 500 times per second.")
public final class FloorCommand implements Callable<Integer> {
    private static final long INTERVAL_NANOS = 2_000_000;
    private static final int TIMEOUT_SECONDS = 1;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--port", paramLabel = "P", description = "The port of 'bench echo' on every storage machine.")
    private int port = EchoCommand.DEFAULT_PORT;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Length of the measurement.")
    private int durationSeconds = 30;

    @Option(names = "--window", paramLabel = "SECONDS", description = "Length of a latency window.")
    private int windowSeconds = 10;

    @Option(
            names = "--window-log",
            paramLabel = "FILE",
            required = true,
            description = "Append each window's histogram, for 'bench merge'.")
    @SuppressWarnings("NullAway.Init")
    private Path windowLogFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<List<InetSocketAddress>> targetsByArc;
        try (ArcstoreClient client = ArcstoreClient.connect(cluster.toClientOptions())) {
            targetsByArc = listTargets(client.getStatus().topology());
        }
        var log = new WindowLog(windowLogFile, windowSeconds);
        var random = new SplittableRandom();
        long deadlineNanos = System.nanoTime() + SECONDS.toNanos(durationSeconds);
        try (var echo = new QuorumEcho()) {
            while (System.nanoTime() - deadlineNanos < 0) {
                long startNanos = System.nanoTime();
                WindowCounts window = log.recordScheduled(WindowLog.Category.QUORUM_FLOOR, startNanos);
                var _ = echo.sendRound(targetsByArc.get(random.nextInt(targetsByArc.size())))
                        .orTimeout(TIMEOUT_SECONDS, SECONDS)
                        .whenComplete((endNanos, timeout) -> {
                            if (timeout == null) {
                                window.recordSuccess(endNanos - startNanos, 0);
                            } else {
                                window.recordFailure("UNANSWERED");
                            }
                        });
                LockSupport.parkNanos(INTERVAL_NANOS);
            }
            SECONDS.sleep(TIMEOUT_SECONDS);
        }
        log.writeAllWindows();
        return 0;
    }

    private List<List<InetSocketAddress>> listTargets(Topology topology) {
        return topology.getPlacements().stream()
                .map(placement -> placement.arc().owners().stream()
                        .map(owner ->
                                URI.create("//" + topology.getMember(owner).address()))
                        .map(address -> new InetSocketAddress(address.getHost(), port))
                        .toList())
                .toList();
    }
}
