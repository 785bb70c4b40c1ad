package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.model.Release;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.row.Row;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A snapshot that reuses the copy of its receiver equals a full one, whatever that copy holds and whenever a node crashes. */
class SnapshotDeltaTest extends ReturnScenario {
    private static final int INSTALLATION_STEP_COUNT = 12;

    enum Disk {
        CURRENT,
        OLD,
        EMPTY
    }

    SnapshotDeltaTest() {
        super(24, 4 << 10, Release.CURRENT);
    }

    /** Only a defect can leave such a copy. It stands for any change that a version does not show. */
    @Test
    void documentAndRowThatDifferOnlyInTheirContentAreReplaced() {
        StoredDocument original = listDocuments(RETURNING_NODE).get(5);
        Row row = getStore(RETURNING_NODE)
                .getDocuments()
                .getRowSource()
                .listRows(_ -> true)
                .get(5);
        writeToReturningStore(
                new StoreOperation.PutDocument(
                        ARC_ID,
                        0,
                        new StoredDocument(original.position(), original.version(), OLD_VALUE.getBytes(UTF_8))),
                new StoreOperation.PutRow(new Row(row.key(), new byte[row.value().length])));
        cluster.getNode(RETURNING_NODE).kill();
        exceedRetainedLog();

        awaitReturn();

        assertThat(getCounter(RETURNING_NODE, "migrated_bytes_reused")).isPositive();
    }

    @Test
    void documentThatWasPutAgainWithEqualContentGetsItsNewVersion() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        cluster.runFor(2 * SECOND);
        getStore(RETURNING_NODE).flush(() -> {});
        cluster.runFor(SECOND);
        cluster.getNode(RETURNING_NODE).kill();
        client.put(PROFILE, OLD_VALUE).awaitValue();
        exceedRetainedLog();

