package io.arcstore.verification;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import io.arcstore.bench.workload.Shard;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.StoredDocument;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures the restore of a whole archive and of one seller, and the pages beside them; see scripts/benchmark-restore. */
public final class RestoreBenchmark {
    private static final String SELLER = Root.TOP_SELLER.toString();
    private static final int REPLICATION_FACTOR = 3;
    private static final int DAMAGED_ORDER_COUNT = 474;
    private static final int SAMPLED_ROOT_COUNT = 2000;
    private static final int WINDOW_SECONDS = 15;
    private static final List<Subring> PAGE = List.of(
            Subring.ofDocument("profile"),
            Subring.ofDocument("billing"),
            Subring.of("orders").withDescendingOrder().withLimit(Keys.PAGE_ORDER_COUNT));

    private final ArcstoreClient client;
    private final Path directory;
    private final String launcher;
    private final List<ProcessHandle> nodes;
    private final MarketplaceArchive whole;
    private final Queue<Long> pageNanos = new ConcurrentLinkedQueue<>();

    private RestoreBenchmark(
            ArcstoreClient client,
            Path directory,
            String launcher,
            List<ProcessHandle> nodes,
            MarketplaceArchive whole) {
        this.client = client;
        this.directory = directory;
        this.launcher = launcher;
        this.nodes = nodes;
        this.whole = whole;
    }

