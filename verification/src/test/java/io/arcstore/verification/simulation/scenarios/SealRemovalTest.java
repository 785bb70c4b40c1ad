package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Response;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A partition that logs change sets removes its seals. It is on n4 to n6, and the coordinator arc holds order 1. */
class SealRemovalTest extends ChangeSetScenario {
    private static final String NEW_ORDER = ORDERS + "/35";

    @Test
    void putInvalidatesTheSealWithoutTheOldProtocol() {
        SimulatedClient reader = createSealReader();
        holdMessages(envelope -> hasCall(envelope, PartitionRequest.UnsealPartition.class));

        client.put(NEW_ORDER, NEW_VALUE).awaitValue();

        assertLastOrder(reader, NEW_VALUE);
    }

    @Test
    void sealAfterTheInvalidationNeedsAnother() {
        SimulatedClient reader = createSealReader();
        MessageHold confirmations = holdMessages(envelope -> OWNERS.contains(envelope.senderId())
                && OTHER_NODES.contains(envelope.receiverId())
                && envelope.message() instanceof PeerMessage.CallReply reply
                && reply.response() instanceof Response.Done);
        client.setTimeout(30 * SECOND);
        // The delay before the next request for a seal passes.
        cluster.runFor(5 * SECOND);
        Reply<Long> put = client.put(NEW_ORDER, NEW_VALUE);
        awaitHeldMessage(confirmations);
        MessageHold repetitions = holdMessages(envelope -> hasCall(envelope, PartitionRequest.InvalidateSeals.class));
        awaitSkippedSeal(reader, 0);

        confirmations.release();
        cluster.runFor(50 * MILLISECOND);

        assertLastOrder(reader, put.isDone() ? NEW_VALUE : OLD_VALUE);
        repetitions.release();
        put.awaitValue();
        assertLastOrder(reader, NEW_VALUE);
    }

    /** Returns a client whose coordinator, n1, skips the sealed partition. */
    private SimulatedClient createSealReader() {
        client.put(ORDERS + "/1", OLD_VALUE).awaitValue();
        moveArc(splitBefore(ORDERS + "/30"), OTHER_NODES);
        SimulatedClient reader = createDelegatingClientOf("n1");
        awaitSkippedSeal(reader, 300 * MILLISECOND);
        return reader;
    }

    private void awaitSkippedSeal(SimulatedClient reader, long readIntervalNanos) {
        long skippedCount = getCounter("n1", "sealed_scans_skipped");
        cluster.waitUntil("the coordinator skips a sealed partition", () -> {
            assertLastOrder(reader, OLD_VALUE);
            cluster.runFor(readIntervalNanos);
            return getCounter("n1", "sealed_scans_skipped") > skippedCount;
        });
    }

    private static void assertLastOrder(SimulatedClient reader, String expectedValue) {
        assertThat(awaitValues(reader.read(List.of(SubringQuery.ofDescendants(ORDERS, 1, 1, true)))))
                .as("the last order")
                .containsExactly(expectedValue);
    }
}
