package io.arcstore.node.replica;

import io.arcstore.node.store.BufferedStore;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the write rate of a saturated store among the replicas of a node, by weighted fair queuing. One turn applies one run of
 * entries. An urgent replica, for which writes wait, has a higher weight than one that only catches up. See
 * journal/saturated-store.md.
 */
final class ApplyScheduler {
    static final int MAX_RUN_BYTES = 1 << 20;

    private static final int URGENT_WEIGHT = 16;

    /** A long backlog refills the store as soon as it has room, so it must leave a part to the other replicas. */
    private static final double BACKLOG_STORE_SHARE = 0.75;

    /** Up to this share of the store's limit of unwritten bytes, a run needs no turn. */
    private static final double UNCONTENDED_STORE_SHARE = 0.5;

    private final BufferedStore store;
    private final Scheduler scheduler;
    private final List<Account> waiters = new ArrayList<>();

    /** The highest tag at which a waiter with a backlog has had its turn. */
    private long virtualBytes;

    private boolean isGrantScheduled;

    /** The share of one replica. */
    final class Account {
        private final BooleanSupplier hasBacklog;
        private final BooleanSupplier isUrgent;
        private final Runnable onTurn;
        private long startTag;

        /** The bytes since {@link #startTag}. They are weighted late, so that a waiter advances when it becomes urgent. */
        private long chargedBytes;

        private boolean hasTurn;

        Account(BooleanSupplier hasBacklog, BooleanSupplier isUrgent, Runnable onTurn) {
            this.hasBacklog = hasBacklog;
            this.isUrgent = isUrgent;
            this.onTurn = onTurn;
        }

        /** Returns whether the replica may apply a run now. Otherwise {@link #onTurn} runs later, after which it asks again. */
        boolean tryStartRun() {
            boolean isContended = !waiters.isEmpty() && store.isOverCapacity(UNCONTENDED_STORE_SHARE);
            boolean isAdmitted = (hasTurn || !isContended || isWithinHeadroom()) && hasStoreCapacity();
            if (isAdmitted && hasTurn && !isWithinHeadroom()) {
                virtualBytes = Math.max(virtualBytes, getTag());
            }
            hasTurn = false;
            if (isAdmitted || getTag() < virtualBytes) {
                // Bytes count only while replicas compete, and an idle replica saves no credit.
                startTag = isGrantScheduled ? Math.max(getTag(), virtualBytes) : virtualBytes;
                chargedBytes = 0;
            }
            if (!isAdmitted) {
                waiters.add(this);
                scheduleGrant();
            }
            return isAdmitted;
        }

        void chargeBytes(long byteCount) {
            chargedBytes += byteCount;
        }

        /** Returns the share of the store's limit of unwritten bytes up to which the replica may apply entries. */
        double getStoreShare() {
            return isWithinHeadroom() ? 1 : BACKLOG_STORE_SHARE;
        }

        /** A replica without a backlog passes the waiters, but by at most one run, because many of them could saturate the store. */
        private boolean isWithinHeadroom() {
            return !hasBacklog.getAsBoolean() && getTag() - virtualBytes <= MAX_RUN_BYTES;
        }

        private boolean hasStoreCapacity() {
            return !store.isOverCapacity(getStoreShare());
        }

        private long getTag() {
            return startTag + chargedBytes / (isUrgent.getAsBoolean() ? URGENT_WEIGHT : 1);
        }
    }

    ApplyScheduler(BufferedStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    private void scheduleGrant() {
        if (!isGrantScheduled) {
            isGrantScheduled = true;
            scheduler.defer(this::grantTurn);
        }
    }

    /** Grants one turn at a time, because only the run shows how much capacity remains. */
    private void grantTurn() {
        Account next = findNextWaiter();
        if (next == null && !waiters.isEmpty()) {
            store.awaitCapacity(this::grantTurn);
            return;
        }
        isGrantScheduled = false;
        if (next != null) {
            waiters.remove(next);
            next.hasTurn = true;
            next.onTurn.run();
            scheduleGrant();
        }
    }

    private @Nullable Account findNextWaiter() {
        Account next = null;
        for (Account waiter : waiters) {
            if (waiter.hasStoreCapacity() && (next == null || waiter.getTag() < next.getTag())) {
                next = waiter;
            }
        }
        return next;
    }
}
