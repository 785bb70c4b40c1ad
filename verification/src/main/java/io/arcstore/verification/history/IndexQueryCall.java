package io.arcstore.verification.history;

import io.arcstore.routing.Document;
import io.arcstore.routing.IndexQuery;
import io.arcstore.routing.QueryPage;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/** The first page of the query of an index, as a client sends it and as the history records it. Create it just before it is sent. */
public final class IndexQueryCall {
    private final FilteredQuery query;
    private final Consumer<List<FilteredQuery.Result>> recorder;

    /** {@code query} has an {@link IndexOrder}. */
    public IndexQueryCall(HistoryRecorder history, String client, FilteredQuery query) {
        this.query = query;
        this.recorder = history.invokeFilteredRead(client);
    }

    public IndexQuery createQuery() {
        IndexOrder order = Objects.requireNonNull(query.index());
        return new IndexQuery(
                order.name(),
                DocumentIndex.getRoot(query.subring().coordinate()),
                order.fixedValues().stream().map(String::valueOf).toList(),
                Objects.toString(order.after(), null),
                Objects.toString(order.before(), null),
                query.subring().descending(),
                query.subring().limit(),
                query.toSelection(),
                null);
    }

    public void recordPage(QueryPage page, Function<Document, ObservedDocument> converter) {
        recorder.accept(List.of(new FilteredQuery.Result(
                query,
                page.documents().stream().map(converter).toList(),
                Objects.requireNonNullElse(page.count(), (long) page.documents().size()),
                page.cursor() != null)));
    }
}
