package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.raft.LogPosition;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.OnBothWritePaths;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A damaged replica restarts from a store that precedes its splits, while its log has acknowledged entries of the child arcs. */
class ReplayedSplitTest extends Scenario {
    private static final int SPLIT_COUNT = 8;
    private static final int BILL_COUNT = 3;

    @BeforeEach
    void splitWithoutFlushing() {
        client.put(ROOT, OLD_VALUE).awaitValue();
        for (int index = 0; index < BILL_COUNT; index++) {
            client.put(getBill(index), OLD_VALUE).awaitValue();
        }
        cluster.runFor(2 * SECOND);
        getDisk("n3").getStore().flush(() -> {});
        checker.awaitIdle();
        for (int index = SPLIT_COUNT - 1; index >= 0; index--) {
            // The leader resolves only smaller batches, so the replay reads from the disk before each split.
            client.write(IntStream.range(0, BILL_COUNT)
                            .mapToObj(billIndex -> Mutation.patch(getBill(billIndex), "{\"patched\":true}"))
                            .toList())
                    .awaitValue();
            splitBefore(ORDERS + "/" + index);
        }
        client.put(ORDERS + "/0", NEW_VALUE).awaitValue();
        cluster.runFor(100 * MILLISECOND);
        holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.SnapshotChunk chunk && chunk.arcId() != ARC_ID);
    }

    @OnBothWritePaths
    void parentThatCanApplyItsSplitsKeepsTheChildArcs() {
        restartWithDamage(ROOT);
        enableUntilHealed(isSlow -> getDisk("n3").setAddedLatency(isSlow ? 200 * MILLISECOND : 0));

        awaitRebuild();

        assertThat(inspector.listReplicas("n3"))
                .hasSize(SPLIT_COUNT + 1)
                .allMatch(replica -> replica.findMachine() != null);
    }

    @Test
    @LegacyWritePath
    void suspendedParentCatchesUpAndKeepsTheWritesOfTheChildArcs() {
        restartWithDamage(getBill(1));
        awaitRebuild();

        assertThat(inspector.listReplicas("n3"))
                .hasSize(SPLIT_COUNT + 1)
                .allMatch(replica -> replica.findMachine() != null);
        assertThat(getDisk("n3")
                        .getStore()
                        .getDocuments()
                        .findDocument(0, inspector.getPosition(ORDERS + "/0"))
                        .json())
                .asString(UTF_8)
                .isEqualTo(NEW_VALUE);
    }

    @Test
    @LegacyWritePath
    void parentThatMustSkipItsSplitsSavesTheWritesOfTheChildArcs() {
        preventCatchUp();
        restartWithDamage(getBill(1));
        awaitRebuild();

        operator.callNode("n3", new Request.DeclareNodesLost(List.of(), true));
        cluster.runFor(SECOND);

        assertThat(listSavedValues("n3")).containsExactly(NEW_VALUE);
    }

    @Test
    @LegacyWritePath
    void parentThatMustSkipItsSplitsKeepsTheLogsOfTheChildArcs() {
        LogPosition acknowledgedEnd = getChildLogEnd();
        preventCatchUp();
        restartWithDamage(getBill(1));
        awaitRebuild();
        assertThat(getChildLogEnd()).isEqualTo(acknowledgedEnd);

        cluster.waitUntil("n3 has begun a checkpoint", () -> getCounter("n3", "checkpoints") > 0);
        cluster.runFor(5 * SECOND);
        restartNodes(List.of("n3"));
        cluster.runFor(SECOND);

        assertThat(getChildLogEnd()).isEqualTo(acknowledgedEnd);
    }

    @Test
    @LegacyWritePath
    void suspendedParentThatMovesAwayKeepsTheLogsOfTheChildArcs() {
        LogPosition acknowledgedEnd = getChildLogEnd();
        holdMessagesTo("n3", PeerMessage.SnapshotChunk.class);
        preventCatchUp();
        restartWithDamage(getBill(1));

        moveArc(ARC_ID, List.of("n1", "n2", "n4"));
        cluster.waitUntil("n3 has deleted the parent", () -> inspector.findReplica("n3", ARC_ID) == null);
        cluster.runFor(SECOND);

        assertThat(getChildLogEnd()).isEqualTo(acknowledgedEnd);
    }

    private LogPosition getChildLogEnd() {
        long childId = inspector.getArc(ORDERS + "/0").id();
        return cluster.getNode("n3").getProcess().getEndpoint().getReplicas().listDurableReplicas().stream()
                .filter(replica -> replica.getId().arcId() == childId)
                .findFirst()
                .orElseThrow()
                .getLog()
                .getEnd();
    }

    /** n3 cannot catch up to an entry that it lacks. */
    private void preventCatchUp() {
        holdMessages(envelope -> envelope.receiverId().equals("n3") && hasEntry(envelope, _ -> true));
        client.put(ROOT, OLD_VALUE).awaitValue();
    }

    private void restartWithDamage(String coordinate) {
        getDisk("n3").dropAllUnsyncedWritesOnCrash();
        restartNodes(List.of("n3"));
        getDisk("n3").getStore().injectDamage(0, Interval.ofDocument(inspector.getPosition(coordinate)));
        getDisk("n3").getStore().verifyFiles(Long.MAX_VALUE, _ -> {});
    }

    private void awaitRebuild() {
        cluster.waitUntil("n3 has rebuilt the parent", () -> getCounter("n3", "snapshots_installed") > 0);
        cluster.runFor(SECOND);
    }

    private static String getBill(int index) {
        return BILLING + "/" + index;
    }
}
