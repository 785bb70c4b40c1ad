package io.arcstore.raft;

import java.util.Arrays;
import java.util.function.LongFunction;

/** The addresses of consecutive entries whose commands a replay has left on disk. It takes 8 bytes for each. */
final class UnloadedEntries {
    /** Not empty, so that a placeholder affects every read. */
    private static final byte[] PLACEHOLDER_COMMAND = new byte[1];

    private final long firstIndex;
    private final LongFunction<LogSlice> sliceReader;
    private long[] addresses = new long[16];
    private long lastIndex;
    private Entry placeholder = new Entry(0, Entry.ALL_KEYS, PLACEHOLDER_COMMAND, null);

    UnloadedEntries(long firstIndex, LongFunction<LogSlice> sliceReader) {
        this.firstIndex = firstIndex;
        this.sliceReader = sliceReader;
    }

    @SuppressWarnings("ReferenceEquality")
    static boolean isPlaceholder(Entry entry) {
        return entry.command() == PLACEHOLDER_COMMAND;
    }

    long getFirstIndex() {
        return firstIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    /** Notes that the slice at {@code address} holds the entry {@code index}, and returns a shared placeholder for it. */
    Entry addEntry(long index, long term, long address) {
        int offset = Math.toIntExact(index - firstIndex);
        if (offset >= addresses.length) {
            addresses = Arrays.copyOf(addresses, offset + offset / 4);
        }
        addresses[offset] = address;
        lastIndex = Math.max(lastIndex, index);
        if (placeholder.term() != term) {
            placeholder = new Entry(term, Entry.ALL_KEYS, PLACEHOLDER_COMMAND, null);
        }
        return placeholder;
    }

    Entry readEntry(long index) {
        LogSlice slice = sliceReader.apply(addresses[(int) (index - firstIndex)]);
        return slice.entries().get((int) (index - slice.previousIndex() - 1));
    }
}
