package io.arcstore.node.feed;

import io.arcstore.node.capture.ChangeReader;
import io.arcstore.protocol.Scheduler;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The readers of recent pages, by the cursor that continues them. They hold the changes that were read ahead, and the leaders of the arcs. */
final class ReaderCache {
    /** A consumer whose request has timed out tries the other nodes before it returns. */
    private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final int MAX_READER_COUNT = 128;

    private final Scheduler scheduler;
    private final long maxBytes;

    /** Oldest first. */
    private final Map<FeedCursor, IdleReader> readersByCursor = new LinkedHashMap<>();

    private record IdleReader(ChangeReader reader, long sinceNanos) {}

    ReaderCache(Scheduler scheduler, long maxBytes) {
        this.scheduler = scheduler;
        this.maxBytes = maxBytes;
    }

    @Nullable
    ChangeReader takeReader(FeedCursor cursor) {
        IdleReader idle = readersByCursor.remove(cursor);
        return idle == null ? null : idle.reader();
    }

    void putReader(FeedCursor cursor, ChangeReader reader) {
        readersByCursor.remove(cursor);
        readersByCursor.put(cursor, new IdleReader(reader, scheduler.getNanos()));
        evictReaders();
    }

    int getReaderCount() {
        return readersByCursor.size();
    }

    void evictReaders() {
        long byteCount = readersByCursor.values().stream()
                .mapToLong(idle -> idle.reader().getBufferedBytes())
                .sum();
        for (Iterator<IdleReader> iterator = readersByCursor.values().iterator(); iterator.hasNext(); ) {
            IdleReader oldest = iterator.next();
            if (byteCount <= maxBytes
                    && readersByCursor.size() <= MAX_READER_COUNT
                    && scheduler.getNanos() - oldest.sinceNanos() < MAX_IDLE_NANOS) {
                return;
            }
            byteCount -= oldest.reader().getBufferedBytes();
            iterator.remove();
        }
    }
}
