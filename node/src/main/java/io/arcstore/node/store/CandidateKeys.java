package io.arcstore.node.store;

import io.arcstore.model.row.RowRange;
import io.arcstore.storage.api.RowSource;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * The keys of the stored rows, and of all unwritten changes, deletions included. Unlike the rows of an {@link OverlayRowSource}, they include
 * every row of the state that {@link BufferedStore#readRoots} shows, although the event loop deletes rows meanwhile.
 */
public record CandidateKeys(RowSource stored, List<NavigableSet<byte[]>> unwrittenKeys) {

    /** As {@link RowSource#visitEncodedKeys}. */
    public void visitEncodedKeys(RowRange range, boolean isDescending, Predicate<byte[]> visitor) {
        Merge merge = new Merge(isDescending ? -1 : 1, visitor);
        for (NavigableSet<byte[]> keys : unwrittenKeys) {
            NavigableSet<byte[]> part = keys.subSet(range.start(), true, range.end(), false);
            merge.addHead(isDescending ? part.descendingIterator() : part.iterator());
        }
        stored.visitEncodedKeys(range, isDescending, key -> merge.visitUnwrittenBefore(key) && merge.visitKey(key));
        merge.visitRemaining();
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Head(byte[] key, Iterator<byte[]> rest) {}

    private static final class Merge {
        private final int sign;
        private final Predicate<byte[]> visitor;
        private final Queue<Head> heads;
        private byte[] lastKey = {};
        private boolean isRunning = true;

        Merge(int sign, Predicate<byte[]> visitor) {
            this.sign = sign;
            this.visitor = visitor;
            this.heads =
                    new PriorityQueue<>((first, second) -> sign * Arrays.compareUnsigned(first.key(), second.key()));
        }

        void addHead(Iterator<byte[]> keys) {
            if (keys.hasNext()) {
                heads.add(new Head(keys.next(), keys));
            }
        }

        boolean visitUnwrittenBefore(byte[] key) {
            while (isRunning
                    && !heads.isEmpty()
                    && sign * Arrays.compareUnsigned(heads.element().key(), key) < 0) {
                visitHead();
            }
            return isRunning;
        }

        void visitRemaining() {
            while (isRunning && !heads.isEmpty()) {
                visitHead();
            }
        }

        boolean visitKey(byte[] key) {
            if (!Arrays.equals(key, lastKey)) {
                lastKey = key;
                isRunning = visitor.test(key);
            }
            return isRunning;
        }

        private void visitHead() {
            Head head = heads.remove();
            visitKey(head.key());
            addHead(head.rest());
        }
    }
}
