package io.arcstore.node.repair;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Integrity;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.RowMarks;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells each replica whether the store has marks in its extent, and removes the marks where the node keeps no documents. */
final class DamageDetector {
    private static final long NO_ARC_ID = -1;
    private static final Interval WHOLE_KEY_PREFIX =
            new Interval(Position.MIN, Arc.CONTROLLER_EXTENT.interval().end());

    private final BufferedStore store;
    private final Counters counters;
    private final ReplicaRegistry replicas;

    /** The documents or rows of one replica or, without a machine, positions where this node keeps none. */
    private record Region(@Nullable ArcStateMachine machine, List<Integer> keyPrefixes, Interval interval) {
        boolean isMarked(StoreView view) {
            return keyPrefixes.stream().anyMatch(keyPrefix -> view.findDamagedInterval(keyPrefix, interval) != null);
        }
    }

    DamageDetector(BufferedStore store, Counters counters, ReplicaRegistry replicas) {
        this.store = store;
        this.counters = counters;
        this.replicas = replicas;
    }

    boolean hasDamage() {
        return store.hasDamage()
                || replicas.getAll().stream().anyMatch(replica -> replica.getIntegrity() != Integrity.INTACT);
    }

    /** Changes nothing if the store finds more damage meanwhile. */
    void updateMarks(Runnable onComplete) {
        List<Region> regions = listUnownedRegions();
        for (ArcReplica replica : replicas.getAll()) {
            ArcStateMachine machine = replica.findMachine();
            if (machine != null) {
                Extent extent = machine.getArc().extent();
                regions.add(new Region(
                        machine, List.of(extent.getKeyPrefix(), RowMarks.getKeyPrefix(extent)), extent.interval()));
            }
        }
        store.readSnapshot(
                DamagedDataException.catchIn(view ->
                        regions.stream().map(region -> region.isMarked(view)).toList()),
                markFlags -> {
                    for (int index = 0; markFlags.isPresent() && index < regions.size(); index++) {
                        updateRegion(regions.get(index), markFlags.get().get(index));
                    }
                    onComplete.run();
                });
    }

    private void updateRegion(Region region, boolean isMarked) {
        ArcStateMachine machine = region.machine();
        if (machine == null && isMarked) {
            deleteUnownedParts(region);
        } else if (machine != null && machine.getDamage().updateMarks(isMarked)) {
            // The cache must not answer for documents that this replica reports as missing.
            machine.invalidateCache();
            counters.increment(Counter.DAMAGE_DETECTIONS);
        }
    }

    /** A snapshot may have occupied a part of {@code marked} while its marks were read. */
    private void deleteUnownedParts(Region marked) {
        for (Region region : listUnownedRegions()) {
            if (region.keyPrefixes().equals(marked.keyPrefixes())
                    && region.interval().overlaps(marked.interval())) {
                int keyPrefix = region.keyPrefixes().getFirst();
                store.add(new StoreOperation.DeleteInterval(NO_ARC_ID, keyPrefix, region.interval()), 0);
                if (RowMarks.listKeyPrefixes().contains(keyPrefix)) {
                    replicas.getRetainedRanges().purgeUnownedRows(new Extent(region.interval(), null));
                }
            }
        }
    }

    private List<Region> listUnownedRegions() {
        List<IntervalSet> keyPrefixes = Stream.generate(() -> IntervalSet.copyOf(List.of(WHOLE_KEY_PREFIX)))
                .limit(RowMarks.listKeyPrefixes().getLast() + 1L)
                .toList();
        for (Extent extent : replicas.getRetainedRanges().listOccupiedExtents()) {
            keyPrefixes.get(extent.getKeyPrefix()).remove(extent.interval());
            RowMarks.listKeyPrefixes(extent)
                    .forEach(keyPrefix -> keyPrefixes.get(keyPrefix).remove(extent.interval()));
        }
        List<Region> regions = new ArrayList<>();
        for (int keyPrefix = 0; keyPrefix < keyPrefixes.size(); keyPrefix++) {
            for (Interval interval : keyPrefixes.get(keyPrefix).toList()) {
                regions.add(new Region(null, List.of(keyPrefix), interval));
            }
        }
        return regions;
    }
}