    /** The arguments are the directory of a local cluster, the launcher, the gigabytes of both archives, and the pages per second and node. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Path.of(arguments[0]);
        ClusterFile file = ClusterFile.load(directory);
        List<ProcessHandle> nodes = file.nodes().stream()
                .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
                .toList();
        pinNodes(nodes);
        double sellerGigabytes = Double.parseDouble(arguments[3]);
        int pagesPerSecond = Integer.parseInt(arguments[4]) * nodes.size();
        MarketplaceArchive whole =
                MarketplaceArchive.writeArchive(directory.resolve("whole"), Double.parseDouble(arguments[2]));
        try (ArcstoreClient client = ArcstoreClient.connect(file.toClientOptions(directory, file.token()))) {
            RestoreBenchmark benchmark = new RestoreBenchmark(client, directory, arguments[1], nodes, whole);
            benchmark.measureWholeRestore();
            MarketplaceArchive large = sellerGigabytes == 0
                    ? null
                    : MarketplaceArchive.writeArchive(directory.resolve("large"), sellerGigabytes);
            if (pagesPerSecond > 0) {
                Thread.ofPlatform().daemon().start(() -> benchmark.readPages(pagesPerSecond));
                benchmark.measurePages("the warm-up");
                benchmark.measurePages("no restore");
            }
            if (large != null) {
                benchmark.measureSellerRestore(large);
            }
            if (pagesPerSecond > 0) {
                benchmark.measurePagesDuringRestore();
            }
        }
    }

    private void measureWholeRestore() throws IOException, InterruptedException {
        long startCpuNanos = sumCpuNanos();
        double seconds = timeRestore(whole);
        if (client.fetchTopology().getSettings().replicationFactor() < REPLICATION_FACTOR) {
            System.out.printf(Locale.ROOT, "one replica: %.1f s%n", seconds);
            seconds += timeCommand("cluster", "set", "--replication-factor=" + REPLICATION_FACTOR)
                    + timeCommand("cluster", "wait");
        }
        double megabytes = (double) whole.jsonBytes() / 1e6;
        System.out.printf(
                Locale.ROOT,
                "whole: %.0f MB on %d nodes in %.1f s: %.1f MB/s per node; %.1f MB per second of CPU%n",
                megabytes,
                nodes.size(),
                seconds,
                megabytes / seconds / nodes.size(),
                megabytes / ((double) (sumCpuNanos() - startCpuNanos) / 1e9));
        printThreadShares();
        streamSampledRoots().forEach(this::requireArchivedContent);
    }

    private void measureSellerRestore(MarketplaceArchive archive) throws IOException, InterruptedException {
        client.batch(IntStream.range(0, DAMAGED_ORDER_COUNT)
                .mapToObj(index -> Operation.put(
                        SELLER + "/orders/" + (MarketplaceArchive.SELLER_ORDER_COUNT - 100 + index),
                        "{}".getBytes(UTF_8)))
                .toList());
        List<Long> versions = listSampledVersions();
        pageNanos.clear();
        double seconds = timeRestore(archive, "--prefix", SELLER, "--exact");
        printPages("the seller's restore");
        requireArchivedContent(Root.TOP_SELLER);
        if (!versions.equals(listSampledVersions())) {
            throw new IllegalStateException("the restore of " + SELLER + " has changed another root");
        }
        System.out.printf(Locale.ROOT, "seller: %.1f s from %.1f GB%n", seconds, (double) archive.jsonBytes() / 1e9);
    }

    private void measurePagesDuringRestore() throws IOException, InterruptedException {
        Process process = startCommand(listRestoreArguments(whole, "--overwrite"));
        try {
            while (process.isAlive()
                    && client.fetchTopology().getCluster().restores().isEmpty()) {
                TimeUnit.MILLISECONDS.sleep(100);
            }
            measurePages("a whole restore");
        } finally {
            process.destroy();
        }
    }

    private void measurePages(String label) throws InterruptedException {
        pageNanos.clear();
        TimeUnit.SECONDS.sleep(WINDOW_SECONDS);
        printPages(label);
    }

    private void printPages(String label) {
        long[] nanos = pageNanos.stream().mapToLong(Long::longValue).sorted().toArray();
        if (nanos.length > 0) {
            System.out.printf(
                    Locale.ROOT,
                    "%d pages during %s: p50 %.1f, p99 %.1f ms, %d failed%n",
                    nanos.length,
                    label,
                    (double) nanos[nanos.length / 2] / 1e6,
                    (double) nanos[nanos.length * 99 / 100] / 1e6,
                    Arrays.stream(nanos)
                            .filter(value -> value == Long.MAX_VALUE)
                            .count());
        }
    }

    private void readPages(int pagesPerSecond) {
        SplittableRandom random = new SplittableRandom(1);
        for (long dueNanos = System.nanoTime(); ; dueNanos += TimeUnit.SECONDS.toNanos(1) / pagesPerSecond) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            long startNanos = dueNanos;
            var _ = client.readAsync(
                            new Root(false, random.nextInt(whole.dataset().shopperCount())).toString(), PAGE)
                    .whenComplete((_, failure) ->
                            pageNanos.add(failure == null ? System.nanoTime() - startNanos : Long.MAX_VALUE));
        }
    }

    private double timeRestore(MarketplaceArchive archive, String... options) throws IOException, InterruptedException {
        return timeCommand(listRestoreArguments(archive, options));
    }

    private double timeCommand(String... arguments) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        if (startCommand(arguments).waitFor() != 0) {
            throw new IllegalStateException(
                    String.join(" ", arguments) + " has failed: " + Files.readString(directory.resolve("restore.log")));
        }
        double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
        Files.readAllLines(directory.resolve("restore.log")).stream()
                .filter(line -> line.matches("(Warning|Retrying).*"))
                .limit(3)
                .forEach(System.out::println);
        return seconds;
    }

    private static String[] listRestoreArguments(MarketplaceArchive archive, String... options) {
        return Stream.concat(Stream.of("restore", archive.location().url()), Stream.of(options))
                .toArray(String[]::new);
    }

    private Process startCommand(String... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(launcher);
        builder.command().addAll(List.of(arguments));
        builder.command().addAll(List.of("--directory", directory.toString()));
        return builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve("restore.log").toFile())
                .start();
    }

    private Stream<Root> streamSampledRoots() {
        return whole.dataset()
                .streamRoots(Shard.ALL)
                .limit(Math.min(SAMPLED_ROOT_COUNT, whole.dataset().shopperCount()));
    }

    private List<Long> listSampledVersions() {
        List<Long> versions = new ArrayList<>();
        streamSampledRoots()
                .forEach(root -> client.export(root.toString(), document -> versions.add(document.getVersion())));
        return versions;
    }

    private void requireArchivedContent(Root root) {
        List<String> actual = new ArrayList<>();
        client.export(root.toString(), document -> actual.add(formatDocument(document.stored())));
        List<StoredDocument> expected = MarketplaceArchive.listDocuments(whole.dataset(), whole.documents(), root);
        if (!actual.equals(
                expected.stream().map(RestoreBenchmark::formatDocument).toList())) {
            throw new IllegalStateException(root + " differs from the archive");
        }
    }

    private static String formatDocument(StoredDocument document) {
        return document.position() + new String(document.json(), UTF_8);
    }

    /** Prints the CPU seconds of the first node since its start, by the name of its live threads. */
    private void printThreadShares() throws IOException {
        Map<String, Long> ticksByName = new HashMap<>();
        try (Stream<Path> threads =
                Files.list(Path.of("/proc/" + nodes.getFirst().pid() + "/task"))) {
            for (Path thread : threads.toList()) {
                try {
                    String[] parts = Files.readString(thread.resolve("stat")).split("[()]", -1);
                    String[] fields = parts[parts.length - 1].strip().split(" ", -1);
                    ticksByName.merge(
                            parts[1].replaceAll("[-#0-9]+$", ""),
                            Long.parseLong(fields[11]) + Long.parseLong(fields[12]),
                            Long::sum);
                } catch (IOException hasExited) {
                    // The total still has its time.
                }
            }
        }
        System.out.println("CPU seconds of one node: "
                + nodes.getFirst().info().totalCpuDuration().orElseThrow().toSeconds()
                + ticksByName.entrySet().stream()
                        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                        .limit(10)
                        .map(entry -> ", " + entry.getKey() + " " + entry.getValue() / 100)
                        .collect(Collectors.joining()));
    }

    private long sumCpuNanos() {
        return nodes.stream()
                .mapToLong(node -> node.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }

    /** Nodes share cores if this process has too few. */
    private static void pinNodes(List<ProcessHandle> nodes) throws IOException, InterruptedException {
        int[] cores = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line ->
                        Stream.of(line.substring(line.indexOf(':') + 1).strip().split(",", -1)))
                .map(range -> range.split("-", -1))
                .flatMapToInt(bounds ->
                        IntStream.rangeClosed(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1])))
                .toArray();
        for (int index = 0; index < nodes.size(); index++) {
            String pair = cores[2 * index % cores.length] + "," + cores[(2 * index + 1) % cores.length];
            new ProcessBuilder(
                            "taskset",
                            "--all-tasks",
                            "--pid",
                            "--cpu-list",
                            pair,
                            Long.toString(nodes.get(index).pid()))
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start()
                    .waitFor();
        }
    }
}
