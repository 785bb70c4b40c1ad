package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.WritePath;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a node holds in memory for writes that it has logged but not applied. */
class WriteBudgetTest extends Scenario {
    private static final int ARC_COUNT = 12;
    private static final int DOCUMENT_BYTES = 1 << 20;
    private static final String LARGE_PREFIX = "{\"text\":\"" + "x".repeat(DOCUMENT_BYTES) + "\"";
    private static final ClusterConfig CONFIG = ClusterConfig.of(3, ARC_COUNT);

    WriteBudgetTest() {
        super(CONFIG);
    }

    @OnBothWritePaths
    void followerThatCannotApplyBoundsTheEntriesOfAllItsArcs() {
        long limitBytes = CONFIG.options().memory().getUnappliedLogBytes();
        List<String> writtenRoots = LongStream.rangeClosed(1, ARC_COUNT)
                .filter(arcId -> !"n2".equals(inspector.findLeader(arcId)))
                .mapToObj(this::addRootInArc)
                .toList();
        enableUntilHealed(getDisk("n2")::setStoreHung);
        client.setPadding(() -> DOCUMENT_BYTES);

        for (int number = 0; number < 3 * limitBytes / DOCUMENT_BYTES; number++) {
            client.put(writtenRoots.get(number % writtenRoots.size()) + "/profile", createValue(number))
                    .awaitValue();
        }

        assertThat(inspector.listReplicas("n2").stream()
                        .mapToLong(WriteBudgetTest::countUnappliedBytes)
                        .sum())
                .isBetween(limitBytes, limitBytes + 2L * DOCUMENT_BYTES);
    }

    @OnBothWritePaths
    void oneLargeWriteWaitsForTheBacklogOfItsLeaderAndASecondIsRefused() {
        moveLeadership(1, "n1");
        moveLeadership(2, "n2");
        String followedRoot = addRootInArc(1);
        String ledRoot = addRootInArc(2);
        long limitBytes = CONFIG.options().memory().getUnappliedLogBytes();
        enableUntilHealed(getDisk("n2")::setStoreHung);
        client.setPadding(() -> DOCUMENT_BYTES);
        for (int number = 0; countUnappliedBytes(getReplica(1)) < limitBytes; number++) {
            client.put(followedRoot + "/profile", createValue(number)).awaitValue();
        }

        Reply<Long> first = client.put(ledRoot + "/profile", OLD_VALUE);
        cluster.runFor(50 * MILLISECOND);
        assertThat(awaitErrorCode(client.put(ledRoot + "/billing", NEW_VALUE))).isEqualTo(ErrorCode.OVERLOADED);
        healCluster();

        assertThat(awaitErrorCode(first)).isNull();
    }

    @OnBothWritePaths
    void preparedPartitionKeepsItsPatchInsteadOfTheResultAlsoAcrossARestart() {
        long partitionId = createPartitionWithLargeDocument();
        MessageHold finishes = holdMessages(Scenario::hasFinish);
        Reply<Long> batch = patchAcrossPartitions(NEW_VALUE);
        awaitLegacyAcknowledgement(batch);
        awaitHeldMessage(finishes);
        ArcStateMachine machine = getMachine(getReplica(partitionId));
        assertThat(
                        WritePath.isLegacy()
                                ? machine.getTransactions().countBytes()
                                : machine.getTransactionRows()
                                        .listIntents()
                                        .getFirst()
                                        .countBytes())
                .isBetween(1L, 1024L);

        restartNodes(OWNERS, finishes::release);

        assertThat(client.awaitJson(PROFILE)).isEqualTo(LARGE_PREFIX + ",\"patched\":true}");
        assertThat(awaitErrorCode(batch)).isNull();
    }

    @Test
    @LegacyWritePath
    void transactionWaitsForAPartitionThatIsEvaluatingAndPreparesItOnce() {
        long partitionId = createPartitionWithLargeDocument();
        long lastIndex = getReplica(partitionId).getRaft().getLog().getLastIndex();
        enableUntilHealed(getDisk("n2")::setStoreHung);

        // The large entry of the coordinator arc holds the budget of n2 until its store writes again.
        Reply<Long> write = patchAcrossPartitions(LARGE_PREFIX + "}");
        cluster.runFor(3 * SECOND + 500 * MILLISECOND);

        assertThat(getReplica(partitionId).isApplyingLargeEntry()).isTrue();
        assertThat(getReplica(partitionId).getRaft().getLog().getLastIndex()).isEqualTo(lastIndex + 1);
        healCluster();
        assertThat(awaitErrorCode(write)).isNull();
    }

    @Test
    void transactionWaitsForAPartitionWhoseStoreHangs() {
        createPartitionWithLargeDocument();
        enableUntilHealed(getDisk("n2")::setStoreHung);

        Reply<Long> write = patchAcrossPartitions(LARGE_PREFIX + "}");
        cluster.runFor(3 * SECOND + 500 * MILLISECOND);
        healCluster();

        assertThat(awaitErrorCode(write)).isNull();
        assertThat(client.awaitJson(PROFILE)).isEqualTo(LARGE_PREFIX + ",\"patched\":true}");
    }

    /** Returns the id of the partition, which n2 leads. n1 leads the coordinator arc. */
    private long createPartitionWithLargeDocument() {
        client.setTimeout(30 * SECOND);
        client.put(PROFILE, LARGE_PREFIX + "}").awaitValue();
        long partitionId = splitBefore(PROFILE);
        moveLeadership(inspector.getArc(ROOT).id(), "n1");
        moveLeadership(partitionId, "n2");
        return partitionId;
    }

    private void moveLeadership(long arcId, String nodeId) {
        operator.requestLeader(arcId, nodeId).awaitValue();
        awaitLeader(arcId, nodeId);
    }

    private Reply<Long> patchAcrossPartitions(String homeDocument) {
        return client.write(
                List.of(Mutation.put(BILLING, homeDocument), Mutation.patch(PROFILE, "{\"patched\":true}")));
    }

    private ArcReplica getReplica(long arcId) {
        return Objects.requireNonNull(inspector.findReplica("n2", arcId));
    }

    private static ArcStateMachine getMachine(ArcReplica replica) {
        return Objects.requireNonNull(replica.findMachine());
    }

    private static long countUnappliedBytes(ArcReplica replica) {
        var log = replica.getRaft().getLog();
        return log.getByteCount(getMachine(replica).getAppliedIndex(), log.getLastIndex());
    }
}
