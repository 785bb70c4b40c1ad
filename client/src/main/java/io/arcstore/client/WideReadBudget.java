package io.arcstore.client;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.routing.Page;
import io.arcstore.routing.Subring;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Bounds the heap of the scans of reads in progress, which repeat the coordinate for each subring. It is thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored")
final class WideReadBudget {
    /** Reads up to this size are bounded only by their number, so wide ones cannot get them refused. */
    private static final int MAX_UNCHARGED_BYTES = 8 << 10;

    private static final int POSITIONS_PER_SUBRING = 4;
    private static final int SUBRING_OVERHEAD_BYTES = 512;

    private final long limitBytes;
    private final AtomicLong chargedBytes = new AtomicLong();

    WideReadBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Starts {@code read}, or fails with OVERLOADED. Cancelling the result releases nothing, since the read continues. */
    CompletableFuture<Page> admitRead(
            String coordinate, List<Subring> subrings, Supplier<CompletableFuture<Page>> read) {
        long byteCount = estimateBytes(coordinate, subrings);
        if (byteCount <= MAX_UNCHARGED_BYTES || subrings.size() > Limits.MAX_SUBRINGS) {
            return read.get();
        }
        if (chargedBytes.addAndGet(byteCount) > limitBytes) {
            chargedBytes.addAndGet(-byteCount);
            return CompletableFuture.failedFuture(new ArcstoreException(
                    ErrorCode.OVERLOADED,
                    "the subrings of the reads in progress exceed " + limitBytes + " bytes; retry later"));
        }
        CompletableFuture<Page> result = new CallFuture<>();
        read.get().whenComplete((page, failure) -> {
            chargedBytes.addAndGet(-byteCount);
            if (failure == null) {
                result.complete(page);
            } else {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }

    private static long estimateBytes(String coordinate, List<Subring> subrings) {
        long coordinateBytes = ByteBufUtil.utf8Bytes(coordinate);
        long byteCount = 0;
        for (Subring subring : subrings) {
            long positionBytes =
                    Math.min(coordinateBytes + ByteBufUtil.utf8Bytes(subring.path()), Limits.MAX_COORDINATE_BYTES);
            byteCount += SUBRING_OVERHEAD_BYTES + POSITIONS_PER_SUBRING * positionBytes;
        }
        return byteCount;
    }
}
