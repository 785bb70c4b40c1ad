package io.arcstore.node.capture;

import io.arcstore.model.Interval;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowRange;
import io.arcstore.node.change.ChangeRows;
import io.arcstore.node.replica.RowSweeper;
import io.arcstore.node.state.ArcStateMachine;
import java.util.List;
import java.util.function.Predicate;

/** Selects the expired change rows. The horizon is the first second that has not expired. */
final class ChangeSweepPolicy implements RowSweeper.Policy {
    @Override
    public KeyFamily getFamily() {
        return KeyFamily.CHANGE;
    }

    @Override
    public long getHorizon(ArcStateMachine machine) {
        return machine.getCapture().expiredSecond();
    }

    @Override
    public List<RowRange> listRanges(Interval interval, long sweptHorizon, long horizon) {
        return RowRange.listSecondRanges(getFamily(), interval, sweptHorizon, horizon - 1);
    }

    @Override
    public Predicate<Row> createFilter(ArcStateMachine machine) {
        return machine.getCapture()::isExpired;
    }

    @Override
    public List<RowKey> listKeysToDelete(Row row) {
        return ChangeRows.listStoredKeys(row);
    }
}
