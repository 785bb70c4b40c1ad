package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.controller.MemberTree;
import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Release;
import io.arcstore.model.row.Row;
import io.arcstore.node.lifecycle.RetainedRanges;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.Integrity;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.checks.DerivedRows;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.environment.SimulatedDocumentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every document has two hidden rows. The final checks demand equal rows on all owners, and none elsewhere. */
class HiddenRowsTest extends Scenario {
    private static final int ORDER_COUNT = 30;
    private static final int ROW_COUNT = 2 * ORDER_COUNT;

    HiddenRowsTest() {
        super(DerivedRows.addTo(ClusterConfig.of(6, 1)
                .withOptions(new NodeOptions(
                        1 << 20,
                        2048,
                        1 << 16,
                        500,
                        MAX_DEDUPLICATION_ENTRIES,
                        DEMOTION_NANOS,
                        MemberTree.DEFAULT_FAN_OUT))
                .withRelease(Release.WITH_UNFINISHED_FEATURES)));
    }

    @BeforeEach
    void storeOrders() {
        IntStream.range(0, ORDER_COUNT)
                .forEach(
                        index -> client.put(getOrder(index), createValue(index)).awaitValue());
        cluster.runFor(2 * SECOND);
        checker.awaitIdle();
        assertThat(listRows("n1")).hasSize(ROW_COUNT);
    }

    @Test
    void moveCarriesTheRowsAndTheSourcesDeleteThem() {
        List<Row> rows = listRows("n1");

        moveArc(ARC_ID, OTHER_NODES);
        checker.awaitConvergence();

        assertThat(OTHER_NODES)
                .allSatisfy(nodeId -> assertThat(listRows(nodeId)).isEqualTo(rows));
        assertThat(OWNERS).allSatisfy(nodeId -> assertThat(listRows(nodeId)).isEmpty());
    }

    @Test
    void partitionOfASplitRootTakesOnlyItsOwnOfTheInterleavedRows() {
        moveArc(splitBefore(getOrder(10)), OTHER_NODES);
        checker.awaitConvergence();

        assertThat(listRows("n1")).hasSize(2 * 10);
        assertThat(listRows("n4")).hasSize(ROW_COUNT - 2 * 10);
        DerivedRows.checkRows(cluster);
    }

    @Test
    void stripeTakesTheRowsOfTheDocumentsThatWereDeletedBeforeItsSplit() {
        client.write(List.of(Mutation.deleteRecursive(ORDERS))).awaitValue();
        client.put(getOrder(0), createValue(0)).awaitValue();
        List<Row> rows = listRows("n1");
        operator.requestStripeSplit(ORDERS, 2).awaitValue();
        cluster.waitUntil(
                "the orders are striped",
                () -> inspector.getArc(getOrder(20)).extent().stripe() != null);
        Arc stripe = inspector.getArc(getOrder(20));

        moveArc(stripe.id(), OTHER_NODES);
        checker.awaitConvergence();

        assertThat(listRows("n4"))
                .isNotEmpty()
                .allMatch(row -> stripe.extent().contains(row.key().owner()));
        assertThat(Stream.concat(listRows("n1").stream(), listRows("n4").stream()))
                .containsExactlyInAnyOrderElementsOf(rows);
    }

    @Test
    void snapshotReplacesTheRowsOfALaggingReplicaThroughACrash() {
        cluster.getNode("n3").kill();
        client.delete(getOrder(3)).awaitValue();
        exceedRetainedLog();
        cluster.getNode("n3").start();
        getDisk("n3").setAddedFlushLatency(SECOND);
        cluster.waitUntil("n3 has deleted its rows", () -> listRows("n3").isEmpty());
        cluster.waitUntil("n3 has committed the import", () -> !listRows("n3").isEmpty());
        getDisk("n3").dropAllUnsyncedWritesOnCrash();
        holdMessagesTo("n3", PeerMessage.SnapshotChunk.class);

        restartNodes(List.of("n3"));

        assertThat(listRows("n3")).isEqualTo(listRows("n1"));
    }

    @Test
    void replicaThatSkipsASplitRetainsTheRowsOfTheChild() {
        holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.SnapshotChunk chunk && chunk.arcId() != ARC_ID);
        cluster.getNode("n3").kill();
        exceedRetainedLog();
        splitBefore(getOrder(10));

        cluster.getNode("n3").start();
        cluster.waitUntil("n3 has the parent's snapshot", () -> getCounter("n3", "snapshots_installed") > 0);

