package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Index;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.IndexQuery;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.SimulatedDocumentStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Indexes within a root. */
class IndexTest extends IndexScenario {
    private static final IndexQuery ALL_ORDERS = IndexQuery.of(INDEX, SELLER);
    private static final String LONG_VALUE = "{\"value\":\"" + "x".repeat(Limits.MAX_INDEX_KEY_BYTES) + "\"}";

    @Test
    void buildNeverOverridesAConcurrentWrite() {
        putOrders(1, 3);
        SimulatedDocumentStore store = holdStep(Role.SELLER_SECONDARY, this::defineOrderIndex);

        client.delete(getOrder(1)).awaitValue();
        client.put(getOrder(2), createValue(9)).awaitValue();
        client.put(getOrder(3), createValue(3)).awaitValue();
        store.releaseSnapshotReads();
        awaitBuild();

        assertThat(listPaths(ALL_ORDERS)).as("the orders").containsExactly(getOrder(3), getOrder(2));
    }

    @Test
    void buildWaitsForAnIntentWithoutEntries() {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SELLER_SECONDARY);
        Reply<WriteResult> checkout = sendCheckout(1);
        awaitHeldMessage(finishes);

        defineOrderIndex();
        cluster.runFor(2 * SECOND);
        finishes.release();
        checkout.awaitValue();
        awaitBuild();

