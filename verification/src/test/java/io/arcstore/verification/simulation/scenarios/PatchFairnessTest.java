package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.node.port.NodeOptions;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Small patches of a large document saturate the document store of n3. Durations are simulated time. */
class PatchFairnessTest extends Scenario {
    private static final long PATCHED_ARC_ID = 1;
    private static final long OTHER_ARC_ID = 2;

    /** Three such documents exceed a backlog's share of the 4 MiB of unwritten bytes, and four exceed the limit. */
    private static final int DOCUMENT_BYTES = 1_200_000;

    PatchFairnessTest() {
        super(ClusterConfig.of(3, 2).withOptions(NodeOptions.createDefault(128 << 20)));
    }

    @Test
    void patchesOfALargeDocumentLeaveStoreCapacityToOtherArcs() {
        String patchedCoordinate = addRootInArc(PATCHED_ARC_ID) + "/profile";
        client.put(patchedCoordinate, "{\"text\":\"" + "x".repeat(DOCUMENT_BYTES) + "\"}")
                .awaitValue();
        cluster.runFor(2 * SECOND);
        enableUntilHealed(isSlow -> getDisk("n3").setStoreBytesPerSecond(isSlow ? DOCUMENT_BYTES / 4 : 0));
        for (int index = 0; index < 6; index++) {
            client.write(List.of(Mutation.patch(patchedCoordinate, "{\"count\":" + index + "}")))
                    .awaitValue();
        }
        cluster.runFor(SECOND / 2);

        client.put(addRootInArc(OTHER_ARC_ID) + "/profile", NEW_VALUE).awaitValue();
        cluster.runFor(SECOND);

        assertThat(getAppliedIndex("n3", PATCHED_ARC_ID)).isLessThan(getAppliedIndex("n1", PATCHED_ARC_ID));
        assertThat(getAppliedIndex("n3", OTHER_ARC_ID)).isEqualTo(getAppliedIndex("n1", OTHER_ARC_ID));
    }

    private long getAppliedIndex(String nodeId, long arcId) {
        return inspector.findReplica(nodeId, arcId).findMachine().getAppliedIndex();
    }
}
