package io.arcstore.client;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.FeedPage;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows one shard of a feed. Iterating over it blocks until the next change, and never ends. It is for one thread.
 *
 * <p>A failure is an {@link ArcstoreException}, after which the reader continues where it was. CURSOR_EXPIRED means that changes are lost.
 */
public final class FeedReader implements Iterable<ChangeRecord> {
    private static final long WAIT_MILLIS = 10_000;

    /** Each attempt has the read timeout, and one silent node can use that up. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final ArcstoreClient client;
    private final String name;
    private final int shard;
    private final Queue<ChangeRecord> pendingChanges = new ArrayDeque<>();
    private @Nullable String cursor;
    private @Nullable String nextCursor;
    private int pageSize = ChangeRequest.ReadFeed.DEFAULT_LIMIT;
    private Consumer<String> cursorListener = ignored -> {};

    FeedReader(ArcstoreClient client, String name, int shard, @Nullable String cursor) {
        this.client = client;
        this.name = name;
        this.shard = shard;
        this.cursor = cursor;
        this.nextCursor = cursor;
    }

    public FeedReader setPageSize(int changeCount) {
        if (changeCount < 1) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, "the page size is " + changeCount + "; expected at least 1");
        }
        pageSize = changeCount;
        return this;
    }

    /** {@code listener} gets each new cursor once the iteration has asked for the change after it, so all earlier ones are processed. */
    public FeedReader setCursorListener(Consumer<String> listener) {
        cursorListener = listener;
        return this;
    }

    @Override
    public Iterator<ChangeRecord> iterator() {
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return true;
            }

            @Override
            public ChangeRecord next() {
                while (pendingChanges.isEmpty()) {
                    fetchPage();
                }
                return pendingChanges.remove();
            }
        };
    }

    private void fetchPage() {
        if (nextCursor != null && !nextCursor.equals(cursor)) {
            cursorListener.accept(nextCursor);
            cursor = nextCursor;
        }
        for (int attemptNumber = 1; ; attemptNumber++) {
            try {
                FeedPage page = client.readFeed(new ChangeRequest.ReadFeed(name, shard, cursor, pageSize, WAIT_MILLIS));
                pendingChanges.addAll(page.changes());
                nextCursor = page.cursor();
                return;
            } catch (ArcstoreException failure) {
                if (failure.getCode() != ErrorCode.UNAVAILABLE || attemptNumber == MAX_ATTEMPT_COUNT) {
                    throw failure;
                }
            }
        }
    }
}
