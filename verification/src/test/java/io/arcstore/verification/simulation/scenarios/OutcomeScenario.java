package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.Command;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import java.util.List;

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

    /** Gives the arc the state that it has in a data directory of release 0.2.0. */
    final void restartWithoutOutcomeLogging(List<String> nodeIds) {
        nodeIds.forEach(this::storeStateWithoutOutcomes);
        cluster.runFor(SECOND);
        restartNodes(nodeIds);
    }

    final void storeStateWithoutOutcomes(String nodeId) {
        ArcState state = inspector.findReplica(nodeId, ARC_ID).findMachine().getState();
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
                state.usesChangeSets(),
                state.lastTimeMicros(),
                state.keyRowClock(),
                state.visibilityStepCount(),
                state.capture(),
                state.indexes(),
                state.expiry(),
                /* outcomes= */ null,
                state.keyTickIndexes(),
                state.pendingVersionGap(),
                state.overrideId(),
                state.lineage());
        StoreOperation put = new StoreOperation.PutMetadata(
                MetadataKind.ARC_STATE.createKey(ARC_ID, 0),
                Codec.of(ArcState.class).encode(withoutOutcomes));
        getDisk(nodeId)
                .getStore()
                .write(List.of(put), () -> getDisk(nodeId).getStore().flush(() -> {}));
    }
}
