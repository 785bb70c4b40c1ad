package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Request;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node stops coordinating a read whose call has ended. The read needs 160 sequential scans of at least 20 ms each. */
class AbandonedReadTest extends Scenario {
    private static final ClusterConfig CONFIG = ClusterConfig.of(3, 1);
    private static final int DOCUMENT_COUNT = 16;
    private static final List<SubringQuery> QUERIES = IntStream.range(0, 40)
            .mapToObj(index -> SubringQuery.ofDescendants(ORDERS, 1, 100 + index, false))
            .toList();

    AbandonedReadTest() {
        super(CONFIG.withOptions(CONFIG.options()
                .withMemory(CONFIG.options()
                        .memory()
                        .withCacheAndLogBytes(1 << 10, 1 << 20)
                        .withSmallReplyBytes(16 << 10))));
    }

    @BeforeEach
    void createStripes() {
        operator.requestStripeSplit(ORDERS, 4).awaitValue();
        cluster.awaitHealthy();
        client.getProcess().getRouter().adoptTopology(cluster.getTopology());
        client.getProcess().refusePartitionSteps();
        client.setPadding(() -> 1 << 10);
        IntStream.range(0, DOCUMENT_COUNT)
                .forEach(id -> client.put(ORDERS + "/" + id, OLD_VALUE).awaitValue());
        cluster.runFor(2 * SECOND);
        OWNERS.forEach(
                nodeId -> enableUntilHealed(isSlow -> getDisk(nodeId).setAddedLatency(isSlow ? 20 * MILLISECOND : 0)));
    }

    @Test
    void readEndsAtTheTimeoutOfItsCallAlthoughNoCancellationArrives() {
        holdMessages(envelope -> envelope.carries(Request.CancelRead.class));
        client.setTimeout(SECOND);

        assertThat(awaitErrorCode(client.read(QUERIES))).isEqualTo(ErrorCode.UNAVAILABLE);

        assertNoFurtherReads();
    }

    @Test
    void hedgedAttemptsEndWhenTheirCallIsAnswered() {
        client.setTimeout(30 * SECOND);
        MessageHold lateAttempt = holdMessagesTo("n3", Request.Read.class);
        Reply<Page> read = client.read(QUERIES);
        awaitHeldMessage(lateAttempt);
        cluster.runFor(2 * SECOND);
        assertThat(read.isDone()).isFalse();
        lateAttempt.release();

        assertThat(awaitValues(read)).hasSize(QUERIES.size() * DOCUMENT_COUNT);

        assertNoFurtherReads();
    }

    /** The scans that are in progress when the call ends have 200 ms to finish. */
    private void assertNoFurtherReads() {
        cluster.runFor(200 * MILLISECOND);
        long readCount = countReads();
        cluster.runFor(5 * SECOND);
        assertThat(countReads()).as("sum of the counter reads").isEqualTo(readCount);
    }

    private long countReads() {
        return OWNERS.stream().mapToLong(nodeId -> getCounter(nodeId, "reads")).sum();
    }
}
