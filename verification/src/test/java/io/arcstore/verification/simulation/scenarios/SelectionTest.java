package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.model.json.FieldPredicate.Operator;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Scan;
import io.arcstore.routing.Document;
import io.arcstore.routing.Page;
import io.arcstore.routing.ScanPage;
import io.arcstore.routing.ScanQuery;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import io.arcstore.verification.history.FilteredQuery;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SelectiveReader;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Filters, projections, counts, multi-gets and scans. A slice has 16 steps here, so a filter ends after about 1,000 documents. */
class SelectionTest extends Scenario {
    private static final ClusterConfig CONFIG = ClusterConfig.of(6, 2)
            .withOptions(OPTIONS.withMemory(OPTIONS.memory().withSmallReplyBytes(1 << 10)));
    private static final Mutation.Predicate IS_SMALL = new Mutation.Predicate("value", Operator.LT, 3);
    private static final FilteredQuery SMALL_VALUES =
            new FilteredQuery(SubringQuery.ofDocument(ROOT), IS_SMALL, "value", false);

    private final SelectiveReader reader = new SelectiveReader(cluster, client);

    enum Layout {
        UNSPLIT,
        RANGES,
        STRIPES
    }

    SelectionTest() {
        super(CONFIG);
    }

    /** The history checker compares each result with its model. */
    @ParameterizedTest
    @EnumSource
    void filteredReadsAgreeWithTheHistory(Layout layout) {
        storeOrders(layout, 40);
        client.put(ORDERS, createValue(0)).awaitValue();
        client.put(ORDERS + "/7/note", createValue(1)).awaitValue();
        for (int limit : List.of(0, 1, 5, 12, Integer.MAX_VALUE)) {
            for (boolean isDescending : List.of(false, true)) {
                SubringQuery orders = SubringQuery.ofDescendants(ORDERS, 1, limit, isDescending);
                reader.read(List.of(
                                new FilteredQuery(orders, IS_SMALL, null, false),
                                new FilteredQuery(orders, IS_SMALL, "value", false),
                                new FilteredQuery(orders, IS_SMALL, null, true),
                                new FilteredQuery(orders, null, null, true)))
                        .awaitValue();
            }
        }
        checker.checkHistory();

        SubringResult count = readOrders(Subring.ofCount("").withWhere(FieldPredicate.of("/value", Operator.LT, 3)));
        assertThat(count.count()).isEqualTo(1 + 12);
        assertThat(count.cursor()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"false, UNSPLIT", "true, UNSPLIT", "false, RANGES", "true, RANGES", "false, STRIPES", "true, STRIPES"})
    void cursorsBeyondTheWorkLimitYieldEachMatchOnce(boolean isDescending, Layout layout) {
        storeOrders(layout, 5000);
        Subring ascending = Subring.of("").withLimit(3000).withWhere(FieldPredicate.of("/value", Operator.EQ, 7));
        Subring subring = isDescending ? ascending.withDescendingOrder() : ascending;
        List<String> matches = IntStream.range(0, 500)
                .mapToObj(index -> ORDERS + "/" + (10 * index + 7))
                .toList();

        assertThat(followCursors(subring))
                .hasSizeGreaterThan(1)
                .flatMap(SubringResult::documents)
                .map(Document::getPath)
                .isEqualTo(isDescending ? matches.reversed() : matches);
        for (int limit : List.of(Integer.MAX_VALUE, 70)) {
            List<Long> counts = followCursors(subring.toCount().withLimit(limit)).stream()
                    .map(SubringResult::count)
                    .toList();
            assertThat(counts).hasSizeGreaterThan(1).allMatch(count -> count <= limit);
            assertThat(counts.stream().mapToLong(count -> count).sum())
                    .as("sum of the counts %s", counts)
                    .isEqualTo(500);
        }
    }

    /** The 100 keys exceed the medium size of 8 KiB. Only a sequential attempt allows a partition a whole reply. */
    @Test
    void filteredCountScansTheStripesInParallel() {
        storeOrders(Layout.STRIPES, 500);
        MessageHold sequentialScans = holdMessages(envelope -> envelope.message() instanceof PeerMessage.Call call
                && call.request() instanceof PartitionRequest.ReadPartition read
                && Scan.hasSelection(read.scans())
                && read.maxBytes() > read.stopBytes());

        Reply<Page> count = reader.readUnrecorded(
                ORDERS, Subring.ofCount("").withWhere(FieldPredicate.of("/value", Operator.LT, 2)));
        cluster.runFor(SECOND);

        assertThat(sequentialScans.getHeldMessages()).isEmpty();
        assertThat(count.awaitValue().subrings().getFirst().count()).isEqualTo(100);
    }

