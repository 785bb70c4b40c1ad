package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.Position;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How one {@link ReadAttempt} reaches the partitions, from a client or from a node. Each callback gets a
 * {@link Response.PartitionResult} or a refusal, which is STALE_EPOCH if the partition has been split.
 */
public interface PartitionAccess {
    /** The document that the intent {@code intentId} puts at {@code position}. */
    record PutReference(long intentId, Position position) {
        public static List<Scan> listScans(List<PutReference> puts) {
            return puts.stream().map(put -> Scan.ofDocument(put.position())).toList();
        }

        public static List<Long> listIntentIds(List<PutReference> puts) {
            return puts.stream().map(PutReference::intentId).toList();
        }
    }

    /** Scans any applied state of {@code partition}, and may pause its commits until {@link #readVersion}. Without {@code scans} it reads only its commit rows. */
    void scanPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback);

    /** Reads {@code partition} linearizably, without a commit pause. */
    void readPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback);

    /** Reads the validation number of a scanned {@code partition} linearizably, and ends its commit pause. The results are those of {@code puts}. */
    void readVersion(Arc partition, List<PutReference> puts, Consumer<Response> callback);

    /** Returns whether the scan of {@code partition} is expected to be late. It is only a hint. */
    default boolean isSlow(Arc partition) {
        return false;
    }

    /** Returns whether the attempt has been given every partition of its root. A token with prefixes hides some from a client. */
    default boolean knowsAllPartitions() {
        return true;
    }

    /** Returns the descriptor of a partition that the attempt has not been given, or null. */
    default @Nullable Arc findHiddenPartition(long arcId) {
        return null;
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
