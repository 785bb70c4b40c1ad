package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How a node schedules expensive requests. A small reply has 16 KiB here, and a slice 256 steps. */
class HeavyUserTest extends Scenario {
    private static final ClusterConfig CONFIG = ClusterConfig.of(6, 1);
    private static final int DEEP_DOCUMENT_COUNT = 2000;
    private static final String OTHER_ROOT = "users/2";

    private record Channel(RequestClass getRequestClass, long getReadTimeoutNanos, boolean isClosed)
            implements ReplyChannel {
        @Override
        public boolean hasCapacity() {
            return true;
        }
    }

    HeavyUserTest() {
        super(CONFIG.withOptions(
                CONFIG.options().withMemory(CONFIG.options().memory().withSmallReplyBytes(16 << 10))));
    }

    @Test
    void longScanFindsTheChildBehindAllDeepDocuments() {
        storeDeepDocuments();
        assertThat(awaitValues(client.read(List.of(SubringQuery.ofDescendants(ORDERS, 1, 10, false)))))
                .containsExactly(NEW_VALUE);
    }

    @Test
    void longScanOfASplitRootFindsItToo() {
        storeDeepDocuments();
        splitBefore(ORDERS + "/" + DEEP_DOCUMENT_COUNT / 2);
        assertThat(awaitValues(client.read(List.of(SubringQuery.ofDescendants(ORDERS, 1, 10, false)))))
                .containsExactly(NEW_VALUE);
    }

