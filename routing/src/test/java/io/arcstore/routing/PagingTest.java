package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Stripe;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.routing.RouterFixture.Completion;
import io.arcstore.routing.RouterFixture.Sent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cursors of reads and exports, against nodes whose replies hold at most three documents. */
class PagingTest {
    private static final int MAX_REPLY_DOCUMENTS = 3;
    private static final String ORDERS = "sellers/1/orders";

    private final RouterFixture fixture = new RouterFixture();
    private final NavigableMap<Position, String> coordinates = new TreeMap<>();
    private List<Arc> arcs = List.of(RouterFixture.ARC);

    @BeforeEach
    void storeDocuments() {
        Stream.concat(
                        Stream.of("sellers", ORDERS, "sellers/1/profile"),
                        IntStream.rangeClosed(1, 40)
                                .boxed()
                                .flatMap(id ->
                                        Stream.of(ORDERS + "/" + id, "users/" + id, "sellers/" + id + "/billing")))
                .forEach(coordinate -> coordinates.put(RouterFixture.encodePosition(coordinate), coordinate));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cursorYieldsEachDocumentOnceAcrossASplit(boolean isDescending) {
        Subring subring = isDescending ? Subring.of("").withDescendingOrder() : Subring.of("");
        List<String> found = new ArrayList<>();
        String cursor = null;
        do {
            SubringResult result = readSubrings(subring.withCursor(cursor)).get(0);
            found.addAll(listCoordinates(result.documents()));
            cursor = result.cursor();
            splitIntoStripes();
        } while (cursor != null);

        assertThat(found.remove(0)).isEqualTo(ORDERS);
        assertThat(found)
                .isEqualTo(IntStream.rangeClosed(1, 40)
                        .mapToObj(id -> ORDERS + "/" + (isDescending ? 41 - id : id))
                        .toList());
    }

    @Test
    void limitOfZeroHasACursorExactlyIfDescendantsFollow() {
        SubringResult result = readSubrings(Subring.of("").withLimit(0)).get(0);
        assertThat(listCoordinates(result.documents())).containsExactly(ORDERS);
        assertThat(listCoordinates(readSubrings(Subring.of("").withLimit(1).withCursor(result.cursor()))
                        .get(0)
                        .documents()))
                .containsExactly(ORDERS + "/1");
        assertThat(readSubrings(Subring.of("").withLimit(0).withAfter("40"))
                        .get(0)
                        .cursor())
                .isNull();
    }

    @Test
    void limitOfZeroTakesNoRoomInTheReply() {
        Subring empty = Subring.of("").withLimit(0);
        assertThat(listCoordinates(readSubrings(empty, empty, Subring.ofDocument("7"))
                        .get(2)
                        .documents()))
                .containsExactly(ORDERS + "/7");
    }

    @Test
    void boundsAreExclusiveAndNumeric() {
        SubringResult result =
                readSubrings(Subring.of("").withAfter("8").withBefore("11")).get(0);
        assertThat(listCoordinates(result.documents())).containsExactly(ORDERS, ORDERS + "/9", ORDERS + "/10");
        assertThat(result.cursor()).isNull();
    }

    @Test
    void documentWithoutRoomInTheReplyHasACursor() {
        SubringResult omitted =
                readSubrings(Subring.of(""), Subring.ofDocument("7")).get(1);
        assertThat(omitted.documents()).isEmpty();
        assertThat(omitted.cursor()).isNotNull();

        SubringResult continued = readSubrings(Subring.ofDocument("7").withCursor(omitted.cursor()))
                .get(0);
        assertThat(listCoordinates(continued.documents())).containsExactly(ORDERS + "/7");
    }

    @Test
    void malformedOrForeignCursorIsRefused() {
        String cursor = readSubrings(Subring.of("")).get(0).cursor();
        for (Subring subring : List.of(
                Subring.of("").withCursor("not Base64"),
                Subring.of("").withCursor(cursor.substring(0, cursor.length() - 2)),
                Subring.of("").withDescendingOrder().withCursor(cursor),
                Subring.of("7").withCursor(cursor))) {
            assertThat(fixture.startRead(ORDERS, subring).getErrorCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
        }
    }

    @Test
    void cursorLongerThanAnyPositionIsRefused() {
        String cursor =
                CursorCodec.encode(CursorCodec.Kind.ASCENDING, RouterFixture.encodePosition(ORDERS), new byte[2000]);

        assertThat(fixture.startRead(ORDERS, Subring.of("").withCursor(cursor)).getErrorCode())
                .isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    @Test
    void timeoutAfterAnInternalSizeRefusalIsReportedAsUnavailable() {
        splitIntoStripes();
        arcs.forEach(fixture.router::learnDescriptor);
        fixture.requestListener = request -> {
            Request.Read step = request.asRead();
            if (step.arcId() == 1) {
                List<ScanResult> results = Collections.nCopies(step.scans().size(), new ScanResult(List.of(), false));
                fixture.schedule(
                        0,
                        () -> fixture.sendResponse(
                                request,
                                new Response.ReadResult(
                                        1, 1, List.of("n1"), results, new PartitionStep.State(1, "n1", null))));
            } else if (step.arcId() == 3) {
                fixture.schedule(
                        0,
                        () -> fixture.sendResponse(
                                request, Response.ErrorResponse.of(ErrorCode.TOO_LARGE, "above its share")));
            }
        };

        Completion<Page> read = new Completion<>();
        fixture.router.read(
                ORDERS,
                List.of(Subring.of("").withLimit(10)),
                RouterFixture.TIMEOUT_NANOS / 30,
                read.results()::add,
                read.failures()::add);
        fixture.advanceMillis(RouterFixture.TIMEOUT_MILLIS);

        assertThat(read.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void descendantsAboveTheRootAreNotLocal() {
        assertThat(fixture.startRead("sellers").getErrorCode()).isEqualTo(ErrorCode.NOT_LOCAL);
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"sellers", "sellers/1", ORDERS})
    void exportYieldsEachDocumentOnceAcrossASplit(String scope) {
        List<String> found = new ArrayList<>();
        String cursor = null;
        do {
            Completion<ExportPage> call = new Completion<>();
            fixture.router.exportPage(
                    scope, cursor, RouterFixture.TIMEOUT_NANOS, call.results()::add, call.failures()::add);
            ExportPage page = serveCall(call);
            found.addAll(listCoordinates(page.documents()));
            cursor = page.cursor();
            splitIntoStripes();
        } while (cursor != null);

        assertThat(found)
                .hasSizeGreaterThan(40)
                .isEqualTo(coordinates.values().stream()
                        .filter(coordinate -> scope == null || (coordinate + "/").startsWith(scope + "/"))
                        .toList());
    }

    /** Cuts the orders above 20 into three stripes, without publishing a topology. */
    private void splitIntoStripes() {
        Position collection = RouterFixture.encodePosition(ORDERS);
        Interval tail = new Interval(RouterFixture.encodePosition(ORDERS + "/21"), collection.getSubtreeEnd());
        List<Extent> extents = new ArrayList<>();
        extents.add(new Extent(new Interval(Position.MIN, tail.start()), null));
        extents.add(new Extent(new Interval(tail.end(), Position.MAX), null));
        IntStream.range(0, 3)
                .forEach(index -> extents.add(new Extent(tail, new Stripe(index, 3, collection.bytes().length))));
        arcs = IntStream.range(0, extents.size())
                .mapToObj(index -> RouterFixture.ARC.createChildArc(index + 1L, extents.get(index), 10, 2))
                .toList();
    }

    private List<SubringResult> readSubrings(Subring... subrings) {
        return serveCall(fixture.startRead(ORDERS, subrings)).subrings();
    }

    private <T> T serveCall(Completion<T> call) {
        while (call.isPending()) {
            fixture.advanceMillis(1);
            while (!fixture.sent.isEmpty()) {
                Sent request = fixture.sent.remove();
                fixture.sendResponse(request, serveRead(request.asRead()));
            }
        }
        return call.getResult();
    }

    private Response serveRead(Request.Read read) {
        Arc arc = arcs.get((int) read.arcId() - 1);
        if (arc.getEpoch() != read.arcEpoch()) {
            return RouterFixture.createStaleEpoch(arcs);
        }
        List<ScanResult> results = new ArrayList<>();
        int remainingCount = MAX_REPLY_DOCUMENTS;
        for (Scan scan : read.scans()) {
            List<StoredDocument> selected = (scan.isDescending()
                            ? coordinates.descendingKeySet()
                            : coordinates.keySet())
                    .stream()
                            .filter(position -> scan.interval().contains(position))
                            .filter(position ->
                                    read.root() != null || arc.extent().contains(position))
                            .map(position -> new StoredDocument(position, 2, new byte[] {'1'}))
                            .toList();
            int count = Math.min(selected.size(), Math.min(scan.limit(), remainingCount));
            remainingCount -= count;
            results.add(new ScanResult(selected.subList(0, count), count < selected.size()));
        }
        return new Response.ReadResult(1, 1, List.of("n1"), results);
    }

    private static List<String> listCoordinates(List<Document> documents) {
        return documents.stream()
                .map(document -> document.getCoordinate().toString())
                .toList();
    }
}
