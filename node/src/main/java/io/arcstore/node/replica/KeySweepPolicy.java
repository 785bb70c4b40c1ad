package io.arcstore.node.replica;

import io.arcstore.model.Interval;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowRange;
import io.arcstore.node.state.ArcStateMachine;
import java.util.List;
import java.util.function.Predicate;

/** Selects the expired idempotency rows. The horizon counts the ticks of their clock, and a pass scans all keys of its arc. */
final class KeySweepPolicy implements RowSweeper.Policy {
    /** A row is then scanned about three times, and stays at most 5 minutes beyond its expiry. */
    private static final int TICKS_PER_PASS = 10;

    @Override
    public KeyFamily getFamily() {
        return KeyFamily.IDEMPOTENCY_KEY;
    }

    @Override
    public long getHorizon(ArcStateMachine machine) {
        return machine.getKeyRowClock().tickCount();
    }

    @Override
    public long getMinAdvance(ArcStateMachine machine) {
        return machine.getKeyRowClock().needsTicks() ? TICKS_PER_PASS : 1;
    }

    @Override
    public List<RowRange> listRanges(Interval interval, long sweptHorizon, long horizon) {
        return List.of(RowRange.ofInterval(getFamily(), interval));
    }

    @Override
    public Predicate<Row> createFilter(ArcStateMachine machine) {
        return machine.getKeyRowClock()::isExpired;
    }
}
