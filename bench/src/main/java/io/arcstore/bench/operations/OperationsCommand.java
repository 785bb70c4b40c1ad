package io.arcstore.bench.operations;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.options.ClusterFile;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** {@code arcstore bench operations}. */
@Command(
        name = "operations",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Times single operations through the Java client, HTTP and the command line of a local cluster. Leaves about 1.2 GB of documents in it.")
public final class OperationsCommand implements Callable<Integer> {
    private static final int MIN_REPETITIONS = 3;

    @Option(names = "--directory", paramLabel = "D", description = "The directory of a local cluster.")
    private Path directory = ClusterFile.DEFAULT_DIRECTORY;

    @Option(names = "--only", paramLabel = "REGEX", description = "Selects operations by a part of their name.")
    private Pattern namePattern = Pattern.compile(".*");

    @Option(names = "--interfaces", split = ",", paramLabel = "NAME", description = "The interfaces to time.")
    private List<ApiKind> apiKinds = List.of(ApiKind.values());

    @Option(names = "--seconds", paramLabel = "S", description = "The warm-up of a row, and its measurement.")
    private double seconds = 2;

    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean printsJson;

    private enum ApiKind {
        JAVA,
        HTTP,
        COMMAND
    }

    /** {@code stallMillis} is the median, over the repetitions, of the result of the {@link StallProbe}. */
    private record Row(
            String operation,
            String api,
            int repetitions,
            double medianMillis,
            double minMillis,
            double maxMillis,
            double stallMillis) {}

    private record Sample(long elapsedNanos, long stallNanos) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterFile cluster = ClusterFile.load(directory);
        ClientOptions options = cluster.toClientOptions(directory, cluster.token());
        List<Row> rows = new ArrayList<>();
        try (ArcstoreClient client = ArcstoreClient.connect(options);
                ArcstoreClient probeClient = ArcstoreClient.connect(options);
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            JavaApi java = new JavaApi(client);
            CommandApi command = new CommandApi(directory);
            Map<ApiKind, Api> apis =
                    Map.of(ApiKind.JAVA, java, ApiKind.HTTP, new HttpApi(cluster, http), ApiKind.COMMAND, command);
            Map<String, Supplier<Scenario>> scenarios =
                    new Scenarios(java, command, "bench-operations").listScenarios();
            scenarios.keySet().removeIf(namePattern.asPredicate().negate());
            printCells("OPERATION", "API", "RUNS", "MEDIAN ms", "MIN ms", "MAX ms", "STALL ms");
            for (Map.Entry<String, Supplier<Scenario>> entry : scenarios.entrySet()) {
                Scenario scenario = entry.getValue().get();
                for (ApiKind kind : apiKinds) {
                    if (kind == ApiKind.COMMAND || !scenario.isCommandOnly()) {
                        Api api = Objects.requireNonNull(apis.get(kind));
                        collectSamples(scenario, api, probeClient, 0);
                        rows.add(reportRow(
                                entry.getKey(), kind, collectSamples(scenario, api, probeClient, MIN_REPETITIONS)));
                    }
                }
            }
        }
        if (printsJson) {
            System.out.println(JsonMapper.builder()
                    .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .build()
                    .writeValueAsString(Map.of("rows", rows)));
        }
        return ExitCode.OK;
    }

    private List<Sample> collectSamples(Scenario scenario, Api api, ArcstoreClient probeClient, int minCount)
            throws IOException, InterruptedException {
        List<Sample> samples = new ArrayList<>();
        long deadlineNanos = System.nanoTime() + (long) (seconds * 1e9);
        while (samples.size() < minCount || System.nanoTime() - deadlineNanos < 0) {
            scenario.preparation().runStep(api);
            StallProbe probe = new StallProbe(probeClient);
            long startNanos = System.nanoTime();
            long elapsedNanos;
            try (probe) {
                scenario.action().runStep(api);
                elapsedNanos = System.nanoTime() - startNanos;
            }
            samples.add(new Sample(elapsedNanos, probe.getMaxRoundTripNanos()));
            scenario.check().runStep(api);
        }
        return samples;
    }

    private Row reportRow(String name, ApiKind kind, List<Sample> samples) {
        double[] times = sortMillis(samples.stream().mapToLong(Sample::elapsedNanos));
        double[] stalls = sortMillis(samples.stream().mapToLong(Sample::stallNanos));
        int count = samples.size();
        Row row = new Row(
                name,
                kind.name().toLowerCase(Locale.ROOT),
                count,
                times[count / 2],
                times[0],
                times[count - 1],
                stalls[count / 2]);
        printCells(name, row.api(), count, row.medianMillis(), row.minMillis(), row.maxMillis(), row.stallMillis());
        return row;
    }

    private void printCells(Object... cells) {
        (printsJson ? System.err : System.out).printf("%-22s %-8s %5s %11s %11s %11s %11s%n", cells);
    }

    private static double[] sortMillis(LongStream nanos) {
        return nanos.sorted()
                .mapToDouble(value -> Math.round(value / 1e4) / 100.0)
                .toArray();
    }
}
