package io.arcstore.node.repair;

import io.arcstore.protocol.Mutation;
import io.arcstore.raft.Entry;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.UnreadableEntryException;
import io.arcstore.storage.api.SavedFiles.Origin;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** References to mutations of applied entries in a spill file, which can be larger than the heap. */
final class SpilledMutations {
    /** {@code offsets} index the mutations of all writes of the entry at {@code index}. */
    private record Selection(RaftLog log, long index, BitSet offsets, Origin origin) {}

    private final List<Selection> selections = new ArrayList<>();

    /** Calls {@code filter} once for each mutation of {@code writes}, the entry at {@code index}, which must follow all earlier selections. */
    void selectMutations(RaftLog log, long index, List<List<LoggedMutation>> writes, Predicate<Mutation> filter) {
        List<LoggedMutation> mutations = writes.stream().flatMap(List::stream).toList();
        BitSet offsets = new BitSet();
        for (int offset = 0; offset < mutations.size(); offset++) {
            offsets.set(offset, filter.test(mutations.get(offset).mutation()));
        }
        if (!offsets.isEmpty()) {
            selections.add(
                    new Selection(log, index, offsets, mutations.getFirst().origin()));
        }
    }

    boolean isEmpty() {
        return selections.isEmpty();
    }

    /**
     * Removes the last selections until their entries reach {@code maxBytes}, and returns their mutations in log order. Returns null if
     * an entry has been compacted or damaged since its selection.
     */
    @Nullable
    List<LoggedMutation> removeLastChunk(long maxBytes) {
        List<LoggedMutation> newestFirst = new ArrayList<>();
        long byteCount = 0;
        while (byteCount < maxBytes && !selections.isEmpty()) {
            Selection selection = selections.removeLast();
            Entry entry = findEntry(selection.log(), selection.index());
            if (entry == null) {
                return null;
            }
            List<LoggedMutation> mutations =
                    LoggedMutation.listWrites(UnappliedWrites.decodeCommand(entry), selection.origin()).stream()
                            .flatMap(List::stream)
                            .toList();
            newestFirst.addAll(selection.offsets().stream()
                    .mapToObj(mutations::get)
                    .toList()
                    .reversed());
            byteCount += entry.getByteCount();
        }
        return newestFirst.reversed();
    }

    private static @Nullable Entry findEntry(RaftLog log, long index) {
        try {
            return log.getBaseIndex() < index && index <= log.getSpilledIndex() ? log.getEntry(index) : null;
        } catch (UnreadableEntryException _) {
            return null;
        }
    }
}
