package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.routing.Page;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.Coverage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that need much memory or many slices. A small reply has 16 KiB here, a medium one 128 KiB, and a slice 256 steps. */
class ExpensiveReadTest extends Scenario {
    private static final ClusterConfig CONFIG = ClusterConfig.of(3, 1);

    enum Layout {
        UNSPLIT,
        RANGES,
        STRIPES
    }

    ExpensiveReadTest() {
        super(CONFIG.withOptions(CONFIG.options()
                .withMemory(CONFIG.options()
                        .memory()
                        .withCacheAndLogBytes(1 << 10, 1 << 20)
                        .withSmallReplyBytes(16 << 10))));
    }

    @Test
    void readersBeyondTheMemoryForResultsGetOverloaded() {
        client.setPadding(() -> 200 << 10);
        client.put(ORDERS + "/1", OLD_VALUE).awaitValue();
        addDiskLatency(200 * MILLISECOND);
        assertThat(readOrders(1)).containsOnlyNulls();

        assertThat(readOrders(150)).as("error codes of the readers").containsOnly(null, ErrorCode.OVERLOADED);
    }

    @Test
    void mediumResultsOfUnevenPartitionsAreReadAsConcurrentlyAsBeforeTheSplit() {
        IntStream.range(0, 16)
                .forEach(id -> client.put(ORDERS + "/" + id, NEW_VALUE).awaitValue());
        client.setPadding(() -> 100 << 10);
        client.put(ORDERS + "/12", OLD_VALUE).awaitValue();
        client.getProcess().refusePartitionSteps();
        addDiskLatency(20 * MILLISECOND);
        assertThat(readOrders(64)).containsOnlyNulls();
        IntStream.range(1, 16).forEach(id -> splitBefore(ORDERS + "/" + id));
        cluster.awaitHealthy();
        assertThat(readOrders(1)).containsOnlyNulls();

        assertThat(readOrders(64)).as("error codes after the split").containsOnlyNulls();
    }

    /** A page without documents but with a cursor would do. */
    @Test
    void shallowReadAnswersAlthoughItCannotSkipAllDeepDocumentsWithinItsTimeout() {
        for (int start = 0; start < 10_000; start += 1000) {
            client.write(IntStream.range(start, start + 1000)
                            .mapToObj(id -> Mutation.put(ORDERS + "/" + id + "/detail", OLD_VALUE))
                            .toList())
                    .awaitValue();
        }
        addDiskLatency(200 * MILLISECOND);
        client.read(List.of(SubringQuery.ofDescendants(ORDERS, 2, 10, false))).awaitValue();

        assertThat(readOrders(1)).as("error code of the shallow read").containsOnlyNulls();
    }

