package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterState;
import io.arcstore.model.ClusterVersion;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.Command;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** The base of the scenarios of logged outcomes. */
abstract class OutcomeScenario extends Scenario {
    OutcomeScenario() {}

    OutcomeScenario(ClusterConfig config) {
        super(config);
    }

    static boolean hasOutcomes(Envelope envelope) {
        return hasEntry(
                envelope,
                entry -> entry.command().length > 0
                        && Command.CODEC.decode(entry.command()) instanceof Command.RecordOutcomes);
    }

    final Reply<Long> write(Mutation... mutations) {
        return client.write(List.of(mutations));
    }

    final void flushStores() {
        cluster.runFor(2 * SECOND);
        checker.awaitIdle();
        OWNERS.forEach(nodeId -> getDisk(nodeId).getStore().flush(() -> {}));
        cluster.runFor(SECOND);
    }

    /** Gives the arc the state that it has in an upgrade that is not finalized. */
    final void disableOutcomeLogging() {
        flushStores();
        ArcState state = inspector.findReplica("n1", ARC_ID).findMachine().getState();
        ArcState withoutOutcomes = new ArcState(
                state.arc(),
                state.membership(),
                state.appliedIndex(),
                state.appliedTerm(),
                state.lastVersion(),
                state.evictedIndex(),
                state.evictedKeyIndex(),
                state.lastSplitChildren(),
                state.transactions(),
                /* outcomes= */ null,
                state.keyTickIndexes(),
                state.pendingVersionGap(),
                state.overrideId());
        putMetadataOnOwners(
                MetadataKind.ARC_STATE.createKey(ARC_ID, 0),
                Codec.of(ArcState.class).encode(withoutOutcomes));
        restartOwnersBeforeFinalization();
    }

    /** Restarts the owners with a topology from before the last step of a finalization. */
    final void restartOwnersBeforeFinalization() {
        storeVersionOnOwners(new ClusterVersion(ClusterVersion.INITIAL.enabled(), Release.CURRENT.formatVersion()));
        flushStores();
        restartNodes(OWNERS);
        cluster.awaitHealthy();
    }

    /** Each owner has {@code version} after its next flush and restart. */
    final void storeVersionOnOwners(ClusterVersion version) {
        Topology topology = cluster.getTopology();
        ClusterState finalized = topology.getCluster();
        ClusterState unfinalized = new ClusterState(
                finalized.updatedEpoch(),
                finalized.settings(),
                finalized.members(),
                finalized.removedNodeIds(),
                finalized.drainedNodeIds(),
                finalized.isRebalancing(),
                finalized.tokens(),
                version,
                finalized.recoveries(),
                finalized.removedAddresses(),
                List.of());
        putMetadataOnOwners(
                MetadataKind.TOPOLOGY.createKey(0, 0),
                Codec.of(TopologyDelta.class)
                        .encode(new TopologyDelta(
                                topology.getClusterId(), 0, topology.getEpoch(), unfinalized, List.of())));
    }

    /** Any change of the cluster state brings the owners the version that the controller has. */
    final void finalizeUpgradeOnOwners() {
        operator.awaitDrain(List.of("n4"));
        operator.awaitResume();
        cluster.runFor(SECOND);
    }

    final void putMetadataOnOwners(byte[] key, byte[] value) {
        OWNERS.forEach(nodeId ->
                getDisk(nodeId).getStore().write(List.of(new StoreOperation.PutMetadata(key, value)), () -> {}));
    }

    /** Writes the result of {@code editor} for the key and the descriptor of each retained range with which the process has started. */
    final void editRetainedRanges(String nodeId, BiFunction<byte[], Arc, StoreOperation> editor) {
        List<StoreOperation> operations = new ArrayList<>();
        byte kind = MetadataKind.PARTIAL_SNAPSHOT.createKey(0, 0)[0];
        getDisk(nodeId).getStore().loadMetadata((key, value) -> {
            Arc range = key[0] == kind ? Codec.of(Arc.class).decode(value) : null;
            if (range != null && range.id() < 0) {
                operations.add(editor.apply(key, range));
            }
        });
        getDisk(nodeId).getStore().write(operations, () -> {});
    }

    /** Release 0.3.0 stores neither the last version nor the applied index of a retained range. */
    final void convertRetainedRangesToRelease030(String nodeId) {
        editRetainedRanges(nodeId, (key, range) -> {
            Arc converted = new Arc(range.id(), 0, 0, range.extent(), List.of(), range.fence(), range.moveEpoch(), 0);
            return new StoreOperation.PutMetadata(key, Codec.of(Arc.class).encode(converted));
        });
    }
}
