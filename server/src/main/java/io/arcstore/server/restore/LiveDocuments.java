package io.arcstore.server.restore;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.routing.Document;
import io.arcstore.routing.ExportPage;
import io.arcstore.server.bulk.Retries;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The documents that the cluster has in the target of a task, by position. Each page is linearizable; together they are no snapshot. */
final class LiveDocuments {
    private final Function<String, CompletableFuture<ExportPage>> pageReader;
    private final Interval interval;
    private final Predicate<Position> filter;
    private final Deque<StoredDocument> documents = new ArrayDeque<>();
    private @Nullable String cursor;

    /** {@code pageReader} continues an export of the whole cluster. */
    LiveDocuments(
            Function<String, CompletableFuture<ExportPage>> pageReader, Interval interval, Predicate<Position> filter) {
        this.pageReader = pageReader;
        this.interval = interval;
        this.filter = filter;
        this.cursor = interval.isEmpty() ? null : ExportPage.createCursor(interval.start());
    }

    /** Returns the next document if it precedes {@code end}, and leaves it the next one. */
    @Nullable
    StoredDocument peekBefore(Position end) {
        while (documents.isEmpty() && cursor != null) {
            ExportPage page = readPage(cursor);
            page.documents().stream()
                    .map(Document::stored)
                    .filter(document -> interval.contains(document.position()) && filter.test(document.position()))
                    .forEach(documents::add);
            cursor = page.endsBefore(interval.end()) ? page.cursor() : null;
        }
        StoredDocument next = documents.peek();
        return next != null && next.position().isBefore(end) ? next : null;
    }

    /** Like {@link #peekBefore}, and passes the result. */
    @Nullable
    StoredDocument pollBefore(Position end) {
        return peekBefore(end) == null ? null : documents.remove();
    }

    private ExportPage readPage(String pageCursor) {
        return Retries.awaitCall(
                "a read of the restore", pageReader.apply(pageCursor), () -> pageReader.apply(pageCursor));
    }
}
