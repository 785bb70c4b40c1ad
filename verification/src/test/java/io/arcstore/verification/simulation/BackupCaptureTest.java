package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScanResult;
import io.arcstore.routing.CapturedArc;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The snapshots that a backup reads, of a root in three partitions. */
class BackupCaptureTest {
    private static final String ROOT = "sellers/1";
    private static final List<String> PARTITIONS = List.of(ROOT + "/a", ROOT + "/b", ROOT + "/c");

    private SimulatedCluster cluster;
    private SimulatedClient client;
    private SimulatedClient backupClient;
    private int acknowledgedNumber;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void snapshotsOfASplitRootAreOfOneMomentWhileWritesRun(long seed) {
        startCluster(seed);
        verifySnapshotsDuringWrites(40);
    }

    @Test
    void snapshotsOfADistantClientAreOfOneMomentWhileWritesRun() {
        startCluster(1);
        backupClient = cluster.createClient();
        cluster.getNetwork().getInterface(backupClient.getId()).setDelay(SECOND * 3 / 10);
        verifySnapshotsDuringWrites(3);
    }

    private void verifySnapshotsDuringWrites(int roundCount) {
        writeSequence(0);
        writeBatches(0);
        cluster.runFor(SECOND);
        for (int round = 0; round < roundCount; round++) {
            int minimumNumber = acknowledgedNumber;
            List<CapturedArc> arcs = captureRoot();
            cluster.waitUntil("a later write", () -> acknowledgedNumber > minimumNumber + PARTITIONS.size());
            Map<String, Integer> values = readValues(arcs);

            List<Integer> numbers = PARTITIONS.stream()
                    .map(partition -> values.get(partition + "/sequence"))
                    .sorted()
                    .toList();
            int highest = numbers.getLast();
            assertThat(highest).isGreaterThanOrEqualTo(minimumNumber);
            assertThat(numbers).containsExactly(highest - 2, highest - 1, highest);
            assertThat(PARTITIONS.stream()
                            .map(partition -> values.get(partition + "/batch"))
                            .distinct())
                    .doesNotContainNull()
                    .hasSize(1);
        }
    }

    @Test
    void splitBetweenTwoAttemptsDiscardsTheEarlierSnapshot() {
        startCluster(1);
        String movedOrder = ROOT + "/c/2";
        String archivedOrder = ROOT + "/a/2";
        client.put(movedOrder, "1").awaitValue();
        long firstArcId = cluster.getInspector().getArc(archivedOrder).id();
        MessageHold firstSnapshot = cluster.getNetwork()
                .holdMessages(envelope -> envelope.message() instanceof BackupRequest.CaptureArc capture
                        && capture.isRetained()
                        && capture.arcId() == firstArcId);
        client.setTimeout(60 * SECOND);
        Reply<List<CapturedArc>> capture =
                client.captureInterval(Interval.ofSubtree(cluster.getInspector().getPosition(ROOT)));
        cluster.runFor(SECOND);
        assertThat(firstSnapshot.getHeldMessages()).isNotEmpty();

        cluster.getOperator().requestRangeSplit(movedOrder).awaitValue();
        cluster.awaitHealthy();
        cluster.createClient()
                .write(List.of(Mutation.delete(movedOrder), Mutation.put(archivedOrder, "1")))
                .awaitValue();
        firstSnapshot.release();

        assertThat(readValues(capture.awaitValue())).isEqualTo(Map.of(archivedOrder, 1));
    }

    @Test
    void snapshotOutlivesAMoveAndADeletion() {
        startCluster(1);
        client.put(PARTITIONS.getLast(), "7").awaitValue();
        List<CapturedArc> arcs = captureRoot();
        client.delete(PARTITIONS.getLast()).awaitValue();
        for (CapturedArc captured : arcs) {
            List<String> otherNodes = cluster.getNodeIds().stream()
                    .filter(nodeId -> !nodeId.equals(captured.nodeId()))
                    .toList();
            cluster.getOperator().requestMove(captured.arc().id(), otherNodes).awaitValue();
            cluster.waitUntil(
                    "the replica is deleted",
                    () -> cluster.getInspector()
                                    .findReplica(
                                            captured.nodeId(), captured.arc().id())
                            == null);
        }
        assertThat(readValues(arcs)).isEqualTo(Map.of(PARTITIONS.getLast(), 7));
    }

    @Test
    void snapshotIsReleasedWhenReadToItsEndOrAbandoned() {
        startCluster(1);
        List<CapturedArc> arcs = captureRoot();
        long idleTimeoutNanos = BackupRequest.SNAPSHOT_IDLE_TIMEOUT_SECONDS * SECOND;
        cluster.runFor(idleTimeoutNanos / 2);
        readSnapshot(arcs.getFirst(), Position.MIN, 0);
        cluster.runFor(idleTimeoutNanos / 2 + SECOND);

        assertThat(readSnapshot(arcs.getFirst(), Position.MIN, 1)).isInstanceOf(Response.PartitionResult.class);
        assertThat(arcs)
                .allSatisfy(arc -> assertThat(readSnapshot(arc, Position.MIN, 1))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND));
    }

    private void startCluster(long seed) {
        cluster = SimulatedCluster.start(Environment.create(seed, null), ClusterConfig.of(4, 2));
        client = cluster.createClient();
        backupClient = client;
        // The client keeps its topology from before the splits.
        client.get(ROOT).awaitValue();
        for (String partition : PARTITIONS.subList(1, PARTITIONS.size())) {
            cluster.getOperator().requestRangeSplit(partition).awaitValue();
            cluster.awaitHealthy();
        }
    }

    /** Writes consecutive numbers to the partitions in turn, each after the previous one was acknowledged. */
    private void writeSequence(int number) {
        Reply<Long> reply =
                client.put(PARTITIONS.get(number % PARTITIONS.size()) + "/sequence", Integer.toString(number));
        reply.addListener(() -> {
            assertThat(reply.findErrorCode()).isNull();
            acknowledgedNumber = number;
            writeSequence(number + 1);
        });
    }

    private void writeBatches(int number) {
        client.write(PARTITIONS.stream()
                        .map(partition -> Mutation.put(partition + "/batch", Integer.toString(number)))
                        .toList())
                .addListener(() -> writeBatches(number + 1));
    }

    private List<CapturedArc> captureRoot() {
        Reply<List<CapturedArc>> reply = backupClient.captureInterval(
                Interval.ofSubtree(cluster.getInspector().getPosition(ROOT)));
        assertThat(reply.awaitValue()).hasSameSizeAs(PARTITIONS);
        return reply.awaitValue();
    }

    /** Reads one document per request. */
    private Map<String, Integer> readValues(List<CapturedArc> arcs) {
        Map<String, Integer> values = new TreeMap<>();
        for (CapturedArc arc : arcs) {
            Position start = Position.MIN;
            ScanResult result;
            do {
                result = readSnapshot(arc, start, 1)
                        .requireType(Response.PartitionResult.class)
                        .results()
                        .getFirst();
                for (StoredDocument document : result.documents()) {
                    values.put(
                            PositionCodec.decode(document.position()).toString(),
                            Integer.valueOf(new String(document.json(), UTF_8)));
                    start = document.position().getSuccessor();
                }
            } while (result.hasMore());
        }
        return values;
    }

    private Response readSnapshot(CapturedArc arc, Position start, int limit) {
        return cluster.getOperator()
                .callNode(arc.nodeId(), arc.createRead(new Interval(start, Position.MAX), limit))
                .awaitValue();
    }
}
