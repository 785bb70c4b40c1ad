package io.arcstore.node.replica;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowRange;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Integrity;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.RowCursor;
import io.arcstore.protocol.Scheduler;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.RowView;
import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Deletes the obsolete rows of one family from this node's replicas. They already count as absent, so it logs nothing, and replicas
 * need not agree on the time. A pass covers one arc, one page at a time.
 */
public final class RowSweeper {
    private static final int PAGE_BYTES = 512 << 10;
    /** Limits the scan to 50 MiB/s, which is more than a node takes in writes. */
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Policy policy;
    private final BufferedStore store;
    private final Scheduler scheduler;
    private final Supplier<List<ArcReplica>> replicas;
    /** The horizon at the start of the last complete pass. A restart, a snapshot and a split each yield a machine without one. */
    private final Map<ArcStateMachine, Long> sweptHorizons = new HashMap<>();

    private boolean isRunning;

    /** Which rows are obsolete. The <i>horizon</i> of an arc is a number that starts at 0, and rises when rows become obsolete. */
    public interface Policy {
        KeyFamily getFamily();

        long getHorizon(ArcStateMachine machine);

        /** Returns by how much the horizon must have risen for another pass. */
        default long getMinAdvance(ArcStateMachine machine) {
            return 1;
        }

        /** Returns ranges with all rows of {@code interval} that have become obsolete between the two horizons. */
        List<RowRange> listRanges(Interval interval, long sweptHorizon, long horizon);

        /** Returns the test for an obsolete row by the present state of {@code machine}. The test runs on any thread. */
        Predicate<Row> createFilter(ArcStateMachine machine);

        /** Returns the keys that one batch deletes for the obsolete {@code row}. It runs on any thread. */
        default List<RowKey> listKeysToDelete(Row row) {
            return List.of(row.key());
        }
    }

    private record Pass(ArcReplica replica, ArcStateMachine machine, Extent extent, long sweptHorizon, long horizon) {
        long getAdvance() {
            return horizon - sweptHorizon;
        }

        /** Returns false once other rows can have replaced those of the pass. */
        boolean isCurrent() {
            return machine.equals(replica.findMachine())
                    && extent.equals(machine.getArc().extent());
        }
    }

    public RowSweeper(Policy policy, BufferedStore store, Scheduler scheduler, Supplier<List<ArcReplica>> replicas) {
        this.policy = policy;
        this.store = store;
        this.scheduler = scheduler;
        this.replicas = replicas;
    }

    /** Starts the pass of the replica that is furthest behind, unless one is running or none is due. */
    public void startDuePass() {
        if (isRunning) {
            return;
        }
        List<Pass> passes = new ArrayList<>();
        Set<ArcStateMachine> machines = new HashSet<>();
        for (ArcReplica replica : replicas.get()) {
            ArcStateMachine machine = replica.findMachine();
            if (machine != null && policy.getHorizon(machine) > 0) {
                machines.add(machine);
                passes.add(new Pass(
                        replica,
                        machine,
                        machine.getArc().extent(),
                        sweptHorizons.getOrDefault(machine, 0L),
                        policy.getHorizon(machine)));
            }
        }
        sweptHorizons.keySet().retainAll(machines);
        passes.stream()
                .filter(pass -> pass.getAdvance() >= policy.getMinAdvance(pass.machine())
                        && pass.replica().getIntegrity() == Integrity.INTACT)
                .max(Comparator.comparingLong(Pass::getAdvance))
                .ifPresent(pass -> {
                    isRunning = true;
                    sweepPage(
                            pass,
                            new RowCursor(
                                    policy.listRanges(pass.extent().interval(), pass.sweptHorizon(), pass.horizon())));
                });
    }

    private void sweepPage(Pass pass, RowCursor cursor) {
        if (store.isOverCapacity(0.5)) {
            scheduler.schedule(PAUSE_NANOS, () -> sweepPage(pass, cursor));
            return;
        }
        // An entry can reuse the key of an obsolete row during the read.
        Set<RowKey> rewritten = new HashSet<>();
        store.rows().setPutListener(policy.getFamily(), rewritten::add);
        Predicate<Row> isObsolete = policy.createFilter(pass.machine());
        store.readSnapshot(
                DamagedDataException.catchIn(view ->
                        cursor.readPage(new RowView(view, pass.extent()), PAGE_BYTES).stream()
                                .filter(isObsolete)
                                .flatMap(row -> policy.listKeysToDelete(row).stream())
                                .toList()),
                keys -> {
                    store.rows().removePutListener(policy.getFamily());
                    if (keys.isEmpty() || !pass.isCurrent()) {
                        isRunning = false;
                        return;
                    }
                    for (RowKey key : keys.get()) {
                        if (!rewritten.contains(key)) {
                            // No reader needs the deletion before the store has it.
                            store.add(new StoreOperation.DeleteRow(key), key.getByteCount());
                        }
                    }
                    continuePass(pass, cursor);
                });
    }

    private void continuePass(Pass pass, RowCursor cursor) {
        if (cursor.hasMore()) {
            scheduler.schedule(PAUSE_NANOS, () -> sweepPage(pass, cursor));
        } else {
            sweptHorizons.put(pass.machine(), pass.horizon());
            isRunning = false;
            scheduler.schedule(PAUSE_NANOS, this::startDuePass);
        }
    }
}
