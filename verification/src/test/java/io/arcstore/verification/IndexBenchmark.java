package io.arcstore.verification;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Index;
import io.arcstore.model.IndexDefinition;
import io.arcstore.routing.IndexQuery;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Measures the build and the queries of indexes, and the CPU time that one adds to a write; see scripts/benchmark-indexes. */
public final class IndexBenchmark {
    private static final String SELLER = "sellers/1";
    private static final int USER_COUNT = 20_000;
    private static final int BATCH_SIZE = 250;
    private static final int LOADER_COUNT = 32;
    private static final int CALLS_PER_SECOND = 100;
    private static final int WINDOW_SECONDS = 4;
    private static final int ROUND_COUNT = 3;
    private static final List<Subring> PAGE = List.of(
            Subring.ofDocument("profile"),
            Subring.of("orders").withLimit(10).withDescendingOrder(),
            Subring.ofDocument("billing"));

    private final ArcstoreClient client;
    private final List<ProcessHandle> nodes;
    private final int writesPerSecond;
    private final AtomicLong nextOrderId = new AtomicLong();

    private IndexBenchmark(ArcstoreClient client, List<ProcessHandle> nodes, int writesPerSecond) {
        this.client = client;
        this.nodes = nodes;
        this.writesPerSecond = writesPerSecond;
    }

