package io.arcstore.server.http;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Bounds a resource that any client can hold without a token, for as long as it likes. A refusal at the limit would let such
 * clients shut out all others, so the accounts that have held their share longest without progress are evicted. A pinned
 * account, which waits for the server, is not evicted for another. It is thread-safe.
 */
public final class EvictingBudget {
    private final long limit;

    /** The unpinned accounts with a usage, in the order of eviction. */
    private final SequencedSet<Account> holders = new LinkedHashSet<>();

    private long totalUsage;
    private long pinnedUsage;

    public EvictingBudget(long limit) {
        this.limit = limit;
    }

    public long getLimit() {
        return limit;
    }

    public synchronized long getTotalUsage() {
        return totalUsage;
    }

    public synchronized long getPinnedUsage() {
        return pinnedUsage;
    }

    /** {@code onEvicted} must free the share of the account. It runs at most once, on any thread. */
    public Account createAccount(Runnable onEvicted) {
        return new Account(onEvicted);
    }

    /** Returns the accounts that were evicted to make room. */
    private synchronized List<Account> updateAccount(Account account, long newUsage) {
        if (account.isClosed) {
            return List.of();
        }
        totalUsage += newUsage - account.usage;
        pinnedUsage += account.isPinned ? newUsage - account.usage : 0;
        account.usage = newUsage;
        if (newUsage == 0) {
            holders.remove(account);
            return List.of();
        }
        if (!account.isPinned) {
            holders.add(account);
        }
        List<Account> evicted = new ArrayList<>();
        long excess = totalUsage - limit;
        for (Iterator<Account> candidates = holders.iterator(); excess > 0 && candidates.hasNext(); ) {
            Account candidate = candidates.next();
            if (!candidate.equals(account)) {
                evicted.add(candidate);
                excess -= candidate.usage;
            }
        }
        if (excess > 0 && pinnedUsage > (account.isPinned ? newUsage : 0)) {
            evicted.add(account);
        }
        evicted.forEach(Account::close);
        return evicted;
    }

    /** The share of one connection. */
    public final class Account {
        private final Runnable onEvicted;
        private volatile long usage;
        private boolean isClosed;
        private boolean isPinned;

        private Account(Runnable onEvicted) {
            this.onEvicted = onEvicted;
        }

        /** Evicts other accounts until the total is within the limit, or only this one is left. If pinned ones prevent that, it evicts this one. */
        public void setUsage(long newUsage) {
            if (newUsage != usage) {
                updateAccount(this, newUsage).forEach(evicted -> evicted.onEvicted.run());
            }
        }

        /** Makes this account the last to be evicted. */
        public void recordProgress() {
            if (usage > 0) {
                synchronized (EvictingBudget.this) {
                    if (holders.remove(this)) {
                        holders.add(this);
                    }
                }
            }
        }

        /** Makes this account the first to be evicted, unless it is pinned. */
        public void prioritizeEviction() {
            synchronized (EvictingBudget.this) {
                if (holders.contains(this)) {
                    holders.addFirst(this);
                }
            }
        }

        /** Returns false if the account is closed, or if less than an eighth of the limit would be left for unpinned ones. */
        public boolean tryPin() {
            synchronized (EvictingBudget.this) {
                if (isClosed || (usage > 0 && pinnedUsage > 0 && pinnedUsage + usage > limit - limit / 8)) {
                    return false;
                }
                isPinned = true;
                pinnedUsage += usage;
                holders.remove(this);
                return true;
            }
        }

        /** Makes a pinned account the last to be evicted. */
        public void unpin() {
            synchronized (EvictingBudget.this) {
                if (isPinned && usage > 0) {
                    pinnedUsage -= usage;
                    holders.add(this);
                }
                isPinned = false;
            }
        }

        public void close() {
            synchronized (EvictingBudget.this) {
                setUsage(0);
                isClosed = true;
            }
        }
    }
}