    @ParameterizedTest
    @CsvSource({"false, UNSPLIT", "true, UNSPLIT", "false, RANGES", "true, RANGES", "false, STRIPES", "true, STRIPES"})
    void cursorsOfAShallowReadYieldEachChildOnce(boolean isDescending, Layout layout) {
        storeDeepDocuments(layout, 30_000);
        addDiskLatency(100 * MILLISECOND);

        List<Page> pages = new ArrayList<>(List.of(readChildren(isDescending, null)));
        while (pages.getLast().subrings().getFirst().cursor() != null) {
            assertThat(pages).hasSizeLessThan(40);
            pages.add(readChildren(
                    isDescending, pages.getLast().subrings().getFirst().cursor()));
        }

        List<String> children = IntStream.rangeClosed(0, 30)
                .mapToObj(index -> ORDERS + "/" + 997 * index)
                .toList();
        assertThat(pages)
                .hasSizeGreaterThan(1)
                .flatMap(page -> page.subrings().getFirst().documents())
                .map(document -> document.getCoordinate().toString())
                .isEqualTo(isDescending ? children.reversed() : children);
        // The final check reads at most 10,000 documents of a root.
        client.write(List.of(Mutation.deleteRecursive(ORDERS))).awaitValue();
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 100})
    void manyShallowSubringsOfAWrittenSplitRootGetCursors(int subringCount) {
        storeDeepDocuments(Layout.STRIPES, 10_000);
        addDiskLatency(20 * MILLISECOND);

        CompletableFuture<Page> page = startRead(createShallowSubrings(subringCount));
        for (int id = 1; !page.isDone(); id++) {
            client.put(ORDERS + "/" + id + "/detail", NEW_VALUE);
            cluster.runFor(20 * MILLISECOND);
        }

        assertThat(page.join().subrings()).hasSize(subringCount).allMatch(subring -> subring.cursor() != null);
    }

    @Test
    void concurrentShallowReadsOfASplitRootAreAllAnswered() {
        storeDeepDocuments(Layout.STRIPES, 10_000);
        addDiskLatency(100 * MILLISECOND);

        List<CompletableFuture<Page>> pages = IntStream.range(0, 4)
                .mapToObj(index -> startRead(List.of(new Subring("", 1, 100 + index, false, null, null, null))))
                .toList();

        cluster.waitUntil("all reads have ended", () -> pages.stream().allMatch(CompletableFuture::isDone));
        assertThat(pages).noneMatch(CompletableFuture::isCompletedExceptionally);
    }

    /** Each slice of a scan is one read of the store. */
    @Test
    void concurrentShallowReadsOfASplitRootRepeatNoScans() {
        storeDeepDocuments(Layout.STRIPES, 10_000);
        long singleReadCount = countSlicesOfShallowReads(1);
        addDiskLatency(20 * MILLISECOND);

        assertThat(countSlicesOfShallowReads(4))
                .as("slices of the concurrent reads")
                .isLessThan(2 * 4 * singleReadCount);
    }

    @Test
    void shallowReadWithinTheWorkLimitHasNoCursorOnSlowDisks() {
        storeDeepDocuments(Layout.UNSPLIT, 2000);
        addDiskLatency(400 * MILLISECOND);
        long startNanos = getNanos();

        Page page = readChildren(false, null);

        assertThat(page.subrings().getFirst().cursor()).isNull();
        assertThat(getNanos() - startNanos).isGreaterThan(3000 * MILLISECOND);
    }

    @Test
    void shallowReadOfASplitRootWithAShortTimeoutGetsACursor() {
        storeDeepDocuments(Layout.STRIPES, 10_000);
        addDiskLatency(10 * MILLISECOND);

        CompletableFuture<Page> page = startRead(createShallowSubrings(3), 200 * MILLISECOND);

        assertThat(awaitPage(page).subrings()).hasSize(3).allMatch(subring -> subring.cursor() != null);
    }

    @Test
    void shallowSubringsBesideALargeDocumentGetCursors() {
        storeDeepDocuments(Layout.STRIPES, 10_000);
        client.setPadding(() -> 200 << 10);
        client.put(ORDERS + "/0", NEW_VALUE).awaitValue();
        addDiskLatency(20 * MILLISECOND);
        List<Subring> subrings = new ArrayList<>(createShallowSubrings(99));
        subrings.addFirst(new Subring("0", 0, 1, false, null, null, null));

        assertThat(awaitPage(startRead(subrings)).subrings()).hasSize(100);
    }

    @Test
    void equalReadIsNotSuspendedEarlierBesideAnOlderOne() {
        storeDeepDocuments(Layout.STRIPES, 10_000);
        List<Subring> subrings = createShallowSubrings(50);
        List<String> cursors = listCursors(awaitPage(startRead(subrings)));
        addDiskLatency(20 * MILLISECOND);
        var _ = startRead(subrings, 300 * MILLISECOND);
        cluster.runFor(10 * MILLISECOND);
        var _ = startRead(subrings, 300 * MILLISECOND);

        assertThat(listCursors(awaitPage(startRead(subrings))))
                .doesNotContainNull()
                .isEqualTo(cursors);
    }

    @ParameterizedTest
    @EnumSource
    void shallowReadEndsAtTheSameKeyOnSlowDisks(Layout layout) {
        storeDeepDocuments(layout, 10_000);
        List<String> cursors = listCursors(readChildren(false, null));
        addDiskLatency(70 * MILLISECOND);

        assertThat(listCursors(readChildren(false, null))).doesNotContainNull().isEqualTo(cursors);
    }

    private static List<String> listCursors(Page page) {
        return page.subrings().stream().map(SubringResult::cursor).toList();
    }

    /** Only every 997th order has a document of its own. */
    private void storeDeepDocuments(Layout layout, int orderCount) {
        if (layout == Layout.STRIPES) {
            cluster.getOperator().requestStripeSplit(ORDERS, 4).awaitValue();
            cluster.awaitHealthy();
            client.getProcess().getRouter().adoptTopology(cluster.getTopology());
        }
        for (int start = 0; start < orderCount; start += 1000) {
            client.write(IntStream.range(start, start + 1000)
                            .mapToObj(
                                    id -> Mutation.put(ORDERS + "/" + id + (id % 997 == 0 ? "" : "/detail"), OLD_VALUE))
                            .toList())
                    .awaitValue();
        }
        if (layout == Layout.RANGES) {
            splitBefore(ORDERS + "/4985");
            cluster.awaitHealthy();
        }
    }

    private long countSlicesOfShallowReads(int readerCount) {
        Coverage coverage = cluster.getEnvironment().coverage();
        long initialCount = coverage.getCount("store_reads");
        IntStream.range(0, readerCount)
                .mapToObj(index -> startRead(List.of(new Subring("", 1, 100 + index, false, null, null, null))))
                .toList()
                .forEach(this::awaitPage);
        return coverage.getCount("store_reads") - initialCount;
    }

    private Page readChildren(boolean isDescending, String cursor) {
        return awaitPage(startRead(List.of(new Subring("", 1, 100, isDescending, null, null, cursor))));
    }

    private static List<Subring> createShallowSubrings(int subringCount) {
        return IntStream.range(0, subringCount)
                .mapToObj(index -> new Subring("", 1, 100, true, Integer.toString(index), null, null))
                .toList();
    }

    private Page awaitPage(CompletableFuture<Page> page) {
        cluster.waitUntil("the page", page::isDone);
        return page.join();
    }

    private CompletableFuture<Page> startRead(List<Subring> subrings) {
        return startRead(subrings, 5000 * MILLISECOND);
    }

    /** Bypasses the history, which cannot express a cursor that follows no document. */
    private CompletableFuture<Page> startRead(List<Subring> subrings, long timeoutNanos) {
        CompletableFuture<Page> page = new CompletableFuture<>();
        client.getProcess()
                .getRouter()
                .read(ORDERS, subrings, timeoutNanos, page::complete, page::completeExceptionally);
        return page;
    }

    private void addDiskLatency(long nanos) {
        OWNERS.forEach(nodeId -> enableUntilHealed(isSlow -> getDisk(nodeId).setAddedLatency(isSlow ? nanos : 0)));
    }

    /** Returns the distinct error codes of concurrent reads, whose limits differ so that they share no round. */
    private List<ErrorCode> readOrders(int readerCount) {
        List<Reply<Page>> reads = IntStream.range(0, readerCount)
                .mapToObj(index -> client.read(List.of(SubringQuery.ofDescendants(ORDERS, 1, 100 + index, false))))
                .toList();
        return reads.stream().map(Scenario::awaitErrorCode).distinct().toList();
    }
}
