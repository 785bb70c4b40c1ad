package io.arcstore.bench.fleet;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterOptions;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code arcstore bench epochs}. It asks for an empty delta, since fetching each epoch from every node would delay the answers. */
@Command(
        name = "epochs",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Polls every node each 200 ms, and prints how long each new epoch took from the first node to the last.")
public final class EpochsCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--duration", paramLabel = "SECONDS", description = "How long to poll.")
    private int durationSeconds = 30;

    private final Map<Long, LongSummaryStatistics> arrivalMillisByEpoch = new TreeMap<>();

    @Override
    public Integer call() throws IOException {
        try (ArcstoreClient client = ArcstoreClient.connect(cluster.toClientOptions())) {
            Topology topology = client.getStatus().topology();
            List<Member> members = topology.getCluster().members();
            long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationSeconds);
            try (ExecutorService pollers = Executors.newVirtualThreadPerTaskExecutor()) {
                members.forEach(
                        member -> pollers.execute(() -> pollNode(client, member, topology.getEpoch(), deadlineNanos)));
            }
            PrintWriter output = spec.commandLine().getOut();
            long firstMillis = arrivalMillisByEpoch.values().stream()
                    .mapToLong(LongSummaryStatistics::getMin)
                    .min()
                    .orElse(0);
            arrivalMillisByEpoch.forEach((epoch, arrivals) -> output.printf(
                    "epoch %d appeared at %d ms and reached %d of %d nodes within %d ms%n",
                    epoch,
                    arrivals.getMin() - firstMillis,
                    arrivals.getCount(),
                    members.size(),
                    arrivals.getMax() - arrivals.getMin()));
            output.flush();
        }
        return 0;
    }

    private void pollNode(ArcstoreClient client, Member member, long initialEpoch, long deadlineNanos) {
        long knownEpoch = initialEpoch;
        while (System.nanoTime() - deadlineNanos < 0) {
            Response response =
                    client.callNode(member.address(), new Request.GetTopology(Long.MAX_VALUE), CALL_TIMEOUT);
            while (response instanceof Response.TopologyResult result
                    && knownEpoch < result.delta().epoch()) {
                recordArrival(++knownEpoch);
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private synchronized void recordArrival(long epoch) {
        arrivalMillisByEpoch
                .computeIfAbsent(epoch, _ -> new LongSummaryStatistics())
                .accept(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }
}
