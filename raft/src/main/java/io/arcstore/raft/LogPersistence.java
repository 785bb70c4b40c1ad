package io.arcstore.raft;

/** Tracks how much of a log has been handed to the host, and how much of that is durable. */
final class LogPersistence {
    private static final int MAX_SLICE_BYTES = 4 << 20;

    private final RaftLog log;
    private final RaftHost host;
    private final Runnable onDurable;
    private long submittedIndex;
    private long durableIndex;
    private long durableTerm;
    /** Counts truncations, so that the completion of a write of overwritten entries is ignored. */
    private long generation;

    /** The entries of the log are durable. */
    LogPersistence(RaftLog log, RaftHost host, Runnable onDurable) {
        this.log = log;
        this.host = host;
        this.onDurable = onDurable;
        this.submittedIndex = log.getLastIndex();
        this.durableIndex = submittedIndex;
        this.durableTerm = log.getRecoveredDurableTerm();
    }

    long getSubmittedIndex() {
        return submittedIndex;
    }

    long getDurableIndex() {
        return durableIndex;
    }

    /** Reports that the entries after {@code index} are about to be replaced. */
    void onTruncate(long index) {
        generation++;
        submittedIndex = Math.min(submittedIndex, index);
        durableIndex = Math.min(durableIndex, index);
    }

    /** Reports that the log was replaced by a durable snapshot. */
    void onReset() {
        generation++;
        submittedIndex = log.getLastIndex();
        durableIndex = submittedIndex;
    }

    /** Runs {@code task}, perhaps at once, when the stored term is at least {@code minTerm}, which has been observed. */
    void runWhenTermIsStored(long minTerm, Runnable task) {
        if (durableTerm >= minTerm) {
            task.run();
            return;
        }
        submitNewEntries();
        LogSlice empty = log.getSlice(log.getLastIndex(), 0);
        host.persist(empty, () -> {
            durableTerm = Math.max(durableTerm, empty.currentTerm());
            task.run();
        });
    }

    void submitNewEntries() {
        if (submittedIndex < log.getLastIndex()) {
            submitAfter(submittedIndex);
        }
    }

    /** Stores the entries after {@code index}, perhaps again, and the commit index even if there are none. */
    void submitAfter(long index) {
        long previousIndex = Math.min(index, submittedIndex);
        do {
            LogSlice slice = log.getSlice(previousIndex, MAX_SLICE_BYTES);
            long sliceEndIndex = previousIndex + slice.entries().size();
            long sliceGeneration = generation;
            host.persist(slice, () -> {
                durableTerm = Math.max(durableTerm, slice.currentTerm());
                if (sliceGeneration == generation && sliceEndIndex > durableIndex) {
                    durableIndex = sliceEndIndex;
                    onDurable.run();
                }
            });
            previousIndex = sliceEndIndex;
        } while (previousIndex < log.getLastIndex());
        submittedIndex = previousIndex;
    }
}
