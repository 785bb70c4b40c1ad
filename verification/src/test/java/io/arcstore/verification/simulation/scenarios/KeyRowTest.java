package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.node.state.KeyRowClock;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Idempotency keys as hidden rows. Each repetition goes through a new client, and stays out of the history. */
class KeyRowTest extends ChangeSetScenario {
    private static final String SECRET = "{\"value\":\"secret\"}";
    private static final long MINUTE = 60 * SECOND;

    @BeforeEach
    void storeCounter() {
        client.put(PROFILE, formatCounter(10)).awaitValue();
        checker.awaitIdle();
    }

    @Test
    void keyReturnsItsValuesAfterItsRequestIdAMoveASplitARestartAndTenMinutes() {
        WriteResult original = sendIncrement("key", -10).awaitValue();
        long startNanos = getNanos();
        IntStream.range(0, 2 * MAX_DEDUPLICATION_ENTRIES)
                .forEach(index -> client.put(BILLING, createValue(index)).awaitValue());
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        restartNodes(cluster.getNodeIds());
        cluster.runFor(startNanos + 10 * MINUTE - getNanos());

        assertThat(repeatIncrement("key", -10).awaitValue()).isEqualTo(original);
        assertThat(awaitErrorCode(repeatIncrement("key", 1))).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(client.awaitJson(PROFILE)).isEqualTo(formatCounter(0));
    }

    @Test
    void keyThatPrecedesATickLastsTenMinutesWhileOtherKeysKeepTheClockRunning() {
        sendIncrement("earlier", 1).awaitValue();
        cluster.waitUntil("the clock ticks", () -> getClock().tickCount() == 1);
        cluster.runFor(29 * SECOND);
        WriteResult original = sendIncrement("key", 1).awaitValue();

        cluster.runFor(10 * MINUTE + 30 * SECOND);

        assertThat(repeatIncrement("key", 1).awaitValue()).isEqualTo(original);
        cluster.runFor(MINUTE);
        assertThat(sendIncrement("key", 2).awaitValue().getCounterValue(0)).isEqualTo("14");
    }

    @Test
    void everyReplicaDeletesExpiredKeysAndTheClockThenStops() {
        IntStream.range(0, 20).forEach(index -> sendIncrement("key" + index, 1).awaitValue());
        cluster.runFor(10 * MINUTE);
        assertThat(OWNERS).allMatch(nodeId -> listKeyRows(nodeId).size() == 20);
        sendIncrement("later", 1).awaitValue();

        cluster.runFor(7 * MINUTE);
        assertThat(OWNERS).allMatch(nodeId -> listKeyRows(nodeId).size() == 1);

        cluster.runFor(6 * MINUTE);
        assertThat(OWNERS).allMatch(nodeId -> listKeyRows(nodeId).isEmpty());
        List<Long> tickIndexes = getReplica("n1").findMachine().getState().keyTickIndexes();
        cluster.runFor(2 * MINUTE);
        assertThat(getReplica("n1").findMachine().getState().keyTickIndexes()).isEqualTo(tickIndexes);
    }

    @Test
    void sweepKeepsAnExpiredKeyThatIsReusedDuringItsRead() {
        sendIncrement("key", 1).awaitValue();
        awaitTickCount(21);
        cluster.runFor(20 * SECOND);
        getDisk("n3").getStore().holdSnapshotReads();
        awaitTickCount(22);
        cluster.runFor(10 * SECOND);
        assertThat(listKeyRows("n1")).isEmpty();

        sendIncrement("key", 2).awaitValue();
        cluster.runFor(SECOND);
        assertThat(getDisk("n3").getStore().releaseSnapshotReads()).isEqualTo(1);
        cluster.runFor(2 * SECOND);

        assertThat(listKeyRows("n3")).hasSize(1).isEqualTo(listKeyRows("n1"));
    }

    @Test
    void scrubIgnoresAnExpiredKeyThatOnlySomeReplicasHaveDeleted() {
        sendIncrement("key", 1).awaitValue();
        cluster.runFor(5 * SECOND);
        Row row = listKeyRows("n1").getFirst();
        cluster.runFor(12 * MINUTE);
        getDisk("n2").getStore().injectDivergence(new StoreOperation.PutRow(row));

        assertThat(callNode("n1", new ScrubRequest.CompareReplicas(ARC_ID)))
                .isEqualTo(new RepairResponse.Comparison(0, 0));
    }

    @Test
    void repetitionOfAPendingWriteWaitsForItsCommit() {
        MessageHold acknowledgements = holdAcknowledgements();
        Reply<WriteResult> original = awaitProposals(1, () -> sendIncrement("key", -10));
        Reply<WriteResult> repetition = awaitProposals(1, () -> repeatIncrement("key", -10));
        cluster.runFor(100 * MILLISECOND);
        assertThat(repetition.findValue()).isNull();

        acknowledgements.release();

        assertThat(repetition.awaitValue()).isEqualTo(original.awaitValue());
    }

