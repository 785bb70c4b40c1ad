package io.arcstore.verification.history;

import io.arcstore.routing.Document;
import io.arcstore.routing.ScanPage;
import io.arcstore.routing.ScanQuery;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A whole scan, over all its segments and pages. It is no snapshot, so the history gets one filtered read for each of some
 * coordinates, whether it has returned them or not. Create it just before the first page is requested.
 */
public final class ScanCall {
    private final String pattern;
    private final Pattern coordinatePattern;
    private final FilteredQuery filter;
    private final Consumer<List<FilteredQuery.Result>> recorder;
    private final Map<String, ObservedDocument> documents = new LinkedHashMap<>();

    /** The subring of {@code filter} is ignored, and so is a count. */
    public ScanCall(HistoryRecorder history, String client, String pattern, FilteredQuery filter) {
        this.pattern = pattern;
        this.coordinatePattern =
                Pattern.compile(pattern.replace("/**", "(/.+)?").replace("*", "[^/]+"));
        this.filter = new FilteredQuery(filter.subring(), filter.predicate(), filter.member(), false);
        this.recorder = history.invokeFilteredRead(client);
    }

    public ScanQuery createQuery() {
        return ScanQuery.of(pattern).withSelection(filter.toSelection().withPattern(pattern));
    }

    /** Throws an {@link AssertionError} if the scan must not return {@code page} for {@code query}. */
    public void addPage(ScanQuery query, ScanPage page, Function<Document, ObservedDocument> converter) {
        if (page.documents().size() > query.limit()) {
            throw new AssertionError(query + " has returned " + page.documents());
        }
        for (Document document : page.documents()) {
            if (!coordinatePattern.matcher(document.getPath()).matches()) {
                throw new AssertionError("the scan of " + pattern + " has returned " + document);
            } else if (documents.put(document.getPath(), converter.apply(document)) != null) {
                throw new AssertionError("the scan of " + pattern + " has returned " + document + " twice");
            }
        }
    }

    /**
     * Records, after the last page, what the scan has shown of {@code coordinates}. One that it has not returned must have been absent
     * or without a match at some time during the scan.
     */
    public void recordDocuments(Collection<String> coordinates) {
        for (String coordinate : coordinates) {
            if (coordinatePattern.matcher(coordinate).matches()) {
                List<ObservedDocument> found =
                        Stream.ofNullable(documents.get(coordinate)).toList();
                recorder.accept(List.of(new FilteredQuery.Result(
                        filter.withSubring(SubringQuery.ofDocument(coordinate)), found, found.size(), false)));
            }
        }
    }
}
