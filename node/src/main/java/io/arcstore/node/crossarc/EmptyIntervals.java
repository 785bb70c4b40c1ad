package io.arcstore.node.crossarc;

import io.arcstore.model.Position;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Seals;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.PartitionWitness;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import io.arcstore.routing.PartitionInterval;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's cache of the scans that found nothing in a partition. It asks the partition to seal an interval that stays
 * empty, after which reads skip it; see {@link Seals}.
 */
final class EmptyIntervals {
    /** Beyond this, the least recently used entry is dropped. */
    private static final int MAX_ENTRIES = 4096;

    /** The delay doubles with each request, because a seal costs the next put into its interval two commits. */
    private static final long MIN_SEAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MAX_SEAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Scheduler scheduler;
    private final PartitionRouter router;
    private final SequencedMap<PartitionInterval, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    private final class Entry {
        long delayNanos = MIN_SEAL_DELAY_NANOS;
        long nextRequestNanos = scheduler.getNanos() + MIN_SEAL_DELAY_NANOS;

        @Nullable
        Long sealIndex;

        @Nullable
        PartitionWitness witness;
    }

    EmptyIntervals(Scheduler scheduler, PartitionRouter router) {
        this.scheduler = scheduler;
        this.router = router;
    }

    boolean wasEmpty(PartitionInterval key) {
        return entries.containsKey(key);
    }

    /** Returns null if no seal is known. Otherwise the seal holds until the coordinator arc invalidates it above this index. */
    @Nullable
    Long findSealIndex(PartitionInterval key) {
        Entry entry = entries.get(key);
        return entry == null ? null : entry.sealIndex;
    }

    /** Records an empty scan, and requests a seal when that is due. {@code coordinatorArc} is the local replica of the coordinator arc. */
    void addEmptyScan(ArcReplica coordinatorArc, Position root, long partitionId, PartitionInterval key) {
        Entry entry = entries.computeIfAbsent(key, _ -> new Entry());
        if (entries.size() > MAX_ENTRIES) {
            entries.pollFirstEntry();
        }
        ArcStateMachine machine = coordinatorArc.findMachine();
        if (scheduler.getNanos() - entry.nextRequestNanos < 0
                || key.extent().contains(root)
                || machine == null
                || !machine.getArc().extent().contains(root)) {
            return;
        }
        entry.delayNanos = Math.min(2 * entry.delayNanos, MAX_SEAL_DELAY_NANOS);
        entry.nextRequestNanos = scheduler.getNanos() + entry.delayNanos;
        // The invalidation that precedes the removal of the seal follows the seal, and so this moment.
        long coordinatorIndex = machine.getTransactions().toNumber(machine.getAppliedIndex());
        PartitionRequest request = new PartitionRequest.SealPartition(partitionId, key.extent(), root, key.interval());
        router.callPartitions(root, List.of(request), responses -> {
            if (responses.getFirst() instanceof Response.Done) {
                entry.sealIndex = coordinatorIndex;
            }
        });
    }

    /** Keeps the state in which {@code key} was last found empty, for the reads that will skip it. */
    void recordWitness(PartitionInterval key, PartitionWitness witness) {
        Entry entry = entries.get(key);
        if (entry != null) {
            entry.witness = witness.asSealed();
        }
    }

    @Nullable
    PartitionWitness findWitness(PartitionInterval key) {
        Entry entry = entries.get(key);
        return entry == null ? null : entry.witness;
    }

    void removeSeal(PartitionInterval key) {
        Entry entry = entries.get(key);
        if (entry != null) {
            entry.sealIndex = null;
        }
    }

    void removeInterval(PartitionInterval key) {
        entries.remove(key);
    }
}
