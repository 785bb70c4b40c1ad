package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * How one {@link ReadAttempt} reaches the partitions, from a client or from a node. Each callback gets a
 * {@link Response.PartitionResult} or a refusal, which is STALE_EPOCH if the partition has been split.
 */
public interface PartitionAccess {
    /** Scans any applied state of {@code partition}, and may pause its commits until {@link #readVersion}. */
    void scanPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback);

    /** Reads {@code partition} linearizably, without a commit pause. */
    void readPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback);

    /** Reads the last version of a scanned {@code partition} linearizably, and ends its commit pause. */
    void readVersion(Arc partition, Consumer<Response> callback);

    /** Returns whether the scan of {@code partition} is expected to be late. It is only a hint. */
    default boolean isSlow(Arc partition) {
        return false;
    }

    /** Returns whether there is time to continue a scan that its partition has suspended. */
    default boolean canResumeScan() {
        return false;
    }

    /** Returns whether the last scan of {@code key} found nothing. It is only a hint. */
    boolean wasEmpty(PartitionInterval key);

    void recordScan(Arc partition, PartitionInterval key, boolean isEmpty);

    /** Returns true if the attempt may treat {@code key} as empty, on the condition of {@link #checkSeals}. */
    default boolean skipIfSealed(PartitionInterval key) {
        return false;
    }

    /** Yields whether all skipped intervals are still sealed, and the nodes that took part. */
    default void checkSeals(BiConsumer<Boolean, List<String>> callback) {
        callback.accept(true, List.of());
    }
}