        assertThat(listPaths(ALL_ORDERS)).as("the orders").containsExactly(getOrder(1));
    }

    @Test
    void buildContinuesOnTheNextLeaderAndInBothChildrenOfASplit() {
        putOrders(1, 6);
        holdStep(Role.SELLER_SECONDARY, this::defineOrderIndex);

        splitBefore(getOrder(4));
        restartNodes(List.of(Role.SELLER_SECONDARY.leaderId));
        awaitBuild();

        assertThat(listPaths(ALL_ORDERS.withAfter(1).withBefore(6).withDescendingOrder()))
                .containsExactly(getOrder(5), getOrder(4), getOrder(3), getOrder(2));
    }

    @Test
    void queryHasTheWholeOfATransactionOnceItsPrimaryHasFinished() {
        putOrders(1, 3);
        createOrderIndex();
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SELLER_SECONDARY);
        sendTransaction(
                createIncrement(STOCK, -1),
                Mutation.delete(getOrder(1)),
                Mutation.patch(getOrder(2), createValue(9)),
                Mutation.put(getOrder(4), createValue(4)));
        awaitHeldMessage(finishes);

        assertThat(listPaths(ALL_ORDERS.withLimit(2))).as("the orders").containsExactly(getOrder(3), getOrder(4));
        assertThat(awaitPage(ALL_ORDERS.toCount()).count()).isEqualTo(3);
    }

    @Test
    void recursiveDeleteHidesItsEntriesAndItsSweepSparesNewOnes() {
        putOrders(1, 3);
        createOrderIndex();
        SimulatedDocumentStore store = holdStep(Role.SELLER_SECONDARY, this::deleteOrders);

        client.put(getOrder(2), createValue(2)).awaitValue();
        client.put(getOrder(3), createValue(9)).awaitValue();

        assertThat(listPaths(ALL_ORDERS)).as("the orders").containsExactly(getOrder(2), getOrder(3));
        store.releaseSnapshotReads();
    }

    @Test
    void putAfterTheRecursiveDeleteOfItsOwnPositionKeepsItsEntry() {
        putOrders(1, 1);
        createOrderIndex();

        client.write(List.of(Mutation.deleteRecursive(getOrder(1)), Mutation.put(getOrder(1), createValue(1))))
                .awaitValue();

        assertThat(listPaths(ALL_ORDERS)).as("the orders").containsExactly(getOrder(1));
    }

    /** Both partitions are on the same nodes, so the rows of one pass the limit in the scan of the other. */
    @Test
    void staleEntriesOfAnotherPartitionDoNotShortenAPage() {
        putOrders(1, 2);
        splitBefore(SELLER_ORDERS + "/10");
        IntStream.range(0, 30)
                .forEach(id ->
                        client.put(getOrder(10 + id), createValue(10 + id)).awaitValue());
        createOrderIndex();
        OTHER_NODES.forEach(nodeId -> getDisk(nodeId).getStore().holdSnapshotReads());
        client.write(List.of(
                        Mutation.deleteRecursive(SELLER_ORDERS),
                        Mutation.put(getOrder(1), createValue(1)),
                        Mutation.put(getOrder(2), createValue(2))))
                .awaitValue();

        assertThat(listPaths(ALL_ORDERS.withDescendingOrder().withLimit(1)))
                .as("the orders")
                .containsExactly(getOrder(2));
        OTHER_NODES.forEach(nodeId -> getDisk(nodeId).getStore().releaseSnapshotReads());
    }

    @Test
    void queryContactsOnlyTheOwnersOfItsCollection() {
        putOrders(1, 2);
        createOrderIndex();

        assertThat(awaitPage(ALL_ORDERS).nodes()).isNotEmpty().isSubsetOf(OTHER_NODES);
    }

    @Test
    void salvageRebuildsTheEntriesThatItHasDeleted() {
        putOrders(1, 2);
        createOrderIndex();
        cluster.runFor(2 * SECOND);
        Interval owners = Interval.ofRootHash(inspector.getPosition(SELLER));
        OTHER_NODES.forEach(nodeId -> getDisk(nodeId).getStore().injectRowDamage(owners));
        OTHER_NODES.forEach(nodeId -> getDisk(nodeId).getStore().verifyFiles(Long.MAX_VALUE, _ -> {}));
        cluster.runFor(5 * SECOND);

        OTHER_NODES.forEach(nodeId -> callNode(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ true)));
        cluster.awaitHealthy();

        assertThat(listPaths(ALL_ORDERS)).as("the orders").containsExactly(getOrder(1), getOrder(2));
    }

    @Test
    void longKeyIsRefusedByTheNameOfItsIndex() {
        createOrderIndex();

        Reply<Long> write = client.put(getOrder(1), LONG_VALUE);

        assertThat(awaitErrorCode(write)).isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(write.getErrorMessage()).contains(getOrder(1), INDEX, "1024");
    }

    /** The finish evaluates the patch again, and would take a failure for the loss of its document. */
    @Test
    void committedPatchWithALongKeyFailsTheBuildAndIsKept() {
        client.put(getOrder(1), "{\"text\":\"" + "a".repeat(100 << 10) + "\"}").awaitValue();
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SELLER_SECONDARY);
        Reply<WriteResult> patch = sendTransaction(createIncrement(STOCK, -1), Mutation.patch(getOrder(1), LONG_VALUE));
        awaitHeldMessage(finishes);

        defineOrderIndex();
        cluster.runFor(SECOND);
        finishes.release();
        patch.awaitValue();

        assertThat(client.awaitJson(getOrder(1))).as("the patched order").contains("xxx");
        Index index = awaitBuild();
        assertThat(index.failure()).contains(getOrder(1), "1024");
    }

    private void defineOrderIndex() {
        defineIndex("sellers/*/orders/*", IndexDefinition.Scope.ROOT, /* isUnique= */ false);
    }

    private void createOrderIndex() {
        defineOrderIndex();
        awaitBuild();
    }

    private void putOrders(int firstId, int lastId) {
        IntStream.rangeClosed(firstId, lastId)
                .forEach(id -> client.put(getOrder(id), createValue(id)).awaitValue());
    }

    private void deleteOrders() {
        client.write(List.of(Mutation.deleteRecursive(SELLER_ORDERS))).awaitValue();
    }

    private static String getOrder(int id) {
        return SELLER_ORDERS + "/" + id;
    }
}