    @Test
    void longScanStopsAtTheTimeoutOfItsClientOrWithItsConnection() {
        storeDeepDocuments();
        assertThat(readOrders(new Channel(RequestClass.LARGE, 60 * SECOND, false)))
                .isInstanceOf(Response.ReadResult.class);
        assertThat(readOrders(new Channel(RequestClass.LARGE, 1, false)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        assertThat(readOrders(new Channel(RequestClass.LARGE, 60 * SECOND, true)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    @Test
    void connectionForSmallReadsGetsNoLongScan() {
        storeDeepDocuments();
        assertThat(readOrders(new Channel(RequestClass.SMALL, 60 * SECOND, false)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE);
    }

    @Test
    void connectionForSmallReadsGetsNoLargeResult() {
        client.setPadding(() -> 300 << 10);
        client.put(ORDERS + "/1", OLD_VALUE).awaitValue();
        assertThat(readOrders(new Channel(RequestClass.SMALL, 60 * SECOND, false)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE);
        assertThat(readOrders(new Channel(RequestClass.MIXED, 60 * SECOND, false)))
                .isInstanceOf(Response.ReadResult.class);
    }

    @Test
    void besidePagesPatchesOfALargeDocumentWaitOutsideTheLog() {
        client.put(PROFILE, "{\"text\":\"" + "x".repeat(1 << 20) + "\"}").awaitValue();
        assertWritesWaitOutsideTheLog(Mutation.patch(PROFILE, NEW_VALUE));
    }

    @Test
    void besidePagesLargePutsWaitOutsideTheLog() {
        assertWritesWaitOutsideTheLog(Mutation.put(PROFILE, "{\"text\":\"" + "x".repeat(1 << 18) + "\"}"));
    }

    @Test
    void attemptOnAnOldEpochDoesNotDelayTheNextAttempt() {
        roots.add(OTHER_ROOT);
        SimulatedClient writer = createClientOf("n1", "n2", "n3");
        writer.put(BILLING, OLD_VALUE).awaitValue();
        holdMessagesTo(writer.getId(), Response.TopologyResult.class);
        splitBefore(PROFILE);
        servePages(50);

        Reply<Long> write = writer.put(BILLING, "{\"text\":\"" + "x".repeat(3 << 20) + "\"}");
        // One charge for this write takes 750 ms.
        servePages(400);

        assertThat(write.isDone()).isTrue();
        write.awaitValue();
    }

    @Test
    void largePatchDoesNotWaitForItsOwnCharge() {
        client.put(BILLING, OLD_VALUE).awaitValue();
        servePages(50);

        Reply<Long> write =
                client.write(List.of(Mutation.patch(BILLING, "{\"text\":\"" + "x".repeat(3 << 20) + "\"}")));
        // One charge for this write takes 750 ms.
        servePages(400);

        assertThat(write.isDone()).isTrue();
        write.awaitValue();
    }

    @Test
    void writeKeepsItsQueuePositionAcrossASplit() {
        SimulatedClient laterWriter = createClientOf("n1", "n2", "n3");
        laterWriter.put(BILLING, OLD_VALUE).awaitValue();
        laterWriter.setPadding(() -> 3 << 20);
        startLargePuts(1);
        Reply<Long> earlierWrite = client.put(BILLING, NEW_VALUE);
        servePages(50);
        MessageHold refusals = holdMessagesTo(client.getId(), Response.ErrorResponse.class);
        operator.requestRangeSplit(PROFILE);
        servePages(200);
        assertThat(inspector.getArc(PROFILE).id())
                .isNotEqualTo(inspector.getArc(BILLING).id());
        Reply<Long> laterWrite = laterWriter.put(BILLING, OLD_VALUE);
        servePages(100);
        refusals.release();
        servePages(2000);

        assertThat(earlierWrite.awaitValue()).isLessThan(laterWrite.awaitValue());
    }

    /** With a timeout of 5 s, duplicates follow after 1.7 and 3.3 s. The puts would take 7.5 s. */
    @Test
    void queuedWriteAndItsDuplicatesAreRefusedBeforeTheTimeout() {
        List<Reply<Long>> writes = startLargePuts(10);
        servePages(4000);

        assertThat(writes).allMatch(Reply::isDone);
        assertThat(writes).extracting(Reply::findErrorCode).containsOnly(null, ErrorCode.OVERLOADED);
    }

    /** Each put delays the next one for 750 ms. */
    private List<Reply<Long>> startLargePuts(int putCount) {
        roots.add(OTHER_ROOT);
        client.put(BILLING, OLD_VALUE).awaitValue();
        client.setPadding(() -> 3 << 20);
        servePages(50);
        List<Reply<Long>> writes = IntStream.range(0, putCount)
                .mapToObj(_ -> client.put(BILLING, OLD_VALUE))
                .toList();
        servePages(50);
        return writes;
    }

    private void assertWritesWaitOutsideTheLog(Mutation mutation) {
        roots.add(OTHER_ROOT);
        client.put(OTHER_ROOT + "/profile", OLD_VALUE).awaitValue();
        servePages(50);
        ArcReplica leader = Objects.requireNonNull(inspector.findReplica("n1", ARC_ID));
        long lastIndex = leader.getRaft().getLog().getLastIndex();
        List<Reply<Long>> writes = IntStream.range(0, 10)
                .mapToObj(_ -> client.write(List.of(mutation)))
                .toList();
        while (writes.stream().noneMatch(Reply::isDone)) {
            servePages(1);
        }

        client.put(OTHER_ROOT + "/profile", NEW_VALUE).awaitValue();

        assertThat(leader.getRaft().getLog().getLastIndex() - lastIndex).isBetween(2L, 6L);
        writes.forEach(Reply::awaitValue);
    }

    private void servePages(int millis) {
        for (int count = 0; count < millis; count++) {
            client.get(OTHER_ROOT + "/profile");
            cluster.runFor(MILLISECOND);
        }
    }

    private void storeDeepDocuments() {
        for (int start = 0; start < DEEP_DOCUMENT_COUNT; start += 1000) {
            client.write(IntStream.range(start, start + 1000)
                            .mapToObj(orderId -> Mutation.put(ORDERS + "/" + orderId + "/detail", OLD_VALUE))
                            .toList())
                    .awaitValue();
        }
        client.put(ORDERS + "/" + DEEP_DOCUMENT_COUNT, NEW_VALUE).awaitValue();
    }

    private Response readOrders(ReplyChannel channel) {
        Arc arc = inspector.getArc(ORDERS);
        Scan children = new Scan(Interval.ofSubtree(inspector.getPosition(ORDERS)), false, 10, 4);
        Request read = new Request.Read(arc.id(), arc.getEpoch(), inspector.getPosition(ROOT), List.of(children));
        List<Response> responses = new ArrayList<>();
        getLoop("n1")
                .defer(() -> cluster.getNode("n1").getProcess().getEndpoint().onRequest(read, channel, responses::add));
        cluster.waitUntil("n1 answers", () -> !responses.isEmpty());
        return responses.getFirst();
    }
}
