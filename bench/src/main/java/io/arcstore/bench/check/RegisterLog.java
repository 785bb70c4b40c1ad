package io.arcstore.bench.check;

/**
 * Which writes a read of an overwritten document (a profile or a cart) may return. Sequence 0 is the state before the
 * run. Not thread-safe.
 *
 * <p>Overlapping writes may be applied in any order, so acknowledging a write supersedes only the writes that had
 * completed before it was sent. The floor is the lowest sequence that is not superseded. A write with an unknown
 * outcome is never superseded, since it may still be applied.
 */
final class RegisterLog {
    private final WriteLog writes;
    private final int[] floors;

    RegisterLog(int slotCount) {
        writes = new WriteLog(slotCount);
        floors = new int[slotCount];
    }

    Checker.RegisterWrite beginWrite(int slot) {
        int sequence = writes.beginWrite(slot);
        return new Checker.RegisterWrite(sequence, writes.getOldestInFlightSequence(slot));
    }

    void completeWrite(int slot, Checker.RegisterWrite write, Outcome outcome) {
        writes.completeWrite(slot, write.sequence(), outcome);
        if (outcome == Outcome.ACKNOWLEDGED) {
            floors[slot] = Math.max(floors[slot], write.floorIfAcknowledged());
        }
    }

    int getFloor(int slot) {
        return floors[slot];
    }

    int getSentCount(int slot) {
        return writes.getSentCount(slot);
    }

    /** Whether a read that began when the floor was {@code floor} may return {@code sequence}. */
    boolean isReadable(int slot, long sequence, int floor) {
        if (sequence == 0) {
            return floor == 0;
        }
        return switch (writes.getOutcome(slot, sequence)) {
            case NOT_APPLIED -> false;
            case IN_FLIGHT, UNKNOWN -> true;
            case ACKNOWLEDGED -> sequence >= floor;
        };
    }
}
