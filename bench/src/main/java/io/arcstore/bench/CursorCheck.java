package io.arcstore.bench;

import io.arcstore.bench.check.WrongAnswerException;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Pages through the top seller's orders with a cursor. Each order acknowledged before a pass must appear exactly once. */
final class CursorCheck {
    private static final Subring ORDERS =
            Subring.of("orders").withDescendingOrder().withLimit(500);
    /** Limits a pass to 125,000 orders per second, like an export that runs beside the traffic. */
    private static final long PAGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private final ArcstoreClient client;
    private final String seller;
    private final Marketplace marketplace;
    private final LongAdder errorCount = new LongAdder();
    private int passCount;
    private long lastOrderCount;
    private long lastEpochCount;

    CursorCheck(ArcstoreClient client, String seller, Marketplace marketplace) {
        this.client = client;
        this.seller = seller;
        this.marketplace = marketplace;
    }

    /** Runs at least one pass. */
    void repeatUntil(BooleanSupplier isFinished) throws InterruptedException {
        do {
            runPass();
            passCount++;
        } while (!isFinished.getAsBoolean());
    }

    GiantSellerReport.Paging summarize() {
        return new GiantSellerReport.Paging(passCount, lastOrderCount, lastEpochCount, errorCount.sum());
    }

    static long[] getOrderIds(SubringResult result) {
        return result.documents().stream()
                .mapToLong(document ->
                        Keys.parseKey(document.getCoordinate().segments().getLast()))
                .toArray();
    }

    private void runPass() throws InterruptedException {
        long[] expectedIds = marketplace.checker().getAcknowledgedOrderIds(Root.TOP_SELLER);
        long startEpoch = client.fetchTopology().getEpoch();
        LongStream.Builder returnedIds = LongStream.builder();
        String cursor = null;
        do {
            long startNanos = System.nanoTime();
            SubringResult result = readPage(cursor);
            Arrays.stream(getOrderIds(result)).forEach(returnedIds);
            cursor = result.cursor();
            TimeUnit.NANOSECONDS.sleep(startNanos + PAGE_INTERVAL_NANOS - System.nanoTime());
        } while (cursor != null);
        long[] actualIds = returnedIds.build().toArray();
        lastOrderCount = actualIds.length;
        lastEpochCount = client.fetchTopology().getEpoch() - startEpoch;
        marketplace.problems().runCheck(() -> verifyPass(expectedIds, actualIds));
    }

    private SubringResult readPage(@Nullable String cursor) {
        return BulkRunner.retryCall(() -> client.readAsync(seller, List.of(ORDERS.withCursor(cursor)))
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                errorCount.increment();
                                marketplace.problems().logError(failure);
                            }
                        }))
                .join()
                .subrings()
                .getFirst();
    }

    /** Requires {@code actualIds} to descend strictly and to contain the descending {@code expectedIds}. */
    static void verifyPass(long[] expectedIds, long[] actualIds) {
        int matchCount = 0;
        for (int index = 0; index < actualIds.length; index++) {
            if (index > 0 && actualIds[index] >= actualIds[index - 1]) {
                throw new WrongAnswerException(
                        Root.TOP_SELLER, actualIds[index], "is out of order or repeated under a cursor");
            }
            if (matchCount < expectedIds.length && expectedIds[matchCount] == actualIds[index]) {
                matchCount++;
            }
        }
        if (matchCount < expectedIds.length) {
            throw new WrongAnswerException(Root.TOP_SELLER, expectedIds[matchCount], "is missing under a cursor");
        }
    }
}
