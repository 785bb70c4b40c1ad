package io.arcstore.node.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class StoreLoadTest {
    private static final Position OWNER = PositionCodec.encode(Coordinate.parse("users/1/a"), RootDepths.DEFAULT);
    private static final RowKey KEY = RowKey.of(KeyFamily.IDEMPOTENCY_KEY, OWNER, new byte[] {1});
    private static final StoreLoad.Keys KEYS = new StoreLoad.Keys(List.of(OWNER), List.of(KEY));
    private static final Change.RowChange PUT_ROW = new Change.PutRow(new Row(KEY, new byte[] {7}));
    private static final Change.RowChange DELETE_ROW = new Change.DeleteRow(KEY);
    private static final Change.DocumentChange PUT = new Change.Put(OWNER, new byte[] {'1'});

    private final PendingState pending = new PendingState();
    private final StoreLoad load = new StoreLoad();

    @Test
    void applyingAChangeSetKeepsTheLaterChangesOfItsKeys() {
        ChangeSet first = createChangeSet(1, new Change.Delete(OWNER), DELETE_ROW);
        ChangeSet second = createChangeSet(2, PUT, PUT_ROW);
        pending.addChangeSet(first, 1);
        pending.addChangeSet(second, 2);

        pending.removeChangeSet(first);
        assertThat(Objects.requireNonNull(pending.findDocument(OWNER)).version())
                .isEqualTo(2);
        assertThat(pending.findRowChange(KEY)).isEqualTo(PUT_ROW);

        pending.removeChangeSet(second);
        assertThat(load.addKeys(KEYS, pending)).isEqualTo(KEYS);
    }

    @Test
    void loadKeepsWhatWasPendingAtItsStart() {
        ChangeSet changeSet = createChangeSet(1, PUT, PUT_ROW);
        pending.addChangeSet(changeSet, 1);

        assertThat(load.addKeys(KEYS, pending)).isEqualTo(new StoreLoad.Keys(List.of(), List.of()));
        pending.removeChangeSet(changeSet);

        assertThat(Objects.requireNonNull(load.findDocument(OWNER)).version()).isEqualTo(1);
        assertThat(load.findRowChange(KEY)).isEqualTo(PUT_ROW);
    }

    @Test
    void proposalDuringALoadTakesPrecedenceOverTheStore() {
        load.addKeys(KEYS, pending);

        load.applyChangeSet(createChangeSet(5, PUT, PUT_ROW));
        load.addStoredValues(
                new StoreLoadReader.Result(Map.of(OWNER, Document.ABSENT), List.of(DELETE_ROW), List.of(0L)));

        assertThat(load.hasChanged()).isTrue();
        assertThat(Objects.requireNonNull(load.findDocument(OWNER)).version()).isEqualTo(5);
        assertThat(load.findRowChange(KEY)).isEqualTo(PUT_ROW);
    }

    private static ChangeSet createChangeSet(long number, Change... changes) {
        return new ChangeSet(number, number, List.of(changes), null);
    }
}
