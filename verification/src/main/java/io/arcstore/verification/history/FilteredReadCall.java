package io.arcstore.verification.history;

import io.arcstore.routing.Document;
import io.arcstore.routing.Page;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/** A read with selections, as a client sends it and as the history records it. Create it just before it is sent. */
public final class FilteredReadCall {
    private final List<FilteredQuery> queries;
    private final Consumer<List<FilteredQuery.Result>> recorder;

    public FilteredReadCall(HistoryRecorder history, String client, List<FilteredQuery> queries) {
        this.queries = queries;
        this.recorder = history.invokeFilteredRead(client);
    }

    public String getRoot() {
        return DocumentIndex.getRoot(queries.getFirst().subring().coordinate());
    }

    public List<Subring> createSubrings() {
        return queries.stream().map(this::createSubring).toList();
    }

    public void recordPage(Page page, Function<Document, ObservedDocument> converter) {
        List<FilteredQuery.Result> results = new ArrayList<>();
        for (SubringResult result : page.subrings()) {
            results.add(new FilteredQuery.Result(
                    queries.get(results.size()),
                    result.documents().stream().map(converter).toList(),
                    Objects.requireNonNullElse(
                            result.count(), (long) result.documents().size()),
                    result.cursor() != null));
        }
        recorder.accept(results);
    }

    private Subring createSubring(FilteredQuery query) {
        SubringQuery subring = query.subring();
        String path = subring.coordinate()
                .substring(Math.min(getRoot().length() + 1, subring.coordinate().length()));
        return new Subring(
                path,
                subring.depth(),
                subring.limit(),
                subring.descending(),
                subring.after(),
                subring.before(),
                null,
                query.toSelection());
    }
}
