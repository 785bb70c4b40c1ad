package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Release;
import io.arcstore.node.state.Transactions;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The coordinator arc with the billing is on n1 to n3, the partition of the profile on n4 to n6, and that of the orders on n7 to n9. */
class RefusingParticipantTest extends Scenario {
    RefusingParticipantTest() {
        super(ClusterConfig.of(9, 1));
    }

    @BeforeEach
    void createPartitions() {
        client.write(createPuts(OLD_VALUE, BILLING, ORDERS, PROFILE)).awaitValue();
        long ordersArcId = splitBefore(ORDERS);
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        moveArc(ordersArcId, List.of("n7", "n8", "n9"));
        cluster.awaitHealthy();
        assertThat(inspector.getArc(BILLING).owners()).hasSameElementsAs(OWNERS);
        assertThat(inspector.getArc(PROFILE).owners()).hasSameElementsAs(OTHER_NODES);
    }

    @OnBothWritePaths
    void fullOwnerOfAParticipantRefusesABatchUntilItHasSpace() {
        fillDisk("n5");
        List<Mutation> batch = createPuts(NEW_VALUE, BILLING, PROFILE);

        assertThat(awaitErrorCode(client.write(batch))).isEqualTo(ErrorCode.DISK_FULL);
        assertThat(client.awaitJson(BILLING)).isEqualTo(OLD_VALUE);

        healCluster();
        cluster.runFor(SECOND);
        assertThat(awaitErrorCode(client.write(batch))).isNull();
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    @OnBothWritePaths
    void fullOwnerRefusesOnlyTheBatchesOfAGroupThatAddDataToItsPartition() {
        fillDisk("n5");

        assertThat(writeAsGroup(List.of(
                        createPuts(createValue(1), BILLING, ORDERS),
                        List.of(Mutation.delete(BILLING), Mutation.delete(PROFILE)),
                        createPuts(createValue(2), ORDERS, PROFILE),
                        createPuts(createValue(3), BILLING, ORDERS))))
                .containsExactly(null, null, ErrorCode.DISK_FULL, null);
        assertThat(client.awaitJson(PROFILE)).isNull();
    }

    @OnBothWritePaths
    void fullOwnerAdmitsTheFirstBatchOfAGroupIfItAddsDataOnlyElsewhere() {
        fillDisk("n5");

        assertThat(writeAsGroup(List.of(
                        List.of(Mutation.put(BILLING, createValue(1)), Mutation.delete(PROFILE)),
                        createPuts(createValue(2), ORDERS, PROFILE))))
                .containsExactly(null, ErrorCode.DISK_FULL);
        assertThat(client.awaitJson(PROFILE)).isNull();
    }

    @Test
    @LegacyWritePath
    void batchThatIsProposedAgainAfterAllDisksHaveFilledHasAKnownOutcome() {
        fillDisk("n5");
        client.setTimeout(3 * SECOND);
        List<Reply<Long>> replies = startGroup(
                List.of(createPuts(createValue(1), ORDERS, PROFILE), createPuts(createValue(2), BILLING, ORDERS)));
        MessageHold prepares =
                holdMessages(envelope -> OTHER_NODES.contains(envelope.receiverId()) && hasPrepare(envelope));
        awaitHeldMessage(prepares);
        cluster.runFor(100 * MILLISECOND);
        cluster.getNodeIds().forEach(nodeId -> enableUntilHealed(cluster.getNode(nodeId)::setDiskFull));
        cluster.runFor(500 * MILLISECOND);

        prepares.release();

        assertThat(awaitErrorCode(replies.getLast()))
                .as("batch after the refused one")
                .isEqualTo(ErrorCode.DISK_FULL);
    }

    @OnBothWritePaths
    void fencedParticipantRefusesOnlyTheBatchesOfAGroupThatIncludeIt() {
        operator.awaitDrain(List.of("n5"));
        addRepair(operator::awaitResume);

        assertThat(writeAsGroup(List.of(
                        createPuts(createValue(1), BILLING, ORDERS),
                        createPuts(createValue(2), ORDERS, PROFILE),
                        createPuts(createValue(3), BILLING, ORDERS))))
                .containsExactly(null, ErrorCode.DRAINING, null);
        assertThat(client.awaitJson(PROFILE)).isEqualTo(OLD_VALUE);
    }

    @Test
    @LegacyWritePath
    void fencedParticipantRefusesAllItsBatchesOfAGroupInOneTransaction() {
        operator.awaitDrain(List.of("n5"));
        addRepair(operator::awaitResume);

        assertRefusalsShareATransaction(ErrorCode.DRAINING);
    }

    @Test
    @LegacyWritePath
    void fullParticipantRefusesAllItsBatchesOfAGroupInOneTransaction() {
        fillDisk("n5");

        assertRefusalsShareATransaction(ErrorCode.DISK_FULL);
    }

    @Test
    @LegacyWritePath
    void largeBatchesWithoutConditionsShareATransaction() {
        List<Mutation> batch = IntStream.range(0, 800)
                .mapToObj(index -> Mutation.delete(index == 0 ? BILLING : ORDERS))
                .toList();
        long initialCount = countTransactions();

        assertThat(writeAsGroup(List.of(batch, batch, batch))).containsOnlyNulls();
        assertThat(countTransactions() - initialCount)
                .as("transactions: one that delays the group, and the group")
                .isEqualTo(2);
    }

    @Test
    @LegacyWritePath
    void partlyCommittedGroupFinishesOnAFencedParticipantAfterARestart() {
        operator.awaitDrain(List.of("n5"));
        addRepair(operator::awaitResume);
        MessageHold finishes =
                holdMessages(envelope -> OTHER_NODES.contains(envelope.receiverId()) && hasFinish(envelope));
        List<Reply<Long>> replies = startGroup(
                List.of(createPuts(createValue(1), BILLING, ORDERS), createPuts(createValue(2), ORDERS, PROFILE)));
        replies.getFirst().awaitValue();
        awaitHeldMessage(finishes);

        restartNodes(cluster.getNodeIds(), finishes::release);

        assertThat(awaitErrorCode(replies.getLast())).isNotNull();
        assertThat(client.awaitJson(ORDERS)).isEqualTo(createValue(1));
        assertThat(client.awaitJson(PROFILE)).isEqualTo(OLD_VALUE);
    }

    @OnBothWritePaths
    void batchOnUnfencedPartitionsSucceedsWhileTheCoordinatorArcIsFenced() {
        String reviews = ROOT + "/reviews";
        splitBefore(reviews);
        operator.awaitDrain(List.of("n1"));
        addRepair(operator::awaitResume);
        client.put(PROFILE, createValue(1)).awaitValue();
        client.put(reviews, createValue(1)).awaitValue();

        assertThat(awaitErrorCode(client.write(createPuts(NEW_VALUE, PROFILE, reviews))))
                .as("batch on unfenced partitions")
                .isNull();
        assertThat(client.awaitJson(reviews)).isEqualTo(NEW_VALUE);
        assertThat(awaitErrorCode(client.write(createPuts(NEW_VALUE, PROFILE, BILLING))))
                .isEqualTo(ErrorCode.DRAINING);
    }

    @OnBothWritePaths
    void abortedBatchOnAnUnavailablePartitionBlocksNoOtherBatch() {
        abortBatchOnUnavailablePartition(0);

        assertThat(awaitErrorCode(client.write(createPuts(createValue(1), BILLING, ORDERS))))
                .as("batch on available partitions")
                .isNull();
    }

    @OnBothWritePaths
    void abortedBatchOnAnUnavailablePartitionBlocksNoLargePutToAnotherRoot() {
        String otherRoot = Stream.iterate(2, id -> id + 1)
                .map(id -> "users/" + id)
                .filter(root ->
                        inspector.getArc(root).id() == inspector.getArc(ROOT).id())
                .findFirst()
                .orElseThrow();
        roots.add(otherRoot);
        abortBatchOnUnavailablePartition(3 << 20);
        client.put(otherRoot, OLD_VALUE).awaitValue();
        client.setPadding(() -> 100_000);

        assertThat(awaitErrorCode(client.put(otherRoot, NEW_VALUE)))
                .as("put to another root")
                .isNull();
    }

    @OnBothWritePaths
    void unavailableParticipantAbortsOnlyTheBatchesOfAGroupThatIncludeIt() {
        isolateNodes("n4");
        isolateNodes("n5");
        client.setTimeout(10 * SECOND);

        assertThat(writeAsGroup(List.of(
                        createPuts(createValue(1), BILLING, ORDERS),
                        createPuts(createValue(2), ORDERS, PROFILE),
                        createPuts(createValue(3), BILLING, ORDERS))))
                .map(Objects::isNull)
                .containsExactly(true, false, true);
    }

    @OnBothWritePaths
    void repeatedBatchesOnAnUnavailablePartitionDelayNoOtherBatch() {
        abortBatchOnUnavailablePartition(0);
        cluster.runFor(3 * SECOND);
        List<Reply<Long>> waitingBatches = IntStream.range(0, 4)
                .mapToObj(index -> client.write(createPuts(createValue(index), ORDERS, PROFILE)))
                .toList();
        cluster.runFor(100 * MILLISECOND);
        client.setTimeout(SECOND);

        assertThat(awaitErrorCode(client.write(createPuts(createValue(4), BILLING, ORDERS))))
                .isNull();

        healCluster();
        assertThat(waitingBatches).map(Scenario::awaitErrorCode).containsOnlyNulls();
    }

    @Test
    @LegacyWritePath
    void preparedParticipantThatMissedTheAbortIsUnlockedAfterARestartOfTheCoordinator() {
        MessageHold finishes = holdMessages(envelope -> !OTHER_NODES.contains(envelope.receiverId())
                && envelope.message() instanceof PeerMessage.Call call
                && call.request() instanceof PartitionRequest.FinishParticipant finish
                && finish.decision().committedCount() == 0);
        abortBatchOnUnavailablePartition(0);
        awaitHeldMessage(finishes);
        isolateNodes("n7", "n8", "n9");
        cluster.runFor(3 * SECOND);
        assertThat(inspector
                        .findReplica("n1", ARC_ID)
                        .findMachine()
                        .getTransactions()
                        .isOpen())
                .isFalse();

        // The restart also drops the held messages.
        restartNodes(cluster.getNodeIds(), finishes::release);
        healCluster();

        assertThat(client.awaitJson(ORDERS)).isEqualTo(OLD_VALUE);
    }

    @OnBothWritePaths
    void committedBatchOnAnUnavailablePartitionBlocksNoOtherBatchAndSurvivesARestart() {
        MessageHold finishes =
                holdMessages(envelope -> OTHER_NODES.contains(envelope.receiverId()) && hasFinish(envelope));
        client.setTimeout(10 * SECOND);
        Reply<Long> committedBatch = client.write(createPuts(NEW_VALUE, BILLING, PROFILE));
        awaitLegacyAcknowledgement(committedBatch);
        awaitHeldMessage(finishes);
        isolateNodes("n4");
        isolateNodes("n5");

        assertThat(awaitErrorCode(client.write(createPuts(createValue(1), BILLING, ORDERS))))
                .as("batch on available partitions")
                .isNull();

        // Only the replicated state of the coordinator arc still has the decision.
        restartNodes(cluster.getNodeIds(), finishes::release);
        healCluster();
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
        assertThat(awaitErrorCode(committedBatch)).as("committed batch").isNull();
        cluster.awaitHealthy();
        assertThat(listUnfinishedCommits()).isEmpty();
        cluster.waitUntil(
                "the decider has no commit row",
                () -> inspector
                        .findReplica("n1", ARC_ID)
                        .findMachine()
                        .getTransactionRows()
                        .isEmpty());
    }

    @Test
    @LegacyWritePath
    void unfinishedCommitIsForgottenAfterItsParticipantHasSplit() {
        commitWithLateFinish();
        splitBefore(PROFILE + "/1");
        cluster.awaitHealthy();
        assertThat(listUnfinishedCommits()).hasSize(1);

        client.write(createPuts(NEW_VALUE, BILLING, PROFILE + "/1")).awaitValue();
        cluster.runFor(SECOND);

        assertThat(listUnfinishedCommits()).isEmpty();
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    @Test
    @LegacyWritePath
    void coordinatorArcWithAnUnfinishedCommitSwitchesToChangeSets() {
        commitWithLateFinish();

        assertBatchCommitsAfterFinalization();
    }

    @Test
    @LegacyWritePath
    void childArcThatInheritsAnUnfinishedCommitSwitchesToChangeSets() {
        commitWithLateFinish();
        splitBefore(BILLING);

        assertBatchCommitsAfterFinalization();
    }

    private void commitWithLateFinish() {
        MessageHold finishes =
                holdMessages(envelope -> OTHER_NODES.contains(envelope.receiverId()) && hasFinish(envelope));
        client.write(createPuts(NEW_VALUE, BILLING, PROFILE)).awaitValue();
        cluster.waitUntil(
                "the transaction has closed without its finish",
                () -> !listUnfinishedCommits().isEmpty());
        finishes.release();
    }

    private void assertBatchCommitsAfterFinalization() {
        cluster.awaitHealthy();
        assertThat(listUnfinishedCommits()).hasSize(1);

        operator.requestFinalization(Release.CURRENT).awaitValue();
        cluster.runFor(5 * SECOND);

        assertThat(awaitErrorCode(client.write(createPuts(OLD_VALUE, ROOT, BILLING, ORDERS))))
                .isNull();
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    private List<Transactions.UnfinishedCommit> listUnfinishedCommits() {
        return inspector
                .findReplica(inspector.findLeader(ARC_ID), ARC_ID)
                .findMachine()
                .getTransactions()
                .unfinishedCommits();
    }

    private void assertRefusalsShareATransaction(ErrorCode expectedCode) {
        long initialCount = countTransactions();

        List<ErrorCode> codes = writeAsGroup(IntStream.range(0, 6)
                .mapToObj(index -> createPuts(createValue(index), ORDERS, index % 2 == 0 ? PROFILE : BILLING))
                .toList());

        assertThat(codes).containsExactly(expectedCode, null, expectedCode, null, expectedCode, null);
        assertThat(countTransactions() - initialCount)
                .as("transactions: one that delays the group, one for the refusals and one for the commits")
                .isEqualTo(3);
    }

    private void abortBatchOnUnavailablePartition(int paddingBytes) {
        isolateNodes("n4");
        isolateNodes("n5");
        client.setTimeout(10 * SECOND);
        client.setPadding(() -> paddingBytes);
        assertThat(awaitErrorCode(client.write(createPuts(NEW_VALUE, BILLING, ORDERS, PROFILE))))
                .isEqualTo(ErrorCode.UNAVAILABLE);
        client.setPadding(() -> 0);
    }

    private long countTransactions() {
        return getCounter(inspector.findLeader(ARC_ID), "cross_arc_transactions");
    }

    private void fillDisk(String nodeId) {
        enableUntilHealed(cluster.getNode(nodeId)::setDiskFull);
        cluster.runFor(SECOND);
        assertThat(awaitErrorCode(client.put(PROFILE, NEW_VALUE))).isEqualTo(ErrorCode.DISK_FULL);
    }

    private List<ErrorCode> writeAsGroup(List<List<Mutation>> batches) {
        return startGroup(batches).stream().map(Scenario::awaitErrorCode).toList();
    }

    /** Queues {@code batches} in order behind an open transaction. */
    private List<Reply<Long>> startGroup(List<List<Mutation>> batches) {
        MessageHold finishes = holdMessages(Scenario::hasFinish);
        Reply<Long> openBatch = client.write(createPuts(NEW_VALUE, BILLING, ORDERS));
        awaitLegacyAcknowledgement(openBatch);
        awaitHeldMessage(finishes);
        List<Reply<Long>> replies = new ArrayList<>();
        for (List<Mutation> batch : batches) {
            replies.add(client.write(batch));
            cluster.runFor(10 * MILLISECOND);
        }
        finishes.release();
        openBatch.awaitValue();
        return replies;
    }

    private static List<Mutation> createPuts(String value, String... coordinates) {
        return Stream.of(coordinates)
                .map(coordinate -> Mutation.put(coordinate, value))
                .toList();
    }
}
