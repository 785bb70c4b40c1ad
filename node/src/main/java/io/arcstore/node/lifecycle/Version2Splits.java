package io.arcstore.node.lifecycle;

import io.arcstore.node.state.Command;
import io.arcstore.node.wal.ReplicaId;
import io.arcstore.node.wal.WalCodec;
import io.arcstore.node.wal.WalRecord.ReplicaDescriptor;
import io.arcstore.node.wal.WalRecord.SplitOrigin;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.LogSlice;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Derives the origin of a child arc from a log of data directory version 2, which does not record it. If a split is not in the store,
 * no checkpoint has followed it. The log then has the entry of the split, and after it the first slice of the child, which starts there.
 */
final class Version2Splits {
    private final Map<LogPosition, NavigableMap<Long, Long>> parentIdsByFirstChildId = new LinkedHashMap<>();

    void observeSlice(ReplicaHistory history, LogSlice slice) {
        ReplicaId id = history.descriptor.id();
        if (id.generation() != WalCodec.VERSION_2_GENERATION) {
            return;
        }
        LogPosition previous = new LogPosition(slice.previousTerm(), slice.previousIndex());
        NavigableMap<Long, Long> splits = parentIdsByFirstChildId.get(previous);
        var split = splits == null ? null : splits.floorEntry(id.arcId());
        if (split != null && history.log.getLastIndex() == 0) {
            history.descriptor = new ReplicaDescriptor(id, 0, new SplitOrigin(split.getValue(), previous));
        }
        long index = slice.previousIndex();
        for (Entry entry : slice.entries()) {
            index++;
            if (entry.key() == Entry.ALL_KEYS
                    && entry.command().length > 0
                    && Command.CODEC.decode(entry.command()) instanceof Command.SplitArc command) {
                parentIdsByFirstChildId
                        .computeIfAbsent(new LogPosition(entry.term(), index), _ -> new TreeMap<>())
                        .put(command.split().firstArcId(), id.arcId());
            }
        }
    }
}
