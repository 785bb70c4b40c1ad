package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.CounterValue;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.routing.Document;
import io.arcstore.routing.SubringResult;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.checks.ClusterChecker;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Automatic splits of hot and large roots, with the default thresholds for heat. */
class GiantRootTest {
    private static final String SELLER = "sellers/7";
    private static final String ORDERS = SELLER + "/orders";
    private static final int STEADY_WRITES_PER_SECOND = 300;

    private final SimulatedCluster cluster = WritePath.startCluster(1, ClusterConfig.of(12, 12));
    private final ClusterChecker checker = ClusterChecker.attachTo(cluster);
    private final SimulatedClient client = cluster.createClient();
    private final Random random = new Random(1);
    private int nextId;

    @Test
    void appendsSpreadOverStripesAndOneHotDocumentThenSplitsNothing() {
        Supplier<String> appends = () -> ORDERS + "/" + nextId++;
        assertThat(measureBusiestShare(appends)).isEqualTo(1);

        heatRoot(appends);

        assertThat(measureBusiestShare(appends)).isLessThan(1.0 / 3);
        assertThat(listPartitions())
                .filteredOn(arc -> arc.extent().stripe() != null)
                .hasSize(4);
        assertThat(readOrderIds()).isEqualTo(IntStream.range(0, nextId).boxed().toList());
        int partitionCount = listPartitions().size();

        writeSingles(() -> SELLER + "/counter", 30);
        writeSingles(() -> ORDERS + "/" + (nextId - 1), 30);

        assertThat(listPartitions()).hasSize(partitionCount);
    }

    @Test
    void randomIdsSpreadOverRangesThatHoldNoOtherRoot() {
        Supplier<String> inserts = () -> ORDERS + "/" + random.nextInt(Integer.MAX_VALUE);

        heatRoot(inserts);

        assertThat(measureBusiestShare(inserts)).isLessThan(1.0 / 3);
        assertThat(listPartitions())
                .hasSizeBetween(4, 6)
                .allMatch(arc -> arc.extent().stripe() == null);
        long rootHash = cluster.getInspector().getPosition(SELLER).getRootHash();
        Interval rootInterval = new Interval(Position.fromHash(rootHash), Position.fromHash(rootHash + 1));
        assertThat(listPartitions())
                .allMatch(arc -> rootInterval.encloses(arc.extent().interval()));
    }

    @Test
    void rootThatOverloadsItsNodesSplitsLongBeforeFiftyThousandWrites() {
        sendWrites(() -> ORDERS + "/" + nextId++, 1, 700, 25);

        assertThat(listPartitions())
                .filteredOn(arc -> arc.extent().stripe() != null)
                .hasSize(4);
    }

    @Test
    void hotRootOnLightlyLoadedNodesDoesNotSplitEarly() {
        sendWrites(() -> ORDERS + "/" + nextId++, 1, STEADY_WRITES_PER_SECOND, 40);

        assertThat(listPartitions()).hasSize(1);
    }

    @Test
    @LegacyWritePath
    void oneHotDocumentIsRankedButNeverSplit() {
        writeBatches(() -> ORDERS + "/" + nextId++, 1);

        writeBatches(() -> ORDERS + "/500", 25);

        assertThat(cluster.getTopology().getPlacements()).hasSize(13);
        assertThat(rankRoots().hottest()).singleElement().satisfies(hot -> {
            assertThat(PositionCodec.decode(hot.root())).hasToString(SELLER);
            assertThat(hot.writesPerSecond()).isBetween(3500.0, 4500.0);
        });
    }

    /** A change set has one change for each document, so only separate requests make one hot. */
    @Test
    void documentThatSeparateWritesMakeHotIsRankedButNeverSplit() {
        writeBatches(() -> ORDERS + "/" + nextId++, 1);
        sendWrites(() -> ORDERS + "/500", 1, 4000, 25);

        assertThat(cluster.getTopology().getPlacements()).hasSize(13);
        assertThat(rankRoots().hottest()).singleElement().satisfies(hot -> {
            assertThat(PositionCodec.decode(hot.root())).hasToString(SELLER);
            assertThat(hot.writesPerSecond()).isBetween(3500.0, 4500.0);
        });
    }

    @Test
    void sweepOverDescendingIdsIsNeverSplit() {
        writeBatches(() -> ORDERS + "/" + (1_000_000 - nextId++), 25);

        assertThat(cluster.getTopology().getPlacements()).hasSize(13);
    }

    @Test
    void shortBurstIsRankedBySizeButNeverSplit() {
        writeBatches(() -> ORDERS + "/" + nextId++, 5);
        cluster.runFor(30 * SECOND);

        assertThat(cluster.getTopology().getPlacements()).hasSize(13);
        assertThat(rankRoots().largest()).singleElement().satisfies(large -> {
            assertThat(PositionCodec.decode(large.root())).hasToString(SELLER);
            assertThat(large.usage().documentCount()).isBetween(18_000L, 22_000L);
        });
    }

    @Test
    void cursorReturnsEachOrderOnceWhileALargeRootSplitsAndMoves() {
        writeBatches(() -> ORDERS + "/" + nextId++, 2);
        IntStream.range(0, nextId / 10)
                .forEach(index -> client.put(ORDERS + "/" + 10 * index, '"' + "x".repeat(5000) + '"')
                        .awaitValue());
        cluster.getOperator()
                .callController(new ControllerRequest.ChangeSettings(null, 1L << 20, null))
                .awaitValue()
                .requireType(ControllerResponse.Committed.class);
        assertThat(listPartitions()).hasSize(1);

        List<Integer> ids = readOrderIds(100, SECOND / 4);

        assertThat(ids).isEqualTo(IntStream.range(0, nextId).boxed().toList());
        assertThat(listPartitions().stream()
                        .flatMap(arc -> arc.owners().stream())
                        .distinct())
                .hasSize(12);
        checker.awaitConvergence();
    }