    /** The arguments are the directory of a local cluster whose seller is split, the number of its orders, and the writes per second. */
    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        ClusterFile file = ClusterFile.load(directory);
        List<ProcessHandle> nodes = file.nodes().stream()
                .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
                .toList();
        try (ArcstoreClient client = ArcstoreClient.connect(file.toClientOptions(directory, file.token()))) {
            IndexBenchmark benchmark = new IndexBenchmark(client, nodes, Integer.parseInt(arguments[2]));
            benchmark.measureWrites();
            benchmark.measureLookups();
            benchmark.measureSeller(Long.parseLong(arguments[1]));
        }
    }

    /** Blind puts, most of which replace an order with other values. Windows without an index, with one, and with one elsewhere alternate. */
    private void measureWrites() {
        Supplier<CompletableFuture<?>> write = () -> client.putAsync(
                drawUser() + "/orders/" + ThreadLocalRandom.current().nextInt(2),
                createOrder(nextOrderId.incrementAndGet()));
        createIndex("user_orders", "users/*/orders/*", IndexDefinition.Scope.ROOT, "/status", "/date");
        runWindow(4 * WINDOW_SECONDS, new Load(writesPerSecond, write));
        List<String> results = new ArrayList<>();
        for (int round = 0; round < ROUND_COUNT; round++) {
            long withIndex = measureCpuMicros(write);
            client.deleteIndex("user_orders");
            results.add(measureCpuMicros(write) + " -> " + withIndex);
            if (round + 1 < ROUND_COUNT) {
                createIndex("user_orders", "users/*/orders/*", IndexDefinition.Scope.ROOT, "/status", "/date");
            }
        }
        System.out.println("CPU of all nodes per write in us, without -> with an index: " + results);
    }

    private void measureLookups() {
        loadDocuments(
                USER_COUNT,
                1,
                id -> Operation.put(
                        "users/" + id + "/profile", ("{\"email\":\"u" + id + "@example.com\"}").getBytes(UTF_8)));
        try {
            createIndex("email", "users/*/profile", IndexDefinition.Scope.GLOBAL, "/email");
        } catch (ArcstoreException refusal) {
            System.out.println("no unique index: " + refusal.getMessage());
            return;
        }
        compareCalls(
                "get", () -> client.getAsync(drawUser() + "/profile"),
                "unique look-up",
                        () -> queryExactly(
                                1,
                                IndexQuery.ofGlobal(
                                        "email",
                                        "u" + ThreadLocalRandom.current().nextInt(USER_COUNT) + "@example.com")));
        client.deleteIndex("email");
    }

    private void measureSeller(long orderCount) {
        loadDocuments(orderCount, BATCH_SIZE, id -> Operation.put(SELLER + "/orders/" + id, createOrder(id)));
        nextOrderId.set(orderCount);
        Supplier<CompletableFuture<?>> userPage = () -> client.readAsync(drawUser(), PAGE);
        Load pages = new Load(writesPerSecond / 2, userPage);
        runWindow(WINDOW_SECONDS, pages);
        Load pagesBefore = new Load(writesPerSecond / 2, userPage);
        runWindow(WINDOW_SECONDS, pagesBefore);
        Load pagesBeside = new Load(writesPerSecond / 2, userPage);
        long startNanos = System.nanoTime();
        client.createIndex(new IndexDefinition(
                "by_status", "sellers/*/orders/*", IndexDefinition.Scope.ROOT, false, List.of("/status", "/date")));
        while (client.getIndex("by_status").index().getState() == Index.State.BUILDING) {
            runWindow(1, pagesBeside);
        }
        System.out.printf(
                Locale.ROOT,
                "build of %d orders in %d partitions: %d s; other pages before %s, beside it %s%n",
                orderCount,
                client.locate(SELLER).arcs().size(),
                TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
                pagesBefore,
                pagesBeside);
        IndexQuery newestOpen = IndexQuery.of("by_status", SELLER)
                .withEquals("open")
                .withDescendingOrder()
                .withLimit(50);
        compareCalls(
                "seller's page",
                () -> client.readAsync(SELLER, PAGE),
                "newest 50 open",
                () -> queryExactly(50, newestOpen),
                new Load(writesPerSecond / 5, () -> {
                    long id = nextOrderId.getAndIncrement();
                    return client.putAsync(SELLER + "/orders/" + id, createOrder(id));
                }));
    }

    private CompletableFuture<?> queryExactly(int documentCount, IndexQuery query) {
        return client.queryPageAsync(query).thenAccept(page -> {
            if (page.documents().size() != documentCount) {
                throw new IllegalStateException(
                        "the page has " + page.documents().size() + " documents");
            }
        });
    }

    /** Warms both calls up, and then runs them in alternating windows. */
    private static void compareCalls(
            String firstName,
            Supplier<CompletableFuture<?>> first,
            String secondName,
            Supplier<CompletableFuture<?>> second,
            Load... background) {
        List<Load> warmUp = new ArrayList<>(List.of(background));
        warmUp.addAll(List.of(new Load(5 * CALLS_PER_SECOND, first), new Load(5 * CALLS_PER_SECOND, second)));
        runWindow(3 * WINDOW_SECONDS, warmUp.toArray(Load[]::new));
        for (int round = 0; round < ROUND_COUNT; round++) {
            System.out.println(firstName + " " + measureCall(first, background) + ", " + secondName + " "
                    + measureCall(second, background));
        }
    }

    private static Load measureCall(Supplier<CompletableFuture<?>> call, Load... background) {
        List<Load> loads = new ArrayList<>(List.of(background));
        loads.add(new Load(CALLS_PER_SECOND, call));
        runWindow(WINDOW_SECONDS / 2, loads.toArray(Load[]::new));
        return loads.getLast();
    }

    /** A first window excludes the recompilations and the sweep that follow the creation or the deletion of an index. */
    private long measureCpuMicros(Supplier<CompletableFuture<?>> write) {
        runWindow(2 * WINDOW_SECONDS, new Load(writesPerSecond, write));
        Load load = new Load(writesPerSecond, write);
        long startNanos = sumCpuNanos();
        runWindow(2 * WINDOW_SECONDS, load);
        return TimeUnit.NANOSECONDS.toMicros(sumCpuNanos() - startNanos) / load.latenciesNanos.size();
    }

    private long sumCpuNanos() {
        return nodes.stream()
                .mapToLong(node -> node.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }

    private void createIndex(String name, String pattern, IndexDefinition.Scope scope, String... fields) {
        client.createIndex(
                new IndexDefinition(name, pattern, scope, scope == IndexDefinition.Scope.GLOBAL, List.of(fields)));
        while (client.getIndex(name).index().getState() == Index.State.BUILDING) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
        }
    }

    /** Each thread loads one range of the ids, so that all partitions fill at once. */
    private void loadDocuments(long count, int batchSize, LongFunction<Operation> putFactory) {
        try (ExecutorService executor = Executors.newFixedThreadPool(LOADER_COUNT)) {
            LongStream.range(0, LOADER_COUNT)
                    .mapToObj(loader -> CompletableFuture.runAsync(
                            () -> {
                                long endId = count * (loader + 1) / LOADER_COUNT;
                                for (long id = count * loader / LOADER_COUNT; id < endId; id += batchSize) {
                                    putBatch(
                                            LongStream.range(id, Math.min(endId, id + batchSize))
                                                    .mapToObj(putFactory)
                                                    .toList(),
                                            10);
                                }
                            },
                            executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private void putBatch(List<Operation> puts, int maxRetryCount) {
        try {
            client.batch(puts);
        } catch (ArcstoreException failure) {
            if (maxRetryCount == 0) {
                throw failure;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200));
            putBatch(puts, maxRetryCount - 1);
        }
    }

    private static String drawUser() {
        return "users/" + ThreadLocalRandom.current().nextInt(USER_COUNT);
    }

    /** One order in five is open. */
    private static byte[] createOrder(long id) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        return ("{\"status\":\"" + (random.nextInt(5) == 0 ? "open" : "shipped") + "\",\"date\":" + (1_700_000_000 + id)
                        + ",\"buyer\":\"" + drawUser() + "\",\"items\":[{\"sku\":\"sku-" + random.nextInt(1_000_000)
                        + "\",\"quantity\":1,\"price_cents\":" + random.nextInt(50_000) + "}]}")
                .getBytes(UTF_8);
    }

    private static void runWindow(int seconds, Load... loads) {
        List.of(loads).stream()
                .map(load -> CompletableFuture.runAsync(() -> load.sendCalls(seconds), Thread.ofPlatform()::start))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** Calls at a fixed rate, and their latencies. */
    private static final class Load {
        private final int callsPerSecond;
        private final Supplier<CompletableFuture<?>> call;
        private final Queue<Long> latenciesNanos = new ConcurrentLinkedQueue<>();
        private final AtomicLong failureCount = new AtomicLong();

        Load(int callsPerSecond, Supplier<CompletableFuture<?>> call) {
            this.callsPerSecond = callsPerSecond;
            this.call = call;
        }

        void sendCalls(int seconds) {
            long firstNanos = System.nanoTime();
            List<CompletableFuture<?>> calls = new ArrayList<>();
            for (long index = 0; index < (long) seconds * callsPerSecond; index++) {
                LockSupport.parkNanos(
                        firstNanos + index * TimeUnit.SECONDS.toNanos(1) / callsPerSecond - System.nanoTime());
                long startNanos = System.nanoTime();
                calls.add(call.get().handle((_, failure) -> {
                    failureCount.addAndGet(failure == null ? 0 : 1);
                    return latenciesNanos.add(System.nanoTime() - startNanos);
                }));
            }
            calls.forEach(CompletableFuture::join);
        }

        @Override
        public String toString() {
            long[] sorted =
                    latenciesNanos.stream().mapToLong(Long::longValue).sorted().toArray();
            return String.format(
                    Locale.ROOT,
                    "[p50 %.2f, p99 %.2f ms, %d failed]",
                    sorted[sorted.length / 2] / 1e6,
                    sorted[sorted.length * 99 / 100] / 1e6,
                    failureCount.get());
        }
    }
}
