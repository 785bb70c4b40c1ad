package io.arcstore.bench;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.bench.driver.Change;
import io.arcstore.bench.driver.Document;
import io.arcstore.bench.driver.Driver;
import io.arcstore.bench.driver.Page;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class BenchmarkTest {
    private final StringWriter progress = new StringWriter();

    private Report runBenchmark(Driver driver, String options) throws InterruptedException {
        var settings = BenchSettings.parse(("--rate 3000 --duration 1 --warmup 0 --shoppers 40 " + options).split(" "));
        return new Benchmark(driver, settings, new PrintWriter(progress)).run();
    }

    @Test
    void correctDatabaseYieldsTheDocumentedJsonFieldsAndNoWrongAnswer() throws Exception {
        Report report = runBenchmark(new MemoryDriver(), "--verify all");

        assertThat(report.wrongAnswerCount()).as("%s", progress).isZero();
        assertThat(report.verifiedRootCount()).isEqualTo(43);
        assertThat(report.measurement().errorCount()).isZero();
        assertThat(report.measurement().locality().nodesPerRead()).isEqualTo(2);
        assertThat(report.measurement().operations().values()).allMatch(latency -> latency.count() > 0);
        assertThat(report.toText()).contains("shopper_page", "seller_page", "checkout", "top_seller_write");
        Report.Window window = report.measurement().windows().getFirst();
        assertThat(window.topSellerWrite())
                .isEqualTo(report.measurement().operations().get("top_seller_order"));
        assertThat(window.topSellerWrite().count() + window.otherWrite().count())
                .isEqualTo(window.write().count());
        assertThat(JsonMapper.shared().readTree(report.toJson()).propertyNames())
                .contains(
                        "pages_per_second",
                        "page_p99_ms",
                        "worst_window_page_p99_ms",
                        "write_p99_ms",
                        "top_seller_write_p99_ms",
                        "other_write_p99_ms",
                        "error_count",
                        "wrong_answer_count",
                        "pages_per_server_cpu_second");
    }

    @ParameterizedTest
    @ValueSource(strings = {"increasing", "random"})
    void reorderedRefusedAndUnknownWritesAreErrorsButNotWrongAnswers(String orderIds) throws Exception {
        var driver = new MemoryDriver() {
            @Override
            public CompletableFuture<?> write(Root root, Change change) {
                var random = ThreadLocalRandom.current();
                int choice = random.nextInt(8);
                if (choice == 0) {
                    return failedFuture(new RejectedExecutionException());
                }
                if (choice == 1) {
                    return failedFuture(new TimeoutException());
                }
                var applied = CompletableFuture.runAsync(
                        () -> applyChange(root, change),
                        CompletableFuture.delayedExecutor(random.nextInt(100), TimeUnit.MILLISECONDS));
                return choice == 2 ? failedFuture(new TimeoutException()) : applied;
            }
        };

        Report report = runBenchmark(driver, "--order-ids " + orderIds);

        assertThat(report.wrongAnswerCount()).as("%s", progress).isZero();
        assertThat(report.measurement().errorCount()).isPositive();
        assertThat(report.measurement().writeP99Ms()).isEqualTo(60_000);
    }

    @Test
    void earlierRunsDataCausesNoWrongAnswer() throws Exception {
        var driver = new MemoryDriver();
        for (String options : new String[] {"--top-seller-orders 1500", "--skip-load", "--top-seller-orders 5"}) {
            assertThat(runBenchmark(driver, options + " --verify all").wrongAnswerCount())
                    .as("%s", progress)
                    .isZero();
        }
    }

    @Test
    void interleavedLoadWritesEveryDocumentAndSeparatesTheOrdersOfEachShopper() throws Exception {
        var orderRoots = new ArrayList<Root>();
        var driver = new MemoryDriver() {
            @Override
            public synchronized CompletableFuture<?> putAll(Root root, List<Document> documents) {
                documents.stream()
                        .filter(document ->
                                !root.isSeller() && Keys.toPath(document.key()).startsWith("orders/"))
                        .forEach(_ -> orderRoots.add(root));
                return super.putAll(root, documents);
            }
        };
        var settings = BenchSettings.parse(
                "--rate 100 --duration 1 --warmup 0 --shoppers 400 --interleaved-load --verify all".split(" "));

        Report report = new Benchmark(driver, settings, new PrintWriter(progress)).run();

        assertThat(report.wrongAnswerCount()).as("%s", progress).isZero();
        assertThat(orderRoots).hasSizeGreaterThan(3000);
        assertThat(IntStream.range(1, orderRoots.size()))
                .noneMatch(index -> orderRoots.get(index).equals(orderRoots.get(index - 1)));
    }

    @Test
    void electionCountIsTheIncreaseOverAllNodes() throws Exception {
        var samples = List.of(Map.of("n1", 4L, "restarts", 9L), Map.of("n1", 6L, "restarts", 1L))
                .iterator();
        var driver = new MemoryDriver() {
            @Override
            public CompletableFuture<Map<String, Long>> fetchElectionCounts() {
                return CompletableFuture.completedFuture(samples.next());
            }
        };

        assertThat(runBenchmark(driver, "--verify none").toJson()).contains("\"election_count\":3,");
    }

    @Test
    void skippingTheLoadOfAnEmptyDatabaseIsRefused() {
        assertThatThrownBy(() -> runBenchmark(new MemoryDriver(), "--skip-load"))
                .isInstanceOf(BenchException.class)
                .hasMessageContaining("users/39/profile is absent");
    }

    @Test
    void stalePagesAreWrongAnswers() throws Exception {
        var driver = new MemoryDriver() {
            private final Map<Root, CompletableFuture<Page>> cache = new ConcurrentHashMap<>();

            @Override
            public CompletableFuture<Page> readPage(Root root) {
                return cache.computeIfAbsent(root, super::readPage);
            }
        };

        assertThat(runBenchmark(driver, "--verify none").wrongAnswerCount()).isPositive();
    }

    @Test
    void anotherRootsPageIsAWrongAnswerEveryTime() throws Exception {
        var driver = new MemoryDriver() {
            @Override
            public CompletableFuture<Page> readPage(Root root) {
                return super.readPage(new Root(false, root.index() ^ 1));
            }
        };

        Report report = runBenchmark(driver, "--mix read-only --verify none");

        assertThat(report.wrongAnswerCount())
                .isEqualTo(report.measurement().operations().values().stream()
                        .mapToLong(Report.Latency::count)
                        .sum());
        assertThat(progress.toString()).contains("has content that was never written to it");
    }

    @ParameterizedTest
    @CsvSource({"INSERT, /orders/", "PATCH, /profile has revision", "PUT, /cart ", "DELETE, /cart has revision"})
    void finalPassFindsLostWrites(Change.Kind lostKind, String expectedMessage) throws Exception {
        var driver = new MemoryDriver() {
            @Override
            public CompletableFuture<?> write(Root root, Change change) {
                return change.kind() == lostKind ? completedFuture(null) : super.write(root, change);
            }
        };

        assertThat(runBenchmark(driver, "--mix write-only").wrongAnswerCount()).isPositive();
        assertThat(progress.toString()).contains(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"increasing", "random"})
    void finalPassFindsOneLostOrderAmongThousands(String orderIds) throws Exception {
        var orderCount = new AtomicInteger();
        var driver = new MemoryDriver() {
            @Override
            public CompletableFuture<?> write(Root root, Change change) {
                return orderCount.incrementAndGet() == 700 ? completedFuture(null) : super.write(root, change);
            }
        };

        Report report = runBenchmark(driver, "--mix write-only --top-seller-share 1 --order-ids " + orderIds);

        assertThat(report.wrongAnswerCount()).isPositive();
        assertThat(progress.toString()).containsPattern("sellers/0/orders/\\d+ is missing");
    }

    @Test
    void refusedWriteThatIsAppliedIsAWrongAnswer() throws Exception {
        var driver = new MemoryDriver() {
            @Override
            public CompletableFuture<?> write(Root root, Change change) {
                applyChange(root, change);
                return failedFuture(new RejectedExecutionException());
            }
        };

        assertThat(runBenchmark(driver, "--top-seller-share 1").wrongAnswerCount())
                .isPositive();
        assertThat(progress.toString()).contains("was never sent, or was refused");
    }

    @Test
    void stallOfTheSenderCountsForEveryRequestScheduledDuringIt() throws Exception {
        var pageCount = new AtomicInteger();
        var driver = new MemoryDriver() {
            @Override
            public CompletableFuture<Page> readPage(Root root) {
                if (pageCount.incrementAndGet() == 100) {
                    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(300);
                    while (System.nanoTime() < endNanos) {
                        LockSupport.parkNanos(endNanos - System.nanoTime());
                    }
                }
                return super.readPage(root);
            }
        };

        assertThat(runBenchmark(driver, "").measurement().worstWindowPageP99Ms())
                .isGreaterThan(200);
    }

    @Test
    void shardsTouchDisjointRootsAndTogetherSendTheWholeSchedule() throws Exception {
        Set<Root> readRoots = ConcurrentHashMap.newKeySet();
        var driver = new MemoryDriver() {
            @Override
            public CompletableFuture<Page> readPage(Root root) {
                readRoots.add(root);
                return super.readPage(root);
            }
        };
        long pageCount = 0;
        for (int shardIndex : new int[] {0, 1}) {
            readRoots.clear();
            Report report = runBenchmark(driver, "--shard " + shardIndex + "/2");
            assertThat(report.wrongAnswerCount()).as("%s", progress).isZero();
            assertThat(readRoots).allMatch(root -> root.index() % 2 == shardIndex);
            pageCount += report.measurement().operations().get("shopper_page").count();
        }

        Report whole = runBenchmark(new MemoryDriver(), "");

        assertThat(pageCount)
                .isEqualTo(whole.measurement().operations().get("shopper_page").count());
    }
}
