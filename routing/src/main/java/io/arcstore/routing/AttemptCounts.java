package io.arcstore.routing;

import java.util.concurrent.atomic.LongAdder;

/** Counts the further attempts of the calls of one router that address an arc. Any thread may read it. */
public final class AttemptCounts {
    private final LongAdder retryCount = new LongAdder();
    private final LongAdder hedgeCount = new LongAdder();

    /** Returns the attempts that followed the end of all earlier ones of their call. */
    public long getRetryCount() {
        return retryCount.sum();
    }

    /** Returns the attempts that were sent while another one of their call was pending. */
    public long getHedgeCount() {
        return hedgeCount.sum();
    }

    /** Precedes each attempt of {@code call}. */
    void recordAttempt(Call call) {
        if (call.hasAttempted) {
            (call.pendingAttempts.isEmpty() ? retryCount : hedgeCount).increment();
        }
        call.hasAttempted = true;
    }
}