    @Test
    void filteredReadUsesTheCacheButNeverFillsIt() {
        storeOrders(Layout.UNSPLIT, 3);
        SimulatedClient nodeClient =
                createClientOf(inspector.getArc(ROOT).owners().getFirst());
        SubringQuery orders = SubringQuery.ofDescendants(ORDERS, 1, 10, false);
        List<FilteredQuery> filtered = List.of(new FilteredQuery(orders, IS_SMALL, null, false));
        SelectiveReader nodeReader = new SelectiveReader(cluster, nodeClient);
        long initialHitCount = countCacheHits();

        IntStream.range(0, 10).forEach(_ -> nodeReader.read(filtered).awaitValue());
        assertThat(countCacheHits()).as("cache hits after filtered reads").isEqualTo(initialHitCount);

        nodeClient.read(List.of(orders)).awaitValue();
        nodeReader.read(filtered).awaitValue();
        assertThat(countCacheHits()).isGreaterThan(initialHitCount);
    }

    @ParameterizedTest
    @EnumSource
    void segmentsOfAScanYieldEachMatchOnce(Layout layout) {
        storeOrders(layout, 600);
        List<String> profiles = storeProfiles();

        for (int segmentCount : List.of(1, 7)) {
            assertThat(reader.scan("users/*/profile", SMALL_VALUES, segmentCount, 2, profiles)
                            .awaitValue())
                    .map(Document::getPath)
                    .as("scanned profiles")
                    .containsExactlyInAnyOrderElementsOf(profiles.stream()
                            .filter(path -> path.matches("users/\\d*[012]/profile"))
                            .toList());
        }
        assertThat(reader.scan("users/*/orders/*", SMALL_VALUES, 3, 50, List.of(ORDERS + "/1", ORDERS + "/5"))
                        .awaitValue())
                .as("scanned orders")
                .hasSize(180);
        assertThat(reader.scan(ROOT + "/**", SMALL_VALUES, 2, 1000, List.of(PROFILE))
                        .awaitValue())
                .as("scanned subtree")
                .hasSize(181);
    }

    @Test
    void cursorOfAScanOutlivesSplitsAndAMove() {
        storeOrders(Layout.UNSPLIT, 90);
        ScanQuery query = ScanQuery.of("users/*/orders/*").withLimit(25);
        List<Document> documents = new ArrayList<>();
        List<Runnable> changes = List.of(
                () -> splitBefore(ORDERS + "/30"),
                () -> operator.requestStripeSplit(ORDERS, 4).awaitValue(),
                () -> moveArc(inspector.getArc(ORDERS + "/0").id(), OTHER_NODES));
        String cursor = null;
        int pageCount = 0;
        do {
            ScanPage page = reader.scanUnrecordedPage(query.withCursor(cursor)).awaitValue();
            documents.addAll(page.documents());
            cursor = page.cursor();
            if (pageCount < changes.size()) {
                changes.get(pageCount++).run();
                cluster.awaitHealthy();
            }
        } while (cursor != null);

        assertThat(pageCount).isEqualTo(changes.size());
        assertThat(documents)
                .map(Document::getLastSegment)
                .isEqualTo(IntStream.range(0, 90).mapToObj(Integer::toString).toList());
    }

