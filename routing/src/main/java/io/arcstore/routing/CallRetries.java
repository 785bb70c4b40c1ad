package io.arcstore.routing;

import org.jspecify.annotations.Nullable;

/**
 * Decides which attempts of one {@link ArcCall} the {@link RetryBudget} pays for. The first is free, and so are hedges and the attempts after a
 * lost connection, until a node has refused the call or its arc is in an outage. A few more are free if there is a reason to
 * expect success: a new leader, a changed request, or an answer to another call.
 */
final class CallRetries {
    private static final int MAX_FREE_RETRIES = 6;

    private final RetryBudget budget;
    private final long startNanos;
    private @Nullable Peer lastTriedLeader;
    private long lastAttemptNanos = -1;
    private int freeRetryCount;
    private int failoverRetryCount;
    private int outageRetryCount;
    private boolean isRefused;
    private boolean isRequestChanged;

    CallRetries(RetryBudget budget, long startNanos) {
        this.budget = budget;
        this.startNanos = startNanos;
    }

    /** {@code leader} is the receiver of the attempt if that is the believed leader and the call needs it, and otherwise null. */
    boolean allowsAttempt(Route route, @Nullable Peer leader, long nowNanos) {
        return !isRetry(route, nowNanos)
                || isFreeRetry(route, leader)
                || budget.allowsRetry(classifyRetry(route, nowNanos), nowNanos);
    }

    /** Records an attempt that {@link #allowsAttempt} has allowed. */
    void recordAttempt(Route route, @Nullable Peer leader, long nowNanos) {
        if (lastAttemptNanos < 0) {
            budget.recordCall(nowNanos);
        } else if (isRetry(route, nowNanos)) {
            chargeRetry(route, leader, nowNanos);
        }
        lastAttemptNanos = nowNanos;
        lastTriedLeader = leader == null ? lastTriedLeader : leader;
        isRequestChanged = false;
    }

    void recordRefusal(Route route, long nowNanos) {
        isRefused = true;
        route.recordRefusal(nowNanos);
    }

    void recordChangedRequest() {
        isRequestChanged = true;
    }

    /** Records that the arc has served the call, if only with a refusal that no retry can change. */
    void recordAnswer(Route route, long nowNanos) {
        route.recordAnswer(nowNanos);
        budget.refundRetries(failoverRetryCount, outageRetryCount);
    }

    boolean isInOutage(Route route, long nowNanos) {
        return route.isInOutage(nowNanos) || nowNanos - startNanos >= Route.MAX_FAILOVER_NANOS;
    }

    private void chargeRetry(Route route, @Nullable Peer leader, long nowNanos) {
        if (isFreeRetry(route, leader)) {
            freeRetryCount++;
            return;
        }
        RetryBudget.Kind kind = classifyRetry(route, nowNanos);
        budget.recordRetry(kind);
        if (kind == RetryBudget.Kind.OUTAGE) {
            outageRetryCount++;
        } else {
            failoverRetryCount++;
        }
    }

    private boolean isRetry(Route route, long nowNanos) {
        return lastAttemptNanos >= 0 && (isRefused || route.isInOutage(nowNanos));
    }

    private boolean isFreeRetry(Route route, @Nullable Peer leader) {
        return freeRetryCount < MAX_FREE_RETRIES
                && (isRequestChanged
                        || (leader != null && leader != lastTriedLeader)
                        || route.hasAnsweredAfter(lastAttemptNanos));
    }

    private RetryBudget.Kind classifyRetry(Route route, long nowNanos) {
        if (isInOutage(route, nowNanos)) {
            return RetryBudget.Kind.OUTAGE;
        }
        return failoverRetryCount == 0 ? RetryBudget.Kind.FIRST : RetryBudget.Kind.FAILOVER;
    }
}