        awaitReturn();
    }

    @Test
    void changedAndDeletedDocumentsAreReplaced() {
        missChanges(Disk.CURRENT);

        awaitReturn();

        assertThat(describeContent(RETURNING_NODE)).isEqualTo(describeContent("n1"));
    }

    @Test
    void arcThatWasEmptiedKeepsNoDocument() {
        cluster.getNode(RETURNING_NODE).kill();
        exceedRetainedLog();
        roots.forEach(
                root -> client.write(List.of(Mutation.deleteRecursive(root))).awaitValue());

        awaitReturn();

        assertThat(listDocuments(RETURNING_NODE)).isEmpty();
    }

    @Test
    void stripesOfAMissedSplitArriveBesideTheReusedDocuments() {
        missChanges(Disk.CURRENT);
        operator.requestStripeSplit(ORDERS, 2).awaitValue();
        cluster.waitUntil(
                "the orders are striped",
                () -> inspector.getArc(ORDERS + "/100").extent().stripe() != null);
        IntStream.range(100, 110)
                .forEach(orderId ->
                        client.put(ORDERS + "/" + orderId, drawValue()).awaitValue());

        awaitReturn();

        assertThat(getCounter(RETURNING_NODE, "migrated_bytes_reused")).isGreaterThan(sumDocumentBytes("n1") / 3);
    }

    /** The receiver crashes at the first message of one transfer, at the second of the next, and so on until the last chunk. */
    @ParameterizedTest
    @EnumSource
    void crashOfTheReceiverAfterAnyMessageLeavesItsCopyUnchanged(Disk disk) {
        missChanges(disk);
        cluster.getNode(RETURNING_NODE).start();
        List<Object> oldContent = describeContent(RETURNING_NODE);
        int crashCount = 0;
        boolean isAtLastChunk = false;
        while (!isAtLastChunk) {
            MessageHold hold = holdTransferAtMessage(++crashCount);
            awaitHeldMessage(hold);
            isAtLastChunk = hold.getHeldMessages().stream().anyMatch(SnapshotDeltaTest::isLastChunk);
            restartNodes(List.of(RETURNING_NODE));
            hold.stopCapturing();
            assertThat(describeContent(RETURNING_NODE)).isEqualTo(oldContent);
        }

        assertThat(crashCount).isGreaterThanOrEqualTo(10);
        awaitReturn();
    }

    @ParameterizedTest
    @MethodSource("listMessageCounts")
    void crashOfTheSourceAfterAnyMessageOnlyDelaysTheReturn(int messageCount) {
        missChanges(Disk.CURRENT);
        MessageHold hold = holdTransferAtMessage(messageCount);
        cluster.getNode(RETURNING_NODE).start();
        awaitHeldMessage(hold);

        restartNodes(List.of("n1"));
        hold.release();

        awaitReturn();
    }

    static IntStream listMessageCounts() {
        return IntStream.rangeClosed(1, 16);
    }

    /** Each of the two flushes of an installation takes a little over 100 ms. */
    @ParameterizedTest
    @MethodSource("listInstallationCrashes")
    void crashDuringTheInstallationLeavesTheOldCopyOrTheNewOne(Disk disk, int step) {
        missChanges(disk);
        MessageHold lastChunk = holdMessages(SnapshotDeltaTest::isLastChunk);
        cluster.getNode(RETURNING_NODE).start();
        List<Object> oldContent = describeContent(RETURNING_NODE);
        getDisk(RETURNING_NODE).setAddedFlushLatency(100 * MILLISECOND);
        awaitHeldMessage(lastChunk);
        lastChunk.release();
        cluster.runFor(25 * MILLISECOND * step);
        if (step % 2 == 0) {
            getDisk(RETURNING_NODE).dropAllUnsyncedWritesOnCrash();
        }
        holdMessagesTo(RETURNING_NODE, PeerMessage.SnapshotChunk.class);

        restartNodes(List.of(RETURNING_NODE));
        cluster.runFor(SECOND);

        List<Object> content = describeContent(RETURNING_NODE);
        assertThat(content).isIn(oldContent, describeContent("n1"));
        assertThat(step < INSTALLATION_STEP_COUNT || !content.equals(oldContent))
                .as("whether the last step follows the installation")
                .isTrue();
    }

    static Stream<Arguments> listInstallationCrashes() {
        return Stream.of(Disk.values())
                .flatMap(disk ->
                        IntStream.rangeClosed(0, INSTALLATION_STEP_COUNT).mapToObj(step -> Arguments.of(disk, step)));
    }

    @Test
    void damagedReplicaReceivesAFullSnapshot() {
        damageOrder(RETURNING_NODE, 9);
        callNode(RETURNING_NODE, new ScrubRequest.VerifyFiles());

        awaitReturn();

        assertThat(getCounter(RETURNING_NODE, "migrated_bytes_reused"))
                .as("the reused bytes")
                .isZero();
    }

    @Test
    void damageThatTheComparisonFindsIsReplaced() {
        missChanges(Disk.CURRENT);
        MessageHold chunks = holdMessagesTo(RETURNING_NODE, PeerMessage.SnapshotChunk.class);
        cluster.getNode(RETURNING_NODE).start();
        awaitHeldMessage(chunks);
        damageOrder(RETURNING_NODE, 9);
        chunks.release();

        awaitReturn();

        assertThat(getStore(RETURNING_NODE).isDamaged()).isFalse();
    }

    @Test
    void salvageIsSentInFullAndAnOlderCopyRestoresNoEmptiedDocument() {
        DiskImage intactDisk = cluster.getNode(RETURNING_NODE).copyDisk();
        OWNERS.forEach(nodeId -> damageOrder(nodeId, 9));
        OWNERS.forEach(nodeId -> callNode(nodeId, new ScrubRequest.VerifyFiles()));
        cluster.runFor(5 * SECOND);
        callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        checker.awaitConvergence();
        assertThat(OWNERS).allMatch(nodeId -> getCounter(nodeId, "migrated_bytes_reused") == 0);
        cluster.getNode(RETURNING_NODE).cutPower();
        cluster.getNode(RETURNING_NODE).restoreDisk(intactDisk);
        exceedRetainedLog();

        awaitReturn();

        assertThat(getStore(RETURNING_NODE).getDocuments().findDocument(0, inspector.getPosition(getOrder(9))))
                .isNull();
        // The history cannot express a loss, so the lost document is deleted before a client reads it again.
        client.delete(getOrder(9)).awaitValue();
    }

    @Test
    void copyFromBeforeAnAcceptedLossIsNotReused() {
        missChanges(Disk.CURRENT);
        List<String> sourceIds = List.of("n1", "n2");
        Map<String, Integer> startIndexes = countLogRecords(sourceIds);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        Map<String, Integer> endIndexes = countLogRecords(sourceIds);
        client.put(PROFILE, OLD_VALUE).awaitValue();
        sourceIds.forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        restartWithLostLogRecords(startIndexes, endIndexes);
        MessageHold requests = holdMessages(envelope -> envelope.carries(PeerMessage.SnapshotRequest.class));
        cluster.getNode(RETURNING_NODE).start();
        cluster.runFor(10 * SECOND);
        assertThat(inspector.findLeader(ARC_ID)).isNull();
        checker.allowLostCommits();
        OWNERS.forEach(nodeId -> operator.callNode(nodeId, new Request.DeclareNodesLost(List.of(), true)));
        // The history cannot express a loss, so the lost document is deleted before a client reads it again.
        createClientOf("n1", "n2").delete(PROFILE).awaitValue();
        requests.release();

        awaitReturn();

        assertThat(getCounter(RETURNING_NODE, "migrated_bytes_reused"))
                .as("the reused bytes")
                .isZero();
    }

    private void missChanges(Disk disk) {
        DiskImage oldDisk = cluster.getNode(RETURNING_NODE).copyDisk();
        rewriteOrders(index -> index == 11);
        cluster.runFor(2 * SECOND);
        getStore(RETURNING_NODE).flush(() -> {});
        cluster.runFor(SECOND);
        cluster.getNode(RETURNING_NODE).cutPower();
        if (disk != Disk.CURRENT) {
            cluster.getNode(RETURNING_NODE).restoreDisk(disk == Disk.OLD ? oldDisk : DiskImage.EMPTY);
        }
        rewriteOrders(index -> index % 8 == 0);
        deleteOrders(index -> index % 8 == 2);
        exceedRetainedLog();
    }

    private void damageOrder(String nodeId, int index) {
        getStore(nodeId).injectDamage(0, Interval.ofDocument(inspector.getPosition(getOrder(index))));
    }

    private void writeToReturningStore(StoreOperation... batch) {
        getStore(RETURNING_NODE).write(List.of(batch), () -> {});
        getStore(RETURNING_NODE).flush(() -> {});
        cluster.runFor(SECOND);
    }

    /** Holds the requests and chunks from the one with {@code number} on, which counts from 1. */
    private MessageHold holdTransferAtMessage(int number) {
        AtomicInteger messageCount = new AtomicInteger();
        return holdMessages(envelope -> (envelope.carries(PeerMessage.SnapshotRequest.class)
                        || envelope.carries(PeerMessage.SnapshotChunk.class))
                && messageCount.incrementAndGet() >= number);
    }

    private static boolean isLastChunk(Envelope envelope) {
        return envelope.message() instanceof PeerMessage.SnapshotChunk chunk
                && !chunk.content().hasMore();
    }
}
