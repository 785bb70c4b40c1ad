package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.Position;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * For one query of an index, where the first entry of each partition lay at some validation number. While a partition keeps that number, the
 * bound replaces its scan, and only its validation is sent. So the newest orders of a root cost no read of the store in its old partitions.
 */
final class EntryBounds {
    /** What a {@link QueryCache} counts for one object. */
    static final int MAX_BYTES = 32 << 10;

    private static final int OVERHEAD_BYTES = 160;

    private final Map<Long, Bound> boundsByArcId = new HashMap<>();
    private int byteCount;

    /** The partition selects nothing up to {@code boundary}, or nothing at all if that is null. */
    private record Bound(
            long splitEpoch,
            long validationNumber,
            @Nullable Position boundary) {
        int countBytes() {
            return OVERHEAD_BYTES + (boundary == null ? 0 : boundary.bytes().length);
        }
    }

    /** Returns a result of the scan of {@code partition} that is right if that still has {@code validationNumber}, or null. */
    Response.@Nullable PartitionResult findResult(Arc partition, long validationNumber) {
        Bound bound = boundsByArcId.get(partition.id());
        if (bound == null
                || bound.validationNumber() != validationNumber
                || bound.splitEpoch() != partition.splitEpoch()) {
            return null;
        }
        Position boundary = bound.boundary();
        ScanResult result = new ScanResult(
                List.of(), boundary != null, boundary == null ? null : new ScanResult.Suspension(boundary));
        return Response.PartitionResult.ofScans(validationNumber, List.of(), List.of(result), null, null);
    }

    /** {@code response} answers {@code scan}, the whole query, in an attempt that has validated it. */
    void addResult(Arc partition, Scan scan, Response.PartitionResult response) {
        Bound previous = boundsByArcId.remove(partition.id());
        byteCount -= previous == null ? 0 : previous.countBytes();
        ScanResult result = response.results().get(0);
        Position boundary =
                result.suspension() == null ? null : result.suspension().boundary();
        if (!result.documents().isEmpty()) {
            Position first = result.documents().get(0).position();
            boundary = scan.isDescending() ? first.getSuccessor() : first.getPrefix(first.bytes().length - 1);
        }
        Bound bound = new Bound(partition.splitEpoch(), response.lastVersion(), boundary);
        if (response.intents() == null
                && (boundary != null || !result.hasMore())
                && byteCount + bound.countBytes() <= MAX_BYTES) {
            boundsByArcId.put(partition.id(), bound);
            byteCount += bound.countBytes();
        }
    }
}
