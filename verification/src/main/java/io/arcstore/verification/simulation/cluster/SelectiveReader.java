package io.arcstore.verification.simulation.cluster;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.ArcstoreException;
import io.arcstore.routing.Document;
import io.arcstore.routing.IndexQuery;
import io.arcstore.routing.Page;
import io.arcstore.routing.PartialResultBudget;
import io.arcstore.routing.QueryPage;
import io.arcstore.routing.Router;
import io.arcstore.routing.ScanPage;
import io.arcstore.routing.ScanQuery;
import io.arcstore.routing.Subring;
import io.arcstore.verification.history.FilteredQuery;
import io.arcstore.verification.history.FilteredReadCall;
import io.arcstore.verification.history.HistoryRecorder;
import io.arcstore.verification.history.IndexQueryCall;
import io.arcstore.verification.history.Logins;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.history.ScanCall;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The filtered reads, multi-gets and scans of a {@link SimulatedClient}, which are recorded in the history of its cluster. */
public final class SelectiveReader {
    private static final long TIMEOUT_NANOS = 5 * SECOND;

    private final SimulatedClient client;
    private final Router router;
    private final HistoryRecorder history;
    private final PartialResultBudget budget = new PartialResultBudget(0);

    public SelectiveReader(SimulatedCluster cluster, SimulatedClient client) {
        this.client = client;
        this.router = client.getProcess().getRouter();
        this.history = cluster.getHistory();
    }

    /** Reads one snapshot of {@code queries}, whose coordinates are in one root. */
    public Reply<Page> read(List<FilteredQuery> queries) {
        FilteredReadCall call = new FilteredReadCall(history, client.getId(), queries);
        Reply<Page> reply = client.createReply("filtered_read");
        Consumer<Page> onPage = page -> {
            call.recordPage(page, SelectiveReader::observeDocument);
            reply.succeed(page);
        };
        router.read(call.getRoot(), call.createSubrings(), TIMEOUT_NANOS, onPage, reply::fail);
        return reply;
    }

    /** Reads the first page of {@code query}, which has an index. */
    public Reply<QueryPage> queryIndex(FilteredQuery query) {
        IndexQueryCall call = new IndexQueryCall(history, client.getId(), query);
        Reply<QueryPage> reply = client.createReply("index_query");
        Consumer<QueryPage> onPage = page -> {
            call.recordPage(page, SelectiveReader::observeDocument);
            reply.succeed(page);
        };
        router.queryPage(call.createQuery(), budget, TIMEOUT_NANOS, onPage, reply::fail);
        return reply;
    }

    /** Looks {@code value} up in a unique index of {@link Logins}, which lie at {@code coordinates}. */
    public Reply<QueryPage> lookUpLogin(String index, int value, List<String> coordinates) {
        Consumer<QueryPage> recorder =
                Logins.invokeLookup(history, client.getId(), value, coordinates, SelectiveReader::observeDocument);
        Reply<QueryPage> reply = client.createReply("lookup");
        router.queryPage(
                IndexQuery.ofGlobal(index, value),
                budget,
                TIMEOUT_NANOS,
                recorder.andThen(reply::succeed),
                reply::fail);
        return reply;
    }

    public Reply<QueryPage> queryUnrecordedPage(IndexQuery query) {
        Reply<QueryPage> reply = client.createReply("index_query");
        router.queryPage(query, budget, TIMEOUT_NANOS, reply::succeed, reply::fail);
        return reply;
    }

    /** Follows the cursors of {@code query}, which has an index. The history cannot express those. */
    public List<ObservedDocument> awaitAllPages(FilteredQuery query) {
        IndexQuery first = new IndexQueryCall(history, client.getId(), query).createQuery();
        List<Document> documents = new ArrayList<>();
        String cursor = null;
        do {
            QueryPage page = queryUnrecordedPage(first.withCursor(cursor)).awaitValue();
            documents.addAll(page.documents());
            cursor = page.cursor();
        } while (cursor != null);
        return SimulatedClient.listDocuments(documents);
    }

    public Reply<List<Optional<Document>>> getMany(List<String> coordinates) {
        List<HistoryRecorder.PendingRead> gets = coordinates.stream()
                .map(coordinate -> history.invokeGet(client.getId(), coordinate))
                .toList();
        Reply<List<Optional<Document>>> reply = client.createReply("multi_get");
        Consumer<List<Optional<Document>>> onResults = results -> {
            for (int index = 0; index < gets.size(); index++) {
                gets.get(index)
                        .recordResults(List.of(SimulatedClient.listDocuments(
                                results.get(index).stream().toList())));
            }
            reply.succeed(results);
        };
        router.getDocuments(coordinates, budget, TIMEOUT_NANOS, onResults, reply::fail);
        return reply;
    }

    /** Scans all segments, one after the other, records what that shows of {@code coordinates}, and yields all documents. */
    public Reply<List<Document>> scan(
            String pattern, FilteredQuery filter, int segmentCount, int limit, Collection<String> coordinates) {
        ScanCall call = new ScanCall(history, client.getId(), pattern, filter);
        Reply<List<Document>> reply = client.createReply("scan");
        List<Document> documents = new ArrayList<>();
        Runnable onComplete = () -> {
            call.recordDocuments(coordinates);
            reply.succeed(documents);
        };
        scanPages(
                call,
                call.createQuery().withSegment(0, segmentCount).withLimit(limit),
                documents,
                onComplete,
                reply::fail);
        return reply;
    }

    /** For a subring with a cursor, which the history cannot express. */
    public Reply<Page> readUnrecorded(String coordinate, Subring subring) {
        Reply<Page> reply = client.createReply("filtered_read");
        router.read(coordinate, List.of(subring), TIMEOUT_NANOS, reply::succeed, reply::fail);
        return reply;
    }

    public Reply<ScanPage> scanUnrecordedPage(ScanQuery query) {
        Reply<ScanPage> reply = client.createReply("scan");
        router.scanPage(query, budget, TIMEOUT_NANOS, reply::succeed, reply::fail);
        return reply;
    }

    private void scanPages(
            ScanCall call,
            ScanQuery query,
            List<Document> documents,
            Runnable onComplete,
            Consumer<ArcstoreException> onFailure) {
        Consumer<ScanPage> onPage = page -> {
            call.addPage(query, page, SelectiveReader::observeDocument);
            documents.addAll(page.documents());
            int segment = query.segment() + (page.cursor() == null ? 1 : 0);
            if (segment == query.segmentCount()) {
                onComplete.run();
            } else {
                scanPages(
                        call,
                        query.withSegment(segment, query.segmentCount()).withCursor(page.cursor()),
                        documents,
                        onComplete,
                        onFailure);
            }
        };
        router.scanPage(query, budget, TIMEOUT_NANOS, onPage, onFailure);
    }

    private static ObservedDocument observeDocument(Document document) {
        return SimulatedClient.listDocuments(List.of(document)).getFirst();
    }
}
