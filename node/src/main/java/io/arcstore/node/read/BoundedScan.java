package io.arcstore.node.read;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.store.ScanOutcome;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.Selection;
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

    /** One run of the scans. It yields nothing if the store cannot be read. One that {@code isLong} is suspended only if it is abandoned. */
    public interface StoreRead {
        void readStore(ScanLimit limit, boolean isLong, Consumer<Optional<ScanOutcome>> callback);
    }

    /** Besides the refusals of {@link ReadMemory}, it gets TOO_LARGE for results above {@link ScanLimit#maxBytes}. */
    public interface Caller extends ReadMemory.Requester {
        void onUnreadable();

        /** Returns whether these scans are a step of a larger read, which holds resources while it waits. */
        default boolean isContinuation() {
            return false;
        }

        /** Returns whether the scans may take several slices, and end with a {@link ScanResult.Suspension}, even if their limit is small. */
        default boolean allowsLongScan() {
            return false;
        }

        /** Returns how many earlier attempts of the larger read have failed because a partition has changed. */
        default int getConflictCount() {
            return 0;
        }

        /** Returns whether the results can leave the node compressed. Otherwise the event loop would have to decompress them. */
        default boolean acceptsCompression() {
            return false;
        }

        /** Returns whether writes wait for these scans, which must then end before their commit pause does. */
        default boolean pausesCommits() {
            return false;
        }
    }

    /** {@code expectedBytes} is the first reservation. */
    public void start(long expectedBytes) {
        reserveAndScan(Math.min(expectedBytes, getMaxBytes()), caller.isContinuation(), false);
    }

    private void reserveAndScan(long byteCount, boolean isContinuation, boolean isLong) {
        Consumer<Runnable> onGranted =
                releaseAction -> storeRead.readStore(new ScanLimit(limit.stopBytes(), byteCount), isLong, outcome -> {
                    // A result is accounted for by its channel before another reservation is granted.
                    if (outcome.orElse(null) instanceof ScanOutcome.Results(List<ScanResult> results)) {
                        onResults.accept(results);
                    }
                    releaseAction.run();
                    if (outcome.isEmpty()) {
                        caller.onUnreadable();
                    } else if (outcome.get() instanceof ScanOutcome.TooLarge(long minBytes)) {
                        repeatScan(minBytes, isContinuation || byteCount > memory.getSmallBytes(), isLong);
                    } else if (outcome.get() instanceof ScanOutcome.Suspended suspended) {
                        onSuspended(isLong, suspended.byteCount());
                    }
                });
        if (isLong) {
            memory.reserveForLongScan(byteCount, isContinuation, caller, onGranted);
        } else {
            memory.reserveBytes(byteCount, isContinuation, caller, onGranted);
        }
    }

    private void repeatScan(long minBytes, boolean isContinuation, boolean isLong) {
        long maxBytes = getMaxBytes();
        if (minBytes > maxBytes) {
            caller.onTooLarge(minBytes);
        } else {
            reserveAndScan(
                    minBytes <= memory.getMediumBytes() ? Math.min(memory.getMediumBytes(), maxBytes) : maxBytes,
                    isContinuation,
                    isLong);
        }
    }

    /** A caller that allows no long scan and less than one document expects a small read, and has a slower path for the others. */
    private void onSuspended(boolean isLong, long selectedBytes) {
        if (isLong) {
            caller.onRefused(ErrorCode.UNAVAILABLE, "has not finished a long scan within the timeout in");
        } else if (caller.getChannel().getRequestClass() == RequestClass.SMALL
                || (limit.maxBytes() < ScanLimit.MAX_DOCUMENT_REPLY_BYTES && !caller.allowsLongScan())) {
            caller.onTooLarge(0);
        } else {
            long byteCount = selectedBytes > 0 && hasUnlimitedKeys() ? memory.getMediumBytes() : memory.getSmallBytes();
            reserveAndScan(Math.min(byteCount, limit.maxBytes()), caller.isContinuation(), true);
        }
    }

    /** A partition returns the keys for a count of its root. If its first slice has a match, they are likely to exceed the small size. */
    private boolean hasUnlimitedKeys() {
        return scans.stream()
                .anyMatch(scan -> scan.getSelection().output() == Selection.Output.KEYS
                        && (long) scan.limit() * ScanLimit.DOCUMENT_OVERHEAD_BYTES > ScanLimit.FULL_REPLY.maxBytes());
    }

    private long getMaxBytes() {
        long documentCount = 0;
        for (Scan scan : scans) {
            documentCount += scan.limit();
        }
        return Math.min(limit.maxBytes(), documentCount * ScanLimit.MAX_DOCUMENT_REPLY_BYTES);
    }
}
