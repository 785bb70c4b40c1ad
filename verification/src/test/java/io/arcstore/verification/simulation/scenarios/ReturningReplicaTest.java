package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Release;
import io.arcstore.model.StoredDocument;
import io.arcstore.verification.simulation.environment.DiskImage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A returning node receives at most three times the bytes that have changed, plus 2% of its data. */
class ReturningReplicaTest extends ReturnScenario {
    ReturningReplicaTest() {
        super(1200, 512 << 10, Release.CURRENT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 10, 150})
    void changesThatAreSpreadOverAllRootsAreSentAlone(int stride) {
        cluster.getNode(RETURNING_NODE).cutPower();
        rewriteOrders(index -> index % stride == 0);

        assertReturnIsBounded(orderCount / stride);
    }

    @Test
    void deletedDocumentsAreDroppedWithoutAnyOtherBeingSent() {
        cluster.getNode(RETURNING_NODE).kill();
        deleteOrders(index -> index % 7 == 0);

        awaitReturn();

        assertThat(listDocuments(RETURNING_NODE)).hasSize(orderCount - Math.ceilDiv(orderCount, 7));
        assertThat(getCounter(RETURNING_NODE, "migrated_bytes_in")).isZero();
    }

    @Test
    void documentsThatAreAppendedToOneRootAreSentAlone() {
        cluster.getNode(RETURNING_NODE).kill();
        IntStream.range(0, 200)
                .forEach(index ->
                        client.put(ROOT + "/views/" + index, drawValue()).awaitValue());

        assertReturnIsBounded(200);
    }

    @Test
    void resultsThatTheReceiverHasAreNotSentAgain() {
        IntStream.range(0, 4).forEach(_ -> rewriteOrders(_ -> true));
        cluster.runFor(2 * SECOND);
        cluster.getNode(RETURNING_NODE).kill();
        rewriteOrders(index -> index % 300 == 0);

        assertReturnIsBounded(orderCount / 300);
    }

    @Test
    void oldDiskReceivesWhatHasChangedSinceItWasCopied() {
        DiskImage oldDisk = cluster.getNode(RETURNING_NODE).copyDisk();
        rewriteOrders(index -> index % 100 == 0);
        cluster.getNode(RETURNING_NODE).cutPower();
        cluster.getNode(RETURNING_NODE).restoreDisk(oldDisk);

        assertReturnIsBounded(orderCount / 100);
    }

    @Test
    void childrenOfMissedSplitsReuseTheDocumentsOfTheirParent() {
        cluster.getNode(RETURNING_NODE).kill();
        rewriteOrders(index -> index % 60 == 0);
        cluster.runFor(2 * SECOND);
        List.of(getOrder(1), getOrder(402), getOrder(803)).forEach(this::splitBefore);
        rewriteOrders(index -> index % 60 == 1);

        assertReturnIsBounded(2 * orderCount / 60);
        assertThat(getCounter(RETURNING_NODE, "snapshots_installed")).isEqualTo(4);
    }

    @Test
    void emptyDiskReceivesCompressedBytes() {
        cluster.getNode(RETURNING_NODE).cutPower();
        cluster.getNode(RETURNING_NODE).restoreDisk(DiskImage.EMPTY);
        client.setPadding(() -> 1 << 12);
        rewriteOrders(index -> index % 2 == 0);
        cluster.runFor(2 * SECOND);

        awaitReturn();

        assertThat(getCounter(RETURNING_NODE, "migrated_bytes_in")).isGreaterThan(sumDocumentBytes("n1"));
        assertThat(receivedBytesByNodeId.get(RETURNING_NODE)).isLessThan(sumDocumentBytes("n1") / 3);
    }

    private void assertReturnIsBounded(int changedCount) {
        cluster.runFor(2 * SECOND);
        long changedBytes = (long) changedCount
                * listDocuments("n1").stream()
                        .mapToInt(StoredDocument::getByteCount)
                        .min()
                        .orElseThrow();

        awaitReturn();

        assertThat(receivedBytesByNodeId.get(RETURNING_NODE))
                .as("the received bytes")
                .isLessThanOrEqualTo(3 * changedBytes + sumDocumentBytes("n1") / 50);
    }
}
