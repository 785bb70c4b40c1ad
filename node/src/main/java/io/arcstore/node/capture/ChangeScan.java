package io.arcstore.node.capture;

import io.arcstore.model.ChangeFilter;
import io.arcstore.model.ChangeKey;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Interval;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowPage;
import io.arcstore.model.row.RowRange;
import io.arcstore.node.change.ChangeRows;
import io.arcstore.protocol.ChangeResponse;
import io.arcstore.storage.api.RowView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Reads the change rows of one arc in the order of their {@link ChangeKey}s, which interleaves its buckets. It runs once, on a worker thread. */
final class ChangeScan {
    /** Bounds a scan that passes over the rows of other prefixes or arcs. It exceeds the number of buckets. */
    private static final int MAX_PAGE_COUNT = 1024;

    private static final int MAX_SKIPPED_BYTES = 4 << 20;
    private static final int MIN_PAGE_BYTES = 8 << 10;

    private final RowView rows;
    private final ChangeFilter filter;
    private final Interval owners;
    private final long resolvedSecond;
    private final List<ChangeRecord> changes = new ArrayList<>();

    /** The remaining rows of each bucket, by a lower bound of their keys. */
    private final Queue<Bucket> buckets = new PriorityQueue<>(Comparator.comparing(Bucket::next));

    private long remainingBytes;
    private long skippedBytes;

    private record Bucket(RowRange range, ChangeKey next) {}

    /** The components are those of {@link ChangeResponse.ArcChanges}. */
    record Result(List<ChangeRecord> changes, ChangeKey next, int nextBytes) {}

    /** {@code owners} is the non-empty part of the interval of {@code filter} that lies in the arc */
    ChangeScan(RowView rows, ChangeFilter filter, Interval owners, long resolvedSecond, long maxBytes) {
        this.rows = rows;
        this.filter = filter;
        this.owners = owners;
        this.resolvedSecond = resolvedSecond;
        this.remainingBytes = maxBytes;
    }

    /** {@code from} precedes the resolved second. No change from {@code endSecond} on is returned. */
    Result scanChanges(ChangeKey from, long endSecond) {
        for (RowRange range : RowRange.listSecondRanges(KeyFamily.CHANGE, owners, from.second(), resolvedSecond - 1)) {
            addBucket(range, from);
        }
        for (int pageCount = 0; !buckets.isEmpty(); pageCount++) {
            Bucket bucket = buckets.remove();
            if (bucket.next().second() >= endSecond
                    || pageCount >= MAX_PAGE_COUNT
                    || skippedBytes >= MAX_SKIPPED_BYTES) {
                return new Result(changes, bucket.next(), 0);
            }
            Result result = scanPage(bucket);
            if (result != null) {
                return result;
            }
        }
        return new Result(changes, ChangeKey.ofSecond(resolvedSecond), 0);
    }

    /** Reads from the first second of {@code bucket}. Returns null unless a change does not fit. */
    private @Nullable Result scanPage(Bucket bucket) {
        long second = bucket.next().second();
        RowRange remainder = ChangeRows.startRangeAt(bucket.range(), bucket.next());
        // The rows of one second are sorted by root hash, so this range omits those of the neighboring arcs.
        RowRange range = RowRange.listSecondRanges(KeyFamily.CHANGE, clipOwners(bucket), second, second)
                .getFirst();
        RowPage page = rows.scanRows(range.intersect(remainder), Math.max(MIN_PAGE_BYTES, remainingBytes));
        for (Row row : page.rows()) {
            if (!filter.selectsChange(row.key().owner(), ChangeRows.isSubtreeDelete(row.key()))) {
                skippedBytes += row.getByteCount() + RowView.ROW_OVERHEAD_BYTES;
                continue;
            }
            ChangeRecord change = ChangeRows.readChange(row, rows);
            if (change.countBytes() > remainingBytes) {
                return new Result(changes, ChangeRows.createKey(change), change.countBytes());
            }
            remainingBytes -= change.countBytes();
            changes.add(change);
        }
        byte[] nextKey = page.nextKey();
        if (nextKey == null) {
            addBucket(bucket.range(), ChangeKey.ofSecond(second + 1));
        } else {
            skippedBytes += MIN_PAGE_BYTES;
            buckets.add(new Bucket(bucket.range(), ChangeRows.decodeKey(nextKey)));
        }
        return null;
    }

    /** Returns the owners in the bucket. */
    private Interval clipOwners(Bucket bucket) {
        long firstHash = (long) bucket.range().start()[1] << (Long.SIZE - Byte.SIZE);
        return owners.intersect(
                new ChangeFilter(firstHash, firstHash | (-1L >>> Byte.SIZE), null, false).getInterval());
    }

    /** Queues the rows of {@code range} from {@code from} on, if there are any. */
    private void addBucket(RowRange range, ChangeKey from) {
        RowPage first = rows.scanRows(ChangeRows.startRangeAt(range, from), 1);
        byte[] key = first.rows().isEmpty()
                ? first.nextKey()
                : first.rows().getFirst().key().encode();
        if (key != null) {
            buckets.add(new Bucket(range, ChangeRows.decodeKey(key)));
        }
    }
}