    @Test
    void emptiedPartitionsAreNotContactedAgainUntilTheyChange() {
        IntStream.range(0, 60).forEach(id -> client.put(ORDERS + "/" + id, "1").awaitValue());
        IntStream.range(1, 6)
                .forEach(index -> cluster.getOperator()
                        .requestRangeSplit(ORDERS + "/" + 10 * index)
                        .awaitValue());
        IntStream.range(5, 60).forEach(id -> client.delete(ORDERS + "/" + id).awaitValue());
        cluster.runFor(30 * SECOND);
        // Each coordinator needs two reads, and the first read may reach a former leader.
        for (int count = 0; count < 3; count++) {
            assertThat(readLastOrder()).isEqualTo(ORDERS + "/4");
            cluster.runFor(SECOND);
        }
        Set<Long> contactedArcIds = new TreeSet<>();
        cluster.getNetwork().addObserver(envelope -> {
            if (envelope.message() instanceof PeerMessage.Call call
                    && call.request() instanceof PartitionRequest.ReadPartition read) {
                contactedArcIds.add(read.arcId());
            } else if (envelope.message() instanceof Request.Read read && read.partitionStep() != null) {
                contactedArcIds.add(read.arcId());
            }
        });
        long emptiedArcId = cluster.getInspector().getArc(ORDERS + "/35").id();

        assertThat(readLastOrder()).isEqualTo(ORDERS + "/4");
        assertThat(contactedArcIds).doesNotContain(emptiedArcId);

        client.put(ORDERS + "/35", "1").awaitValue();
        assertThat(readLastOrder()).isEqualTo(ORDERS + "/35");
        assertThat(contactedArcIds).contains(emptiedArcId);
    }

    private String readLastOrder() {
        SubringQuery query = SubringQuery.ofDescendants(ORDERS, 1, 1, true);
        return client.read(List.of(query))
                .awaitValue()
                .subrings()
                .getFirst()
                .documents()
                .getFirst()
                .getCoordinate()
                .toString();
    }

    /** Sends enough writes for the root to count as hot, and then as few as keep it hot until its partitions have moved. */
    private void heatRoot(Supplier<String> coordinates) {
        writeBatches(coordinates, 16);
        writeSingles(coordinates, 45);
    }

    private void writeBatches(Supplier<String> coordinates, int seconds) {
        sendWrites(coordinates, 200, 20, seconds);
    }

    private void writeSingles(Supplier<String> coordinates, int seconds) {
        sendWrites(coordinates, 1, STEADY_WRITES_PER_SECOND, seconds);
    }

    private void sendWrites(Supplier<String> coordinates, int batchSize, int batchesPerSecond, int seconds) {
        List<Reply<Long>> replies = new ArrayList<>();
        for (int index = 0; index < batchesPerSecond * seconds; index++) {
            replies.add(client.write(Stream.generate(coordinates)
                    .limit(batchSize)
                    .map(coordinate -> Mutation.put(coordinate, "1"))
                    .toList()));
            cluster.runFor(SECOND / batchesPerSecond);
        }
        replies.forEach(Reply::awaitValue);
    }

    /** Returns the largest fraction of the writes that one node applies. */
    private double measureBusiestShare(Supplier<String> coordinates) {
        long[] before = fetchAppliedCounts();
        writeSingles(coordinates, 5);
        long[] after = fetchAppliedCounts();
        return IntStream.range(0, after.length)
                        .mapToLong(index -> after[index] - before[index])
                        .max()
                        .orElseThrow()
                / (5.0 * STEADY_WRITES_PER_SECOND);
    }

    private long[] fetchAppliedCounts() {
        checker.awaitConvergence();
        return cluster.getNodeIds().stream()
                .map(nodeId -> cluster.getOperator()
                        .callNode(nodeId, new Request.GetNodeStatus())
                        .awaitValue())
                .flatMap(response -> response.requireType(Response.NodeStatus.class).counters().stream())
                .filter(counter -> counter.name().equals("applied_writes"))
                .mapToLong(CounterValue::value)
                .toArray();
    }

    private List<Integer> readOrderIds() {
        return readOrderIds(1000, 0);
    }

    private List<Integer> readOrderIds(int pageSize, long pauseNanos) {
        SubringQuery query = SubringQuery.ofDescendants(ORDERS, 1, pageSize, false);
        SubringResult result =
                client.read(List.of(query)).awaitValue().subrings().getFirst();
        List<Document> documents = new ArrayList<>(result.documents());
        while (result.cursor() != null) {
            cluster.runFor(pauseNanos);
            result = client.readNextPage(query, result).awaitValue().subrings().getFirst();
            documents.addAll(result.documents());
        }
        return documents.stream()
                .map(document ->
                        Integer.valueOf(document.getCoordinate().segments().getLast()))
                .toList();
    }

    private List<Arc> listPartitions() {
        return cluster.getTopology()
                .getArcIndex()
                .findOverlapping(Interval.ofSubtree(cluster.getInspector().getPosition(SELLER)));
    }

    private ControllerResponse.RootRanking rankRoots() {
        return cluster.getOperator()
                .callController(new ControllerRequest.RankRoots())
                .awaitValue()
                .requireType(ControllerResponse.RootRanking.class);
    }
}
