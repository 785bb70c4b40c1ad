package io.arcstore.node.topology;

import io.arcstore.model.Arc;
import io.arcstore.model.History;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.node.core.TopologyCache;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.node.store.StoredMetadata;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Remembers that this node has voted in a {@link ProvisionalRecovery}, until it reaches the controller again. No {@link History.Recovery}
 * identifies such a history, which is a fork if all disks were old.
 */
final class ProvisionalHistory {
    private static final byte[] KEY = MetadataKind.PROVISIONAL_EPOCH.createKey(0, 0);

    private final BufferedStore store;
    private final TopologyCache topology;

    /** The highest epoch that the controller's owners had logged, or 0 if the history is not provisional. */
    private volatile long storedEpoch;

    private long durableEpoch;

    ProvisionalHistory(BufferedStore store, TopologyCache topology) {
        this.store = store;
        this.topology = topology;
    }

    void load(StoredMetadata metadata) {
        metadata.getValues(MetadataKind.PROVISIONAL_EPOCH)
                .forEach(value -> storedEpoch = ByteBuffer.wrap(value).getLong());
    }

    /** See {@link io.arcstore.protocol.SignedHistory#provisionalEpoch}. Any thread may call it. */
    long getEpoch() {
        long epoch = storedEpoch;
        return epoch == 0 ? 0 : Math.max(epoch, topology.get().getEpoch());
    }

    /** Returns whether the history is provisional, and lacks {@code epoch}. */
    boolean lacksEpoch(long epoch) {
        return storedEpoch != 0 && epoch > getEpoch();
    }

    /** Runs {@code onDurable} once {@code epoch} or a later one is stored. */
    void begin(long epoch, Runnable onDurable) {
        if (epoch <= durableEpoch) {
            onDurable.run();
            return;
        }
        storeEpoch(Math.max(storedEpoch, epoch));
        store.flush(() -> {
            durableEpoch = Math.min(storedEpoch, Math.max(durableEpoch, epoch));
            onDurable.run();
        });
    }

    /** A crash before the next flush undoes this, and the node then reaches the controller again. */
    void end() {
        if (storedEpoch != 0) {
            durableEpoch = 0;
            storeEpoch(0);
        }
    }

    private void storeEpoch(long epoch) {
        storedEpoch = epoch;
        store.putMetadata(KEY, ByteBuffer.allocate(Long.BYTES).putLong(epoch).array());
    }

    /**
     * Returns whether {@code later} shows that one of {@code replicas} has recovered without a committed entry. The controller records
     * its recovery before any new epoch, so an earlier change of an arc precedes the provisional recovery, which had to include it.
     */
    boolean isContradictedBy(Topology later, List<ArcReplica> replicas) {
        long knownEpoch = getEpoch();
        long recoveryEpoch = later.getCluster().recoveries().stream()
                .mapToLong(History.Recovery::epoch)
                .filter(epoch -> epoch > storedEpoch)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        for (ArcReplica replica : replicas) {
            ArcStateMachine machine = replica.findMachine();
            Placement placement = later.findPlacement(replica.getArcId());
            if (machine == null
                    || placement == null
                    || replica.getArcId() == Arc.CONTROLLER_ID
                    || !machine.getMembership().hasVoter(replica.getRaft().getSelf())) {
                continue;
            }
            // One epoch requests a change, and a later one reports it.
            long changeEpoch = placement.arc().getEpoch();
            if (changeEpoch > Math.max(knownEpoch, machine.getArc().getEpoch()) && changeEpoch + 1 < recoveryEpoch) {
                return true;
            }
        }
        return false;
    }
}