        assertThat(listRows("n3")).isEqualTo(listRows("n1"));
    }

    /** It plants the range of a parent that outlasts the arrival of its stripes. */
    @Test
    void deletionOfAnUnstripedRangeSparesTheRowsOfTheStripesInIt() {
        operator.requestStripeSplit(ORDERS, 2).awaitValue();
        cluster.waitUntil(
                "the orders are striped",
                () -> inspector.getArc(getOrder(50)).extent().stripe() != null);
        client.put(getOrder(50), createValue(50)).awaitValue();
        checker.awaitConvergence();
        Arc stripe = inspector.getArc(getOrder(50));
        String ownerId = stripe.owners().getFirst();
        ArcState state =
                inspector.findReplica(ownerId, stripe.id()).findMachine().getState();
        RetainedRanges ranges = cluster.getNode(ownerId)
                .getProcess()
                .getEndpoint()
                .getReplicas()
                .getRetainedRanges();

        getLoop(ownerId)
                .execute(() -> ranges.retainRange(new Extent(stripe.extent().interval(), null), 0, state));
        cluster.runFor(3 * SECOND);

        assertThat(ranges.listExtents()).isEmpty();
        assertThat(listRows(ownerId))
                .filteredOn(row -> stripe.extent().contains(row.key().owner()))
                .hasSize(2);
    }

    @Test
    void comparisonFindsAndRepairsADivergentRow() {
        List<Row> rows = listRows("n2");
        getStore("n2")
                .injectDivergence(new StoreOperation.DeleteRow(rows.getLast().key()));

        Response response = callNode("n1", new ScrubRequest.CompareReplicas(ARC_ID));

        assertThat(response).isEqualTo(new RepairResponse.Comparison(1, 0));
        cluster.waitUntil("n2 has been repaired", () -> listRows("n2").equals(rows));
    }

    @Test
    void damagedRowsAreRebuiltFromAnotherOwner() {
        List<Row> rows = listRows("n1");

        damageRows("n1");
        assertThat(listRows("n1")).hasSizeLessThan(ROW_COUNT);

        checker.awaitConvergence();
        assertThat(listRows("n1")).isEqualTo(rows);
    }

    @Test
    void marksOfRowsThatNoReplicaOwnsAreRemoved() {
        damageRows("n4");

        cluster.waitUntil("n4 has no mark", () -> !getStore("n4").isDamaged());
    }

    @Test
    void salvageKeepsTheRowsThatOneOwnerHasIntact() {
        List<Row> rows = listRows("n1");
        getStore("n3").injectDamage(0, Interval.ofDocument(inspector.getPosition(getOrder(1))));
        damageRows("n1", "n2");

        salvageDamagedOwners();

        assertThat(listRows("n1")).isEqualTo(rows);
        assertThat(OWNERS).allMatch(nodeId -> getCounter(nodeId, "emptied_ranges") == 0);
    }

    @Test
    void rowsThatNoOwnerHasWaitForTheOperatorAndCostNoDocument() {
        damageRows("n1", "n2", "n3");
        cluster.runFor(5 * SECOND);
        assertThat(inspector.findReplica("n1", ARC_ID).getIntegrity()).isEqualTo(Integrity.UNREPAIRABLE);
        assertThat(client.awaitJson(getOrder(7))).isEqualTo(createValue(7));

        salvageDamagedOwners();

        assertThat(listRows("n1")).hasSize(ROW_COUNT - 2 * 5);
        assertThat(client.awaitJson(getOrder(7))).isEqualTo(createValue(7));
    }

    /** Damages the rows of five orders, and returns once each of the nodes has marked them. */
    private void damageRows(String... nodeIds) {
        Interval owners = new Interval(inspector.getPosition(getOrder(5)), inspector.getPosition(getOrder(10)));
        List<Integer> markCounts = new ArrayList<>();
        for (String nodeId : nodeIds) {
            getStore(nodeId).injectRowDamage(owners);
            getStore(nodeId).verifyFiles(Long.MAX_VALUE, markCounts::add);
        }
        cluster.waitUntil("the damage is marked", () -> markCounts.size() == nodeIds.length);
    }

    private List<Row> listRows(String nodeId) {
        return getStore(nodeId).getDocuments().getRowSource().listRows(_ -> true);
    }

    private SimulatedDocumentStore getStore(String nodeId) {
        return getDisk(nodeId).getStore();
    }

    private static String getOrder(int index) {
        return ORDERS + "/" + index;
    }
}