    @Test
    void drainAnswersARepetitionAndRefusesANewKeyWithoutUsingItUp() {
        WriteResult original = sendIncrement("key", 1).awaitValue();
        operator.awaitDrain(OWNERS);

        assertThat(repeatIncrement("key", 1).awaitValue()).isEqualTo(original);
        assertThat(awaitErrorCode(sendIncrement("other", 1))).isEqualTo(ErrorCode.DRAINING);
        operator.awaitResume();
        assertThat(sendIncrement("other", 1).awaitValue().getCounterValue(0)).isEqualTo("12");
    }

    @Test
    void failedConditionDoesNotUseUpItsKey() {
        assertThat(awaitErrorCode(sendIncrement("key", -11))).isEqualTo(ErrorCode.CONDITION_FAILED);
        sendBatch(client, createIncrement(1)).awaitValue();

        assertThat(sendIncrement("key", -11).awaitValue().getCounterValue(0)).isEqualTo("0");
    }

    @Test
    void leaderThatHasLostAKeyDoesNotApplyItsRepetition() {
        WriteResult original = sendIncrement("key", 1).awaitValue();
        cluster.runFor(2 * SECOND);
        getDisk("n1").getStore().injectRowDamage(Interval.ofDocument(inspector.getPosition(PROFILE)));

        assertThat(repeatIncrement("key", 1).awaitValue()).isEqualTo(original);
        cluster.waitUntil("n1 is repaired", () -> !getDisk("n1").getStore().isDamaged());
    }

    /** The key budget of this cluster holds 20 keys. */
    @Test
    void keysTakeNoHeapAndAreNeverRefused() {
        IntStream.range(0, 500).forEach(index -> sendIncrement("key" + index, 1).awaitValue());

        assertThat(getReplica("n1").findMachine().getResults().getKeyCount()).isZero();
    }

    @Test
    void documentThatAGetHasReturnedLeavesTheResultsAndTheKeysOfAnIdleArc() {
        client.put(BILLING, SECRET).awaitValue();
        client.executeBatch(List.of(createIncrement(1), Mutation.get(BILLING)), "key")
                .awaitValue();
        client.delete(BILLING).awaitValue();
        assertThat(listStoredValues())
                .filteredOn(value -> value.contains(SECRET))
                .hasSize(2 * OWNERS.size());

        cluster.runFor(20 * MINUTE);

        assertThat(listStoredValues()).isNotEmpty().noneMatch(value -> value.contains(SECRET));
    }

    @Test
    void keyThatAllOwnersHaveLostRefusesItsRepetitionUntilTheLossIsAccepted() {
        sendIncrement("key", 1).awaitValue();
        cluster.runFor(2 * SECOND);
        OWNERS.forEach(nodeId ->
                getDisk(nodeId).getStore().injectRowDamage(Interval.ofDocument(inspector.getPosition(PROFILE))));
        OWNERS.forEach(nodeId -> callNode(nodeId, new ScrubRequest.VerifyFiles()));
        cluster.runFor(5 * SECOND);
        assertThat(awaitErrorCode(repeatIncrement("key", 1))).isEqualTo(ErrorCode.DATA_DAMAGED);
        String counter = client.awaitJson(PROFILE);

        callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        cluster.waitUntil(
                "no owner is damaged",
                () -> OWNERS.stream()
                        .noneMatch(nodeId -> getDisk(nodeId).getStore().isDamaged()));

        assertThat(client.awaitJson(PROFILE)).isEqualTo(counter);
        assertThat(listKeyRows("n1")).isEmpty();
        sendIncrement("other key", 1).awaitValue();
    }

    /** Returns the metadata and the key rows of all owners, after a flush and a restart. */
    private List<String> listStoredValues() {
        cluster.runFor(2 * SECOND);
        OWNERS.forEach(nodeId -> getDisk(nodeId).getStore().flush(() -> {}));
        cluster.runFor(SECOND);
        restartNodes(OWNERS);
        cluster.awaitHealthy();
        List<byte[]> values = new ArrayList<>();
        for (String nodeId : OWNERS) {
            getDisk(nodeId).getStore().loadMetadata((_, value) -> values.add(value));
            listKeyRows(nodeId).forEach(row -> values.add(row.value()));
        }
        return values.stream()
                .map(value -> new String(value, StandardCharsets.ISO_8859_1))
                .toList();
    }

    private void awaitTickCount(int tickCount) {
        while (getClock().tickCount() < tickCount) {
            long previousCount = getClock().tickCount();
            cluster.waitUntil("the clock ticks", () -> getClock().tickCount() > previousCount);
        }
    }

    private KeyRowClock getClock() {
        return getReplica("n1").findMachine().getKeyRowClock();
    }

    private Reply<WriteResult> sendIncrement(String key, int amount) {
        return client.executeBatch(List.of(createIncrement(amount)), key);
    }

    private Reply<WriteResult> repeatIncrement(String key, int amount) {
        SimulatedClient other = cluster.createClient();
        return other.repeatBatch(other.createOperations(List.of(createIncrement(amount)), key));
    }

    private List<Row> listKeyRows(String nodeId) {
        return getDisk(nodeId)
                .getStore()
                .getDocuments()
                .getRowSource()
                .listRows(key -> key.family() == KeyFamily.IDEMPOTENCY_KEY);
    }
}
