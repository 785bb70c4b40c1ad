package io.arcstore.node.read;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.store.ScanOutcome;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the store under growing reservations of a {@link ReadMemory}, until the results fit one. */
public record BoundedScan(
        ReadMemory memory,
        List<Scan> scans,
        ScanLimit limit,
        StoreRead storeRead,
        Caller caller,
        Consumer<List<ScanResult>> onResults) {

    /** One run of the scans. It yields nothing if the store cannot be read. */
    public interface StoreRead {
        void readStore(ScanLimit limit, Consumer<Optional<ScanOutcome>> callback);
    }

    /** Besides the refusals of {@link ReadMemory}, it gets TOO_LARGE for results above {@link ScanLimit#maxBytes}. */
    public interface Caller extends ReadMemory.Requester {
        void onUnreadable();

        /** Returns whether these scans are a step of a larger read, which holds resources while it waits. */
        default boolean isContinuation() {
            return false;
        }

        default void onTooLarge() {
            onRefused(ErrorCode.TOO_LARGE, "has a result above the requested size in");
        }
    }

    /** {@code expectedBytes} is the first reservation. */
    public void start(long expectedBytes) {
        reserveAndScan(Math.min(expectedBytes, limit.maxBytes()), caller.isContinuation());
    }

    private void reserveAndScan(long byteCount, boolean isContinuation) {
        memory.reserveBytes(
                byteCount,
                isContinuation,
                caller,
                releaseAction -> storeRead.readStore(new ScanLimit(limit.stopBytes(), byteCount), outcome -> {
                    // A result is accounted for by its channel before another reservation is granted.
                    if (outcome.orElse(null) instanceof ScanOutcome.Results(List<ScanResult> results)) {
                        onResults.accept(results);
                    }
                    releaseAction.run();
                    if (outcome.isEmpty()) {
                        caller.onUnreadable();
                    } else if (outcome.get() instanceof ScanOutcome.TooLarge(long minBytes)) {
                        repeatScan(minBytes, isContinuation || byteCount > memory.getSmallBytes());
                    }
                }));
    }

    private void repeatScan(long minBytes, boolean isContinuation) {
        long maxBytes = Math.min(
                limit.maxBytes(), scans.stream().mapToLong(Scan::limit).sum() * ScanLimit.MAX_DOCUMENT_REPLY_BYTES);
        if (minBytes > maxBytes) {
            caller.onTooLarge();
        } else {
            reserveAndScan(
                    minBytes <= memory.getMediumBytes() ? Math.min(memory.getMediumBytes(), maxBytes) : maxBytes,
                    isContinuation);
        }
    }
}
