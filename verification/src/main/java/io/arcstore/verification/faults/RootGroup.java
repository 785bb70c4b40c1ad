package io.arcstore.verification.faults;

import io.arcstore.verification.history.HistoryRecorder;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.Operation;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Roots that transactions connect, and their common history. The first root is a giant seller.
 *
 * <p>Each write also stores a receipt in every root that it changes: a document that nothing else writes or deletes. At the end of the run
 * the receipts show whether a write with an unknown outcome took effect in all of its roots, in none, or partially.
 */
final class RootGroup {
    private static final String RECEIPTS_PATH = "/receipts/";

    /** The search of the checker is exponential in both numbers. */
    private static final int MAX_CONCURRENT_CALLS = 6;

    private static final int MAX_UNKNOWN_WRITES = 8;

    /** The splits of the seller take up to 20 s to begin. */
    private static final int MAX_CALLS = 3_000;

    private final String name;
    private final HistoryRecorder recorder;
    private final List<RootHistory> roots;
    private final Semaphore callPermits = new Semaphore(MAX_CONCURRENT_CALLS);
    private final AtomicInteger callCount = new AtomicInteger();
    private final AtomicInteger unknownWriteCount = new AtomicInteger();
    private final AtomicInteger lastReceiptId = new AtomicInteger();

    RootGroup(String name, boolean hasSecondGiantRoot, LongSupplier clock) {
        this.name = name;
        this.recorder = new HistoryRecorder(clock);
        this.roots = List.of(
                new RootHistory("sellers/" + name, true, recorder),
                new RootHistory("users/" + name + "-a", hasSecondGiantRoot, recorder),
                new RootHistory("users/" + name + "-b", false, recorder));
    }

    String getName() {
        return name;
    }

    HistoryRecorder getRecorder() {
        return recorder;
    }

    List<RootHistory> getRoots() {
        return roots;
    }

    RootHistory getRoot(String coordinate) {
        return roots.stream()
                .filter(root -> (coordinate + "/").startsWith(root.getCoordinate() + "/"))
                .findFirst()
                .orElseThrow();
    }

    boolean tryBeginCall() {
        return callPermits.tryAcquire();
    }

    void endCall() {
        callCount.incrementAndGet();
        callPermits.release();
    }

    void countUnknownWrite() {
        unknownWriteCount.incrementAndGet();
    }

    /** Returns whether the workload should continue on a new group. */
    boolean isFull() {
        return callCount.get() >= MAX_CALLS || unknownWriteCount.get() >= MAX_UNKNOWN_WRITES;
    }

    /** Returns the put of a new receipt for each root that {@code mutations} change. */
    List<Mutation> createReceipts(List<Mutation> mutations) {
        int receiptId = lastReceiptId.incrementAndGet();
        return mutations.stream()
                .filter(mutation -> mutation.kind() != Mutation.Kind.GET && mutation.kind() != Mutation.Kind.CHECK)
                .map(mutation -> getRoot(mutation.coordinate()).getCoordinate())
                .distinct()
                .map(root -> Mutation.put(root + RECEIPTS_PATH + receiptId, "{}"))
                .toList();
    }

    static boolean isReceipt(String coordinate) {
        return coordinate.contains(RECEIPTS_PATH);
    }

    static List<String> listReceipts(Operation.Write write) {
        return write.mutations().stream()
                .filter(mutation -> mutation.kind() == Mutation.Kind.PUT)
                .map(Mutation::coordinate)
                .filter(RootGroup::isReceipt)
                .toList();
    }
}
