package io.arcstore.node.repair;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.Stripe;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Integrity;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

    /** The positions of one replica or, without a machine, positions where this node keeps no documents. */
    private record Region(@Nullable ArcStateMachine machine, int keyPrefix, Interval interval) {}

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
                regions.add(new Region(machine, extent.getKeyPrefix(), extent.interval()));
            }
        }
        store.readSnapshot(
                DamagedDataException.catchIn(view -> regions.stream()
                        .map(region -> view.findDamagedInterval(region.keyPrefix(), region.interval()) != null)
                        .toList()),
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
            if (region.keyPrefix() == marked.keyPrefix() && region.interval().overlaps(marked.interval())) {
                store.add(new StoreOperation.DeleteInterval(NO_ARC_ID, region.keyPrefix(), region.interval()), 0);
            }
        }
    }

    private List<Region> listUnownedRegions() {
        List<IntervalSet> keyPrefixes = Stream.generate(() -> IntervalSet.copyOf(List.of(WHOLE_KEY_PREFIX)))
                .limit(Stripe.MAX_COUNT + 1L)
                .toList();
        List<Extent> occupied = new ArrayList<>(replicas.getRetainedRanges().listExtents());
        replicas.getAll().stream()
                .map(ArcReplica::findOccupiedArc)
                .filter(Objects::nonNull)
                .forEach(arc -> occupied.add(arc.extent()));
        occupied.forEach(extent -> keyPrefixes.get(extent.getKeyPrefix()).remove(extent.interval()));
        List<Region> regions = new ArrayList<>();
        for (int keyPrefix = 0; keyPrefix < keyPrefixes.size(); keyPrefix++) {
            for (Interval interval : keyPrefixes.get(keyPrefix).toList()) {
                regions.add(new Region(null, keyPrefix, interval));
            }
        }
        return regions;
    }
}
