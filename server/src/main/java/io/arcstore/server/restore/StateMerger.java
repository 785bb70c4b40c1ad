package io.arcstore.server.restore;

import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Computes the documents that result from changes, in the order of their positions and with bounded memory. The last change of a position
 * wins, unless a later one has deleted the subtree of an ancestor. A document of a base is a put at time 0.
 *
 * <p>Changes can come in any order and from any thread. They are sorted in runs, which go to temporary files, and merged with the runs that are
 * already sorted.
 */
public final class StateMerger implements Closeable {
    /** The puts of a request follow its subtree deletes. */
    private static final Comparator<ChangeRecord> ORDER = Comparator.comparing(ChangeRecord::position)
            .thenComparingLong(ChangeRecord::timeMicros)
            .thenComparing(change -> change.type() != ChangeRecord.Type.DELETE_SUBTREE);

    private static final long DEFAULT_BUFFER_BYTES = 16 << 20;

    /** So many files of one level are merged into one of the next. */
    private static final int MAX_LEVEL_FILE_COUNT = 16;

    private final Path temporaryDirectory;
    private final long maxBufferBytes;
    private final List<ChangeRecord> buffer = new ArrayList<>();
    private final List<List<SpillFile>> levels = new ArrayList<>();
    private final List<Run> sortedRuns = new ArrayList<>();
    private long bufferBytes;

    /** Yields changes in the order of their positions and times, and null at the end. */
    @FunctionalInterface
    interface ChangeCursor {
        @Nullable
        ChangeRecord readChange() throws IOException;
    }

    /** {@code cursor} is first read once the merge has reached {@code start}, which no change of it precedes. */
    private record Run(Position start, ChangeCursor cursor) {}

    private record Head(ChangeRecord change, ChangeCursor cursor) {}

    public StateMerger(Path temporaryDirectory) {
        this(temporaryDirectory, DEFAULT_BUFFER_BYTES);
    }

    StateMerger(Path temporaryDirectory, long maxBufferBytes) {
        this.temporaryDirectory = temporaryDirectory;
        this.maxBufferBytes = maxBufferBytes;
    }

    public static ChangeRecord convertToPut(StoredDocument document) {
        return new ChangeRecord(
                ChangeRecord.Type.PUT,
                document.position(),
                document.version(),
                0,
                document.json(),
                null,
                false,
                document.expiresAt());
    }

    public synchronized void addChange(ChangeRecord change) throws IOException {
        buffer.add(change);
        bufferBytes += change.countBytes();
        if (bufferBytes >= maxBufferBytes) {
            spillRun(0, sortBuffer());
            buffer.clear();
            bufferBytes = 0;
        }
    }

    synchronized void addSortedRun(Position start, ChangeCursor cursor) {
        sortedRuns.add(new Run(start, cursor));
    }

    /** Passes each resulting document to {@code consumer}. It can be called once. */
    public synchronized void mergeDocuments(Consumer<StoredDocument> consumer) throws IOException {
        sortedRuns.add(new Run(Position.MIN, sortBuffer()));
        levels.forEach(files -> sortedRuns.addAll(listRuns(files)));
        ChangeCursor changes = mergeRuns(sortedRuns);
        sortedRuns.clear();
        // The subtree deletes that enclose the current position, the latest last.
        Deque<ChangeRecord> deletes = new ArrayDeque<>();
        for (ChangeRecord change = changes.readChange(); change != null; ) {
            ChangeRecord next = changes.readChange();
            while (!deletes.isEmpty()
                    && !change.position().startsWith(deletes.getLast().position())) {
                deletes.removeLast();
            }
            boolean isDeleted = !deletes.isEmpty()
                    && change.timeMicros() < deletes.getLast().timeMicros();
            if (!isDeleted && change.type() == ChangeRecord.Type.DELETE_SUBTREE) {
                if (!deletes.isEmpty() && deletes.getLast().position().equals(change.position())) {
                    deletes.removeLast();
                }
                deletes.addLast(change);
            } else if (!isDeleted
                    && change.json() != null
                    && (next == null || !next.position().equals(change.position()))) {
                consumer.accept(
                        new StoredDocument(change.position(), change.version(), change.json(), change.expiresAt()));
            }
            change = next;
        }
    }

    @Override
    public synchronized void close() throws IOException {
        for (List<SpillFile> files : levels) {
            closeFiles(files);
        }
    }

    private ChangeCursor sortBuffer() {
        buffer.sort(ORDER);
        Iterator<ChangeRecord> changes = buffer.iterator();
        return () -> changes.hasNext() ? changes.next() : null;
    }

    private void spillRun(int level, ChangeCursor changes) throws IOException {
        if (level == levels.size()) {
            levels.add(new ArrayList<>());
        }
        List<SpillFile> files = levels.get(level);
        files.add(new SpillFile(temporaryDirectory));
        files.getLast().writeChanges(changes);
        if (files.size() == MAX_LEVEL_FILE_COUNT) {
            spillRun(level + 1, mergeRuns(listRuns(files)));
            closeFiles(files);
        }
    }

    private static List<Run> listRuns(List<SpillFile> files) {
        return files.stream()
                .map(file -> new Run(Position.MIN, file::readChange))
                .toList();
    }

    private static void closeFiles(List<SpillFile> files) throws IOException {
        while (!files.isEmpty()) {
            files.removeLast().close();
        }
    }

    private static ChangeCursor mergeRuns(List<Run> runs) {
        Deque<Run> unopened = runs.stream()
                .sorted(Comparator.comparing(Run::start))
                .collect(Collectors.toCollection(ArrayDeque::new));
        Queue<Head> heads = new PriorityQueue<>(Comparator.comparing(Head::change, ORDER));
        return () -> {
            while (!unopened.isEmpty()
                    && (heads.isEmpty()
                            || !heads.element()
                                    .change()
                                    .position()
                                    .isBefore(unopened.element().start()))) {
                advanceCursor(unopened.remove().cursor(), heads);
            }
            Head head = heads.poll();
            if (head == null) {
                return null;
            }
            advanceCursor(head.cursor(), heads);
            return head.change();
        };
    }

    private static void advanceCursor(ChangeCursor cursor, Queue<Head> heads) throws IOException {
        ChangeRecord change = cursor.readChange();
        if (change != null) {
            heads.add(new Head(change, cursor));
        }
    }
}
