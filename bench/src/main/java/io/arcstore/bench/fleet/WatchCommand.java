package io.arcstore.bench.fleet;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.client.options.ClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.DoubleSummaryStatistics;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code arcstore bench watch}. docs/internals/fleet.md explains the columns. */
@Command(
        name = "watch",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Prints one line of totals and rates from the counters of all nodes at each interval.")
public final class WatchCommand implements Callable<Integer> {
    private static final String ROW_FORMAT = "%-20s %9s %11s %10s %9s %8s %9s %7s %7s %9s %9s %9s %9s %9s%n";

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--interval", paramLabel = "SECONDS", description = "Time between two lines.")
    private int intervalSeconds = 10;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Time until the command exits.")
    private int durationSeconds = 60;

    private record Sample(Instant time, ClusterStatus status, Map<String, Map<String, Long>> countersByNode) {
        static Sample fetchFrom(ArcstoreClient client) {
            Instant time = Instant.now();
            ClusterStatus status = client.getStatus();
            return new Sample(
                    time,
                    status,
                    status.nodes().stream()
                            .filter(NodeReport::isReachable)
                            .collect(Collectors.toMap(node -> node.member().id(), NodeReport::getCounters)));
        }

        long sumCounter(String name) {
            return countersByNode.values().stream()
                    .mapToLong(counters -> counters.getOrDefault(name, 0L))
                    .sum();
        }

        /** Returns the increase per second on each node that answered both times and did not restart. */
        DoubleSummaryStatistics computeRates(String name, Sample previous) {
            double seconds = Duration.between(previous.time, time).toNanos() / 1e9;
            var rates = new DoubleSummaryStatistics();
            countersByNode.forEach((nodeId, counters) -> {
                Long before =
                        previous.countersByNode.getOrDefault(nodeId, Map.of()).get(name);
                long after = counters.getOrDefault(name, 0L);
                if (before != null && after >= before) {
                    rates.accept((after - before) / seconds);
                }
            });
            return rates;
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (intervalSeconds < 1) {
            throw new ParameterException(spec.commandLine(), "--interval must be at least 1, got " + intervalSeconds);
        }
        PrintWriter output = spec.commandLine().getOut();
        output.printf(
                ROW_FORMAT,
                "time",
                "nodes",
                "epochs",
                "backlog",
                "stored_mb",
                "max/mean",
                "moved_mb",
                "cpu_%",
                "max_cpu",
                "frames/s",
                "reads/s",
                "applied/s",
                "max_appl",
                "elections");
        try (ArcstoreClient client = ArcstoreClient.connect(cluster.toClientOptions())) {
            var _ = client.getStatus(); // Keeps the handshakes out of the first interval.
            Sample previous = Sample.fetchFrom(client);
            Instant endTime = previous.time.plusSeconds(durationSeconds);
            while (Instant.now().isBefore(endTime)) {
                Thread.sleep(Duration.between(Instant.now(), previous.time.plusSeconds(intervalSeconds)));
                Sample sample = Sample.fetchFrom(client);
                printRow(sample, previous, output);
                previous = sample;
            }
        }
        return 0;
    }

    private static void printRow(Sample sample, Sample previous, PrintWriter output) {
        var nodes =
                sample.status.nodes().stream().filter(NodeReport::isReachable).toList();
        LongSummaryStatistics bytes =
                nodes.stream().mapToLong(node -> node.getUsage().byteCount()).summaryStatistics();
        DoubleSummaryStatistics cpuNanos = sample.computeRates("cpu_nanos", previous);
        DoubleSummaryStatistics appliedWrites = sample.computeRates("applied_writes", previous);
        output.printf(
                ROW_FORMAT,
                sample.time.truncatedTo(ChronoUnit.SECONDS),
                nodes.size() + "/" + sample.status.nodes().size(),
                nodes.stream().mapToLong(NodeReport::getEpoch).min().orElse(0) + "-" + sample.status.getEpoch(),
                sample.status.getBacklogRecords(),
                bytes.getSum() / 1_000_000,
                formatDecimal(Math.max(0, bytes.getMax()) / Math.max(1, bytes.getAverage())),
                sample.sumCounter("migrated_bytes_in") / 1_000_000,
                formatDecimal(cpuNanos.getAverage() / 1e7),
                formatDecimal(Math.max(0, cpuNanos.getMax()) / 1e7),
                Math.round(sample.computeRates("peer_frames_sent", previous).getAverage()),
                Math.round(sample.computeRates("reads", previous).getAverage()),
                Math.round(appliedWrites.getAverage()),
                Math.round(Math.max(0, appliedWrites.getMax())),
                sample.sumCounter("leaderships_gained"));
        output.flush();
    }

    private static String formatDecimal(double value) {
        return String.format(Locale.ROOT, "%.2f", value);
    }
}
