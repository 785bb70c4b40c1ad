package io.arcstore.bench.check;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The outcomes of one kind of write, numbered from 1 within each root. It costs four bytes per root, plus an entry
 * for each write that is not acknowledged. Not thread-safe.
 */
final class WriteLog {
    private final int[] sentCounts;
    private final NavigableSet<Long> inFlight = new TreeSet<>();
    private final Map<Long, Outcome> failures = new HashMap<>();

    WriteLog(int slotCount) {
        sentCounts = new int[slotCount];
    }

    int getSentCount(int slot) {
        return sentCounts[slot];
    }

    /** Returns the new write's sequence. */
    int beginWrite(int slot) {
        int sequence = ++sentCounts[slot];
        inFlight.add(toKey(slot, sequence));
        return sequence;
    }

    void completeWrite(int slot, int sequence, Outcome outcome) {
        inFlight.remove(toKey(slot, sequence));
        if (outcome != Outcome.ACKNOWLEDGED) {
            failures.put(toKey(slot, sequence), outcome);
        }
    }

    /** Requires a write in flight in {@code slot}. */
    int getOldestInFlightSequence(int slot) {
        return inFlight.tailSet(toKey(slot, 0), true).first().intValue();
    }

    Outcome getOutcome(int slot, long sequence) {
        if (sequence < 1 || sequence > sentCounts[slot]) {
            return Outcome.NOT_APPLIED;
        }
        Long key = toKey(slot, sequence);
        return inFlight.contains(key) ? Outcome.IN_FLIGHT : failures.getOrDefault(key, Outcome.ACKNOWLEDGED);
    }

    private static long toKey(int slot, long sequence) {
        return (long) slot << Integer.SIZE | sequence;
    }
}