    @Test
    void scanWithoutMatchesEndsAtItsWorkLimitWithACursor() {
        storeOrders(Layout.UNSPLIT, 3000);
        ScanQuery query = ScanQuery.of("**").withWhere(FieldPredicate.of("/value", Operator.LT, 0));

        ScanPage page = reader.scanUnrecordedPage(query).awaitValue();

        assertThat(page.documents()).isEmpty();
        assertThat(page.cursor()).isNotNull();
        assertThat(awaitErrorCode(
                        reader.scanUnrecordedPage(query.withSegment(0, 2).withCursor(page.cursor()))))
                .isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(awaitErrorCode(
                        reader.scanUnrecordedPage(ScanQuery.of("users/**").withCursor(page.cursor()))))
                .isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    /** The gateway knows every arc boundary, and passes the cursor to a token with prefixes. A page ends after 64 arcs. */
    @ParameterizedTest
    @ValueSource(strings = {"tenants", "vendors"})
    void scanCursorHasNoArcBoundaryOutsideItsPattern(String foreignSegment) {
        List<String> profiles = storeProfiles();
        for (int id = 100; id < 170; id++) {
            splitBefore(foreignSegment + "/1/secret-" + id);
        }
        cluster.awaitHealthy();
        ScanQuery query = ScanQuery.of("users/*/profile");

        List<ScanPage> pages =
                new ArrayList<>(List.of(reader.scanUnrecordedPage(query).awaitValue()));
        while (pages.getLast().cursor() != null) {
            String cursor = pages.getLast().cursor();
            assertThat(new String(Base64.getUrlDecoder().decode(cursor), ISO_8859_1))
                    .doesNotContain(foreignSegment, "secret");
            assertThat(pages).hasSizeLessThan(10);
            pages.add(reader.scanUnrecordedPage(query.withCursor(cursor)).awaitValue());
        }

        assertThat(pages)
                .flatMap(ScanPage::documents)
                .map(Document::getPath)
                .containsExactlyInAnyOrderElementsOf(profiles);
    }

    @Test
    void multiGetKeepsTheOrderOfItsCoordinates() {
        storeOrders(Layout.STRIPES, 100);
        List<String> coordinates = new ArrayList<>(storeProfiles());
        IntStream.range(0, 100).forEach(id -> coordinates.add(ORDERS + "/" + id));
        coordinates.addAll(List.of(BILLING, PROFILE));

        List<Optional<Document>> results = reader.getMany(coordinates).awaitValue();
        checker.checkHistory();

        assertThat(results.stream().map(result -> result.map(Document::getPath).orElse("absent")))
                .containsExactlyElementsOf(coordinates.stream()
                        .map(path -> path.equals(BILLING) ? "absent" : path)
                        .toList());
    }

    @Test
    void multiGetAboveTheSizeOfAReplyIsRefused() {
        client.setPadding(() -> 1 << 20);
        client.put(PROFILE, OLD_VALUE).awaitValue();

        assertThat(reader.getMany(Collections.nCopies(15, PROFILE)).awaitValue())
                .hasSize(15);
        assertThat(awaitErrorCode(reader.getMany(Collections.nCopies(16, PROFILE))))
                .isEqualTo(ErrorCode.TOO_LARGE);
    }

    @Test
    void concurrentLargeMultiGetsBeyondTheirBudgetAreRefusedAndReleaseIt() {
        client.setPadding(() -> 1 << 20);
        client.put(PROFILE, OLD_VALUE).awaitValue();
        List<String> coordinates = Collections.nCopies(15, PROFILE);

        for (int round = 0; round < 2; round++) {
            List<Reply<List<Optional<Document>>>> gets =
                    Stream.generate(() -> reader.getMany(coordinates)).limit(8).toList();
            assertThat(gets.stream().map(Scenario::awaitErrorCode).toList()).containsOnly(null, ErrorCode.OVERLOADED);
        }
    }

    @Test
    void pageOfAScanOfStripesIsBoundedInBytes() {
        client.setPadding(() -> 100 << 10);
        storeOrders(Layout.STRIPES, 80);
        ScanQuery query = ScanQuery.of(ORDERS + "/*");
        List<Document> documents = new ArrayList<>();
        do {
            ScanPage page = reader.scanUnrecordedPage(query).awaitValue();
            assertThat(page.documents()).hasSizeLessThanOrEqualTo(2 * 21);
            documents.addAll(page.documents());
            query = query.withCursor(page.cursor());
        } while (query.cursor() != null);

        assertThat(documents)
                .map(Document::getLastSegment)
                .isEqualTo(IntStream.range(0, 80).mapToObj(Integer::toString).toList());
    }

    /** The value of an order is the last digit of its id. */
    private void storeOrders(Layout layout, int orderCount) {
        if (layout == Layout.STRIPES) {
            operator.requestStripeSplit(ORDERS, 4).awaitValue();
            cluster.awaitHealthy();
            client.getProcess().getRouter().adoptTopology(cluster.getTopology());
        }
        for (int start = 0; start < orderCount; start += 1000) {
            client.write(IntStream.range(start, Math.min(orderCount, start + 1000))
                            .mapToObj(id ->
                                    Mutation.put(ORDERS + "/" + id, "{\"id\":" + id + ",\"value\":" + id % 10 + "}"))
                            .toList())
                    .awaitValue();
        }
        if (layout == Layout.RANGES) {
            splitBefore(ORDERS + "/" + orderCount / 2);
            cluster.awaitHealthy();
        }
    }

    private List<String> storeProfiles() {
        List<String> profiles = new ArrayList<>();
        for (int id = 1; id <= 30; id++) {
            String root = "users/" + id;
            client.put(root + "/profile", createValue(id % 10)).awaitValue();
            profiles.add(root + "/profile");
            if (!roots.contains(root)) {
                roots.add(root);
            }
        }
        return profiles;
    }

    private long countCacheHits() {
        return cluster.getNodeIds().stream()
                .mapToLong(nodeId -> getCounter(nodeId, "cache_hits"))
                .sum();
    }

    private List<SubringResult> followCursors(Subring subring) {
        List<SubringResult> results = new ArrayList<>(List.of(readOrders(subring)));
        while (results.getLast().cursor() != null) {
            assertThat(results).hasSizeLessThan(100);
            results.add(readOrders(subring.withCursor(results.getLast().cursor())));
        }
        return results;
    }

    private SubringResult readOrders(Subring subring) {
        return reader.readUnrecorded(ORDERS, subring).awaitValue().subrings().getFirst();
    }
}
