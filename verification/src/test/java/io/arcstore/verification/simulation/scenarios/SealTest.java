package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator arc holds order 1. The partitions on n4 to n6 held the later orders, which have been deleted. */
class SealTest extends Scenario {
    private static final String NEW_ORDER = ORDERS + "/35";
    private static final List<SubringQuery> LAST_ORDER = List.of(SubringQuery.ofDescendants(ORDERS, 1, 1, true));

    /** What happens between the seal and the put. */
    enum Change {
        NONE,
        MOVE,
        SPLIT,
        RESTART,
        COORDINATOR_MOVE,
        COORDINATOR_SPLIT,
        COORDINATOR_DRAIN
    }

    @OnBothWritePaths
    void readContactsNoPartitionWhoseOrdersWereDeleted() {
        createSealedPartitions();
        MessageHold partitionRequests = holdMessages(envelope -> OTHER_NODES.contains(envelope.receiverId())
                && (hasCall(envelope, PartitionRequest.class) || envelope.message() instanceof Request.Read));

        client.put(PROFILE, NEW_VALUE).awaitValue();
        client.put(BILLING, NEW_VALUE).awaitValue();
        client.delete(NEW_ORDER).awaitValue();

        assertLastOrder(OLD_VALUE);
        assertThat(partitionRequests.getHeldMessages()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void putIntoASealedPartitionIsVisibleToTheNextRead(Change change) {
        createSealedPartitions();
        SimulatedClient sealReader = awaitSkippedSeal();
        switch (change) {
            case NONE -> {}
            case MOVE -> moveArc(inspector.getArc(NEW_ORDER).id(), OWNERS);
            case SPLIT -> splitBefore(ORDERS + "/33");
            case RESTART -> {
                // The large documents cause a checkpoint, after which the log no longer has the seal.
                for (int count = 0; count < 4; count++) {
                    client.put(PROFILE, "{\"value\":\"" + "x".repeat(1 << 16) + count + "\"}")
                            .awaitValue();
                    cluster.runFor(2 * SECOND);
                }
                restartNodes(OTHER_NODES);
            }
            case COORDINATOR_MOVE -> moveArc(ARC_ID, List.of("n1", "n4", "n5"));
            case COORDINATOR_SPLIT -> splitBefore(ROOT);
            case COORDINATOR_DRAIN -> operator.awaitDrain(List.of("n1"));
        }

        client.put(NEW_ORDER, NEW_VALUE).awaitValue();

        assertLastOrder(sealReader, NEW_VALUE);
        assertLastOrder(NEW_VALUE);
        assertThat(isSealed()).isFalse();
        if (change == Change.COORDINATOR_DRAIN) {
            operator.awaitResume();
        }
    }

    @OnBothWritePaths
    void coordinatorThatMissedTheSplitOfASealedPartitionSeesALaterPut() {
        createSealedPartitions();
        SimulatedClient sealReader = awaitSkippedSeal();
        OWNERS.forEach(nodeId -> holdMessagesTo(nodeId, PeerMessage.TopologyUpdate.class));
        splitBefore(ORDERS + "/33");

        client.put(NEW_ORDER, NEW_VALUE).awaitValue();

        assertLastOrder(sealReader, NEW_VALUE);
        assertLastOrder(NEW_VALUE);
    }

    @OnBothWritePaths
    void batchAcrossASealedPartitionIsVisibleOnceItIsDecided() {
        createSealedPartitions();
        MessageHold finishes = holdMessages(Scenario::hasFinish);
        client.write(List.of(Mutation.put(BILLING, NEW_VALUE), Mutation.put(NEW_ORDER, NEW_VALUE)));
        awaitHeldMessage(finishes);

        Reply<Page> read = client.read(List.of(SubringQuery.ofDocument(BILLING), LAST_ORDER.getFirst()));
        cluster.runFor(200 * MILLISECOND);
        finishes.release();

        assertThat(awaitValues(read)).containsExactly(NEW_VALUE, NEW_VALUE);
    }

    @OnBothWritePaths
    void delayedSealRequestDoesNotHideALaterPut() {
        createEmptiedPartitions();
        MessageHold sealRequests = holdMessages(envelope -> hasCall(envelope, PartitionRequest.SealPartition.class));
        while (sealRequests.getHeldMessages().isEmpty()) {
            readAndWait();
        }

        client.put(NEW_ORDER, NEW_VALUE).awaitValue();
        sealRequests.release();
        cluster.runFor(200 * MILLISECOND);

        assertLastOrder(NEW_VALUE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n4", "n1,n2,n3", "n4,n5,n6"})
    void sealingAndUnsealingSurviveACrashAfterEachOfTheirMessages(String nodeIds) {
        createEmptiedPartitions();
        client.setTimeout(30 * SECOND);
        restartAtCountedMessage(List.of(nodeIds.split(",")));
        for (int step = 1; messagesUntilCrash <= 0; step++) {
            client.delete(NEW_ORDER).awaitValue();
            checker.awaitIdle();
            messagesUntilCrash = step;

            readUntilSealed();
            client.put(NEW_ORDER, createValue(step)).awaitValue();

            assertLastOrder(createValue(step));
        }
    }

    private void createEmptiedPartitions() {
        client.put(ORDERS + "/1", OLD_VALUE).awaitValue();
        client.put(PROFILE, OLD_VALUE).awaitValue();
        for (int orderId : List.of(30, 20)) {
            String coordinate = ORDERS + "/" + orderId;
            client.put(coordinate, createValue(-orderId)).awaitValue();
            moveArc(splitBefore(coordinate), OTHER_NODES);
            client.delete(coordinate).awaitValue();
        }
    }

    private void createSealedPartitions() {
        createEmptiedPartitions();
        readUntilSealed();
    }

    /** Returns a client whose coordinator, n1, skips a sealed partition. */
    private SimulatedClient awaitSkippedSeal() {
        SimulatedClient reader = createDelegatingClientOf("n1");
        cluster.waitUntil("the coordinator skips a sealed partition", () -> {
            assertLastOrder(reader, OLD_VALUE);
            cluster.runFor(300 * MILLISECOND);
            return getCounter("n1", "sealed_scans_skipped") > 0;
        });
        return reader;
    }

    private void readUntilSealed() {
        for (int readCount = 0; !isSealed(); readCount++) {
            assertThat(readCount).as("the reads without a seal").isLessThan(200);
            readAndWait();
        }
    }

    private void readAndWait() {
        assertLastOrder(OLD_VALUE);
        cluster.runFor(300 * MILLISECOND);
    }

    private boolean isSealed() {
        long arcId = inspector.getArc(NEW_ORDER).id();
        String leaderId = inspector.findLeader(arcId);
        var replica = leaderId == null ? null : inspector.findReplica(leaderId, arcId);
        return replica != null
                && !Objects.requireNonNull(replica.findMachine())
                        .getSeals()
                        .intervals()
                        .isEmpty();
    }

    private void assertLastOrder(String expectedValue) {
        assertLastOrder(client, expectedValue);
    }

    private static void assertLastOrder(SimulatedClient reader, String expectedValue) {
        assertThat(awaitValues(reader.read(LAST_ORDER))).as("the last order").containsExactly(expectedValue);
    }
}
