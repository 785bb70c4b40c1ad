package io.arcstore.server.net;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.server.http.EvictingBudget;
import io.arcstore.server.monitoring.ProcessMetrics;
import io.netty.channel.Channel;

/**
 * Bounds the accepted connections that are not those of peers. It is thread-safe.
 *
 * <p>A node cannot know who connects, so it accepts every socket, and at the limit closes the unpinned connection that has been idle
 * longest. A connection is pinned while it carries reads or writes, and an eighth of the limit is never pinned. So health checks, commands
 * and peers can always connect, and idle clients give way to active ones. Peers do not count, because the topology bounds their number.
 */
final class ConnectionLimit {
    /** A connection is unpinned after this many ticks without a read or write. */
    static final int IDLE_TICKS = 5;

    private final EvictingBudget budget;

    ConnectionLimit(int maxCount, ProcessMetrics metrics) {

        this.budget = new EvictingBudget(maxCount);
        metrics.registerConnections(budget);
    }

    /** Counts {@code channel}, which carries {@code connection}, until it closes, and makes room for it. */
    Slot admitChannel(Channel channel, Connection connection) {
        EvictingBudget.Account account = budget.createAccount(() -> connection.abortSocket(channel));
        account.setUsage(1);
        var _ = channel.closeFuture().addListener(_ -> account.close());
        return new Slot(account);
    }

    /** The share of one connection. It belongs to the event loop of that connection. */
    static final class Slot {
        private final EvictingBudget.Account account;
        private boolean isPinned;
        private boolean isRefused;
        private int idleTicks;

        private Slot(EvictingBudget.Account account) {
            this.account = account;
        }

        /** Throws OVERLOADED unless the connection may carry a read or write. It is then the next one to be closed. */
        void requireDataAdmission() {
            idleTicks = 0;
            if (!isPinned) {
                isPinned = account.tryPin();
                isRefused = !isPinned;
                account.prioritizeEviction();
            }
            if (!isPinned) {
                throw new ArcstoreException(
                        ErrorCode.OVERLOADED,
                        "too many connections carry reads or writes to this node; share clients, or raise its --memory and its limit of open files");
            }
        }

        /** Counts the current tick as one with a read or write. */
        void keepPinned() {
            idleTicks = 0;
        }

        void recordOtherRequest() {
            if (!isPinned && !isRefused) {
                account.recordProgress();
            }
        }

        void onTick() {
            if (isPinned && ++idleTicks > IDLE_TICKS) {
                isPinned = false;
                account.unpin();
            }
        }

        /** Stops counting the connection. */
        void release() {
            account.close();
        }
    }
}
