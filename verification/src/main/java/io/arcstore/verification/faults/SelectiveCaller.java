package io.arcstore.verification.faults;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.routing.ScanQuery;
import io.arcstore.verification.history.FilteredQuery;
import io.arcstore.verification.history.FilteredReadCall;
import io.arcstore.verification.history.HistoryRecorder;
import io.arcstore.verification.history.IndexQueryCall;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.history.ScanCall;
import io.arcstore.verification.history.SubringQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Sends filtered reads, queries of an index, multi-gets and scans through {@code sender}, and records what they show of {@code root} in its history. */
record SelectiveCaller(RecordingClient sender, RootHistory root, RandomGenerator random, boolean scansAllRoots) {
    /** About as many values as are written to an ordinary root. */
    private static final int MAX_VALUE_ID = 600;

    private static final int CHECKED_COORDINATES_PER_CALL = 4;

    CompletableFuture<?> sendRandomCall() {
        CallGenerator generator = new CallGenerator(root, random);
        List<String> coordinates = Stream.generate(generator::drawCoordinate)
                .limit(CHECKED_COORDINATES_PER_CALL)
                .toList();
        List<FilteredQuery> queries = generator.drawRead().stream()
                .map(subring -> FilteredQuery.draw(subring, "id", MAX_VALUE_ID, random))
                .toList();
        int percentile = random.nextInt(100);
        if (percentile < 20) {
            return countOutcome("multi-gets", coordinates, getMany(coordinates));
        } else if (percentile < 50 && hasOrderIndex()) {
            FilteredQuery query = drawIndexQuery();
            return countOutcome("index queries", List.of(query), queryIndex(query));
        } else if (percentile < 95) {
            return countOutcome("filtered reads", queries, readFiltered(queries));
        }
        String collection =
                root.getCoordinate().substring(0, root.getCoordinate().indexOf('/'));
        String pattern = percentile < 97 && scansAllRoots ? collection + "/*/profile" : root.getCoordinate() + "/**";
        ScanCall call = new ScanCall(root.getRecorder(), sender.name(), pattern, queries.getFirst());
        return countOutcome(
                "scans",
                List.of(pattern),
                scanPages(call, call.createQuery().withLimit(200)).thenRun(() -> call.recordDocuments(coordinates)));
    }

    private CompletableFuture<?> getMany(List<String> coordinates) {
        List<HistoryRecorder.PendingRead> gets = coordinates.stream()
                .map(coordinate -> root.getRecorder().invokeGet(sender.name(), coordinate))
                .toList();
        return sender.client().getManyAsync(coordinates).thenAccept(results -> {
            for (int index = 0; index < gets.size(); index++) {
                gets.get(index)
                        .recordResults(List.of(results.get(index).map(root::observeDocument).stream()
                                .toList()));
            }
        });
    }

    private boolean hasOrderIndex() {
        Topology topology = sender.client().findTopology();
        return topology != null && topology.getCluster().getIndexCatalog().findIndex(IndexAudit.ORDER_INDEX) != null;
    }

    private FilteredQuery drawIndexQuery() {
        SubringQuery orders = SubringQuery.ofDescendants(
                root.getCoordinate() + "/orders", 1, random.nextInt(1, 20), random.nextInt(4) > 0);
        Long after = random.nextInt(4) == 0 ? random.nextLong(MAX_VALUE_ID) : null;
        return FilteredQuery.draw(orders, "id", MAX_VALUE_ID, random)
                .withIndex(IndexAudit.createOrder(IndexAudit.ORDER_INDEX, after));
    }

    private CompletableFuture<?> queryIndex(FilteredQuery query) {
        IndexQueryCall call = new IndexQueryCall(root.getRecorder(), sender.name(), query);
        return sender.client()
                .queryPageAsync(call.createQuery())
                .thenAccept(page -> call.recordPage(page, root::observeDocument));
    }

    private CompletableFuture<?> readFiltered(List<FilteredQuery> queries) {
        FilteredReadCall call = new FilteredReadCall(root.getRecorder(), sender.name(), queries);
        return sender.client()
                .readAsync(call.getRoot(), call.createSubrings())
                .thenAccept(page -> call.recordPage(page, root::observeDocument));
    }

    private CompletableFuture<Void> scanPages(ScanCall call, ScanQuery query) {
        return sender.client().scanPageAsync(query).thenCompose(page -> {
            call.addPage(
                    query,
                    page,
                    document -> new ObservedDocument(
                            document.getPath(), document.getVersion(), RootHistory.decodeValue(document.getJson())));
            return page.cursor() == null
                    ? CompletableFuture.completedFuture(null)
                    : scanPages(call, query.withCursor(page.cursor()));
        });
    }

    private CompletableFuture<?> countOutcome(String kind, List<?> request, CompletableFuture<?> call) {
        return call.handle((_, failure) -> {
            if (failure == null) {
                sender.findings().incrementCount(kind + " answered");
            } else {
                ErrorCode code = sender.getErrorCode(failure);
                sender.findings().incrementCount(kind + " " + code);
                sender.checkRefusal(code, request, failure);
            }
            return null;
        });
    }
}
