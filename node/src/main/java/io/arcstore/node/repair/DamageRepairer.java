package io.arcstore.node.repair;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.Stripe;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Integrity;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works in passes while the store has marks. A pass lists them, and then runs an {@link IntervalRepair} for one replica at a time. */
final class DamageRepairer {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Bounds the memory of a pass. Each pass starts with another replica, so all marks are listed eventually. */
    private static final int MAX_LISTED_INTERVALS = 16_384;

    private static final long NO_ARC_ID = -1;
    private static final Interval WHOLE_KEY_PREFIX =
            new Interval(Position.MIN, Arc.CONTROLLER_EXTENT.interval().end());

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final Queue<Pass> queuedPasses = new ArrayDeque<>();
    private long nextPassNanos;
    private int passCount;

    private record Pass(boolean acceptsLoss, Runnable onComplete) {}

    /** The positions of one replica or, without a machine, positions that no replica on this node holds. */
    private record Region(@Nullable ArcStateMachine machine, int keyPrefix, Interval interval) {}

    DamageRepairer(NodeContext context, ReplicaRegistry replicas) {
        this.context = context;
        this.replicas = replicas;
        this.nextPassNanos = context.getNanos();
    }

    void runMaintenance() {
        if (queuedPasses.isEmpty() && context.getNanos() - nextPassNanos >= 0 && hasDamage()) {
            requestPass(/* acceptsLoss= */ false, () -> nextPassNanos = context.getNanos() + RETRY_NANOS);
        }
    }

    void requestPass(boolean acceptsLoss, Runnable onComplete) {
        queuedPasses.add(new Pass(acceptsLoss, onComplete));
        if (queuedPasses.size() == 1) {
            startPass();
        }
    }

    private boolean hasDamage() {
        return context.store().hasDamage()
                || replicas.getAll().stream().anyMatch(replica -> replica.getIntegrity() != Integrity.INTACT);
    }

    private void startPass() {
        List<ArcReplica> all = new ArrayList<>(replicas.getAll());
        Collections.rotate(all, passCount++);
        List<Region> regions = listUnownedRegions();
        for (ArcReplica replica : all) {
            ArcStateMachine machine = replica.findMachine();
            if (machine != null) {
                Extent extent = machine.getArc().extent();
                machine.getDamage().startListing();
                regions.add(new Region(machine, extent.getKeyPrefix(), extent.interval()));
            }
        }
        context.store().readSnapshot(DamagedDataException.catchIn(view -> listMarks(view, regions)), marks -> {
            if (marks.isEmpty()) {
                context.scheduler().schedule(RETRY_NANOS, this::startPass);
                return;
            }
            for (int index = 0; index < regions.size(); index++) {
                recordMarks(regions.get(index), marks.get().get(index));
            }
            repairNextReplica(all.iterator());
        });
    }

    private static List<List<Interval>> listMarks(StoreView view, List<Region> regions) {
        List<List<Interval>> marksByRegion = new ArrayList<>();
        int remainingCount = MAX_LISTED_INTERVALS;
        for (Region region : regions) {
            List<Interval> marks = new ArrayList<>();
            Interval remainder = region.interval();
            Interval mark;
            while (remainingCount > 0
                    && !remainder.isEmpty()
                    && (mark = view.findDamagedInterval(region.keyPrefix(), remainder)) != null) {
                marks.add(mark);
                remainingCount--;
                remainder = new Interval(mark.end(), remainder.end());
            }
            marksByRegion.add(marks);
        }
        return marksByRegion;
    }

    private void recordMarks(Region region, List<Interval> marks) {
        ArcStateMachine machine = region.machine();
        if (machine == null && !marks.isEmpty()) {
            deleteUnownedParts(region.keyPrefix(), IntervalSet.copyOf(marks));
        } else if (machine != null && machine.getDamage().finishListing(marks)) {
            // The cache must not answer for documents that this replica reports as missing.
            machine.invalidateCache();
            context.counters().increment(Counter.DAMAGE_DETECTIONS);
        }
    }

    /** A damaged block can also span positions between the replicas of the node. */
    private void deleteUnownedParts(int keyPrefix, IntervalSet marks) {
        listUnownedRegions().stream()
                .filter(region -> region.keyPrefix() == keyPrefix)
                .flatMap(region -> marks.intersect(region.interval()).stream())
                .forEach(part -> context.store().add(new StoreOperation.DeleteInterval(NO_ARC_ID, keyPrefix, part), 0));
    }

    private List<Region> listUnownedRegions() {
        List<IntervalSet> keyPrefixes = Stream.generate(() -> IntervalSet.copyOf(List.of(WHOLE_KEY_PREFIX)))
                .limit(Stripe.MAX_COUNT + 1L)
                .toList();
        for (ArcReplica replica : replicas.getAll()) {
            Arc arc = replica.findOccupiedArc();
            if (arc != null) {
                keyPrefixes.get(arc.extent().getKeyPrefix()).remove(arc.extent().interval());
            }
        }
        List<Region> regions = new ArrayList<>();
        for (int keyPrefix = 0; keyPrefix < keyPrefixes.size(); keyPrefix++) {
            for (Interval interval : keyPrefixes.get(keyPrefix).toList()) {
                regions.add(new Region(null, keyPrefix, interval));
            }
        }
        return regions;
    }

    private void repairNextReplica(Iterator<ArcReplica> remaining) {
        while (remaining.hasNext()) {
            ArcReplica replica = remaining.next();
            if (replica.getIntegrity() != Integrity.INTACT) {
                new IntervalRepair(
                                context,
                                replica,
                                replicas.getPeerIds(replica),
                                queuedPasses.element().acceptsLoss(),
                                () -> context.scheduler().defer(() -> repairNextReplica(remaining)))
                        .askNextSource();
                return;
            }
        }
        context.store().flush(this::finishPass);
    }

    /** The repairs are durable by now, so that they survive a crash and a later loss of their source. */
    private void finishPass() {
        Pass completed = queuedPasses.remove();
        if (!queuedPasses.isEmpty()) {
            startPass();
        }
        completed.onComplete().run();
    }
}
