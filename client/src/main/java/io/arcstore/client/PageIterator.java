package io.arcstore.client;

import io.arcstore.routing.Document;
import io.arcstore.routing.ScanPage;
import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows the cursors of a scan or a query. After a failure, the next call repeats the failed page. */
final class PageIterator implements Iterator<Document> {
    private final Function<@Nullable String, ScanPage> pageReader;
    private @Nullable String cursor;
    private boolean hasMorePages = true;
    private Iterator<Document> documents = Collections.emptyIterator();

    PageIterator(@Nullable String firstCursor, Function<@Nullable String, ScanPage> pageReader) {
        this.pageReader = pageReader;
        this.cursor = firstCursor;
    }

    @Override
    public boolean hasNext() {
        while (!documents.hasNext() && hasMorePages) {
            ScanPage page = pageReader.apply(cursor);
            documents = page.documents().iterator();
            cursor = page.cursor();
            hasMorePages = cursor != null;
        }
        return documents.hasNext();
    }

    @Override
    public Document next() {
        if (!hasNext()) {
            throw new NoSuchElementException("all pages have been read");
        }
        return documents.next();
    }
}
