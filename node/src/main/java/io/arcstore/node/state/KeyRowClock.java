package io.arcstore.node.state;

import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;

/**
 * Counts the ticks of the {@link KeyClock} while an arc has an unexpired {@link IdempotencyRow}. The children of a split inherit it.
 *
 * @param finalTickCount the count at which all rows so far have expired
 */
public record KeyRowClock(long tickCount, long finalTickCount) {
    public static final KeyRowClock INITIAL = new KeyRowClock(0, 0);

    /** Returns the count at which a row of the next log entry expires. That entry commits before the next tick, which starts its retention. */
    public long getExpiryTickCount() {
        return tickCount + 1 + KeyClock.RETENTION_TICK_COUNT;
    }

    public boolean needsTicks() {
        return tickCount < finalTickCount;
    }

    /** Returns whether {@code row} is an idempotency key that has expired. Replicas delete those at different times. */
    public boolean isExpired(Row row) {
        return row.key().family() == KeyFamily.IDEMPOTENCY_KEY
                && IdempotencyRow.decode(row).expiryTickCount() <= tickCount;
    }

    KeyRowClock addTick() {
        return needsTicks() ? new KeyRowClock(tickCount + 1, finalTickCount) : this;
    }

    KeyRowClock addRow() {
        return new KeyRowClock(tickCount, getExpiryTickCount());
    }
}
