package io.arcstore.archive.writer;

import io.arcstore.archive.format.Manifest;
import io.arcstore.model.IndexDefinition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The latest changes of the index definitions. The topology has no times, and an archive that is behind needs them. It is thread-safe. */
public final class IndexHistory {
    private static final int MAX_INDEX_SET_COUNT = 256;

    private final Deque<Manifest.IndexSet> indexSets = new ArrayDeque<>();

    /** Records that the cluster has {@code definitions} in {@code second}. */
    public synchronized void recordDefinitions(long second, List<IndexDefinition> definitions) {
        Manifest.IndexSet last = indexSets.peekLast();
        if (last != null && last.definitions().equals(definitions)) {
            return;
        }
        if (indexSets.size() == MAX_INDEX_SET_COUNT) {
            indexSets.removeFirst();
        }
        indexSets.add(new Manifest.IndexSet(last == null ? second : Math.max(second, last.firstSecond()), definitions));
    }

    /** Returns them in ascending order. */
    public synchronized List<Manifest.IndexSet> listIndexSets() {
        return List.copyOf(indexSets);
    }
}
