package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client reaches the followers n2 and n3, but not the leader n1. */
class WriteRelayTest extends Scenario {
    private SimulatedClient writer;

    @BeforeEach
    void writeThroughAFollower() {
        writer = createClientOf("n2", "n3");
        writer.put(PROFILE, OLD_VALUE).awaitValue();
    }

    @Test
    void laterWritesNeitherWaitNorQueue() {
        long startNanos = getNanos();

        List<Reply<Long>> writes = IntStream.range(0, 50)
                .mapToObj(id -> writer.put(ORDERS + "/" + id, NEW_VALUE))
                .toList();
        writes.forEach(Reply::awaitValue);

        assertThat(getNanos() - startNanos).isLessThan(30 * MILLISECOND);
        assertThat(inspector.findLeader(ARC_ID)).isEqualTo("n1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2", "n3"})
    void writeTakesEffectOnceIfANodeFailsBeforeTheRelayedAnswer(String failedNodeId) {
        MessageHold replies = holdMessages(envelope -> envelope.senderId().equals("n1")
                && envelope.message() instanceof PeerMessage.CallReply reply
                && reply.response() instanceof Response.WriteResult);
        Reply<Long> write = writer.put(PROFILE, NEW_VALUE);
        awaitHeldMessage(replies);
        replies.stopCapturing();
        client.delete(PROFILE).awaitValue();

        cluster.getNode(failedNodeId).kill();

        assertThat(awaitErrorCode(write)).isNull();
        assertThat(client.awaitJson(PROFILE)).isNull();
    }

    @Test
    void writesGoToTheLeaderOnceItAnswers() {
        healCluster();
        writer.put(PROFILE, OLD_VALUE).awaitValue();
        cluster.runFor(SECOND);
        writer.put(PROFILE, OLD_VALUE).awaitValue();
        cluster.runFor(SECOND);
        MessageHold relayed = holdMessages(envelope -> hasCall(envelope, Request.Write.class));

        writer.put(PROFILE, NEW_VALUE).awaitValue();

        assertThat(relayed.getHeldMessages()).isEmpty();
    }

    /** On a slow link, a second copy would delay the first. */
    @Test
    void largeWriteThatIsPendingAtAFollowerIsNotCopiedWhenTheLeaderAnswers() {
        MessageHold relayed = cluster.getNetwork().holdMessages(envelope -> hasCall(envelope, Request.Write.class));
        writer.setPadding(() -> 1 << 13);
        Reply<Long> write = writer.put(PROFILE, NEW_VALUE);
        awaitHeldMessage(relayed);
        long writeCount = getCounter("n1", "writes");

        healCluster();
        cluster.runFor(5 * SECOND);

        assertThat(getCounter("n1", "writes")).as("writes on the leader").isEqualTo(writeCount);
        relayed.release();
        write.awaitValue();
    }

    @Test
    void largeWriteThatAFollowerHasLostGoesToTheLeader() {
        MessageHold relayed = cluster.getNetwork().holdMessages(envelope -> hasCall(envelope, Request.Write.class));
        writer.setPadding(() -> 1 << 13);
        Reply<Long> write = writer.put(PROFILE, NEW_VALUE);
        awaitHeldMessage(relayed);

        healCluster();

        assertThat(awaitErrorCode(write)).isNull();
    }

    /** The clocks of the connection, the follower and the leader all differ. */
    @ParameterizedTest
    @ValueSource(longs = {900, 1100})
    void delayedCopyTakesEffectOnlyBeforeItsDeadline(long delayMillis) {
        getLoop("n2").jumpClock(3600 * SECOND, 0);
        cluster.runFor(5 * SECOND);
        cluster.awaitHealthy();
        awaitLeader(ARC_ID, "n1");
        MessageHold relayed = holdMessages(envelope -> hasCall(envelope, Request.Write.class));
        Arc arc = inspector.getArc(BILLING);
        Mutation deletion =
                new Mutation(Mutation.Kind.DELETE, inspector.getPosition(BILLING), new byte[0], Mutation.ANY_VERSION);
        RequestId id = new RequestId(7, 1);
        Request write = new Request.Write(
                        arc.id(), arc.getEpoch(), id, 0, false, false, inspector.getPosition(ROOT), List.of(deletion))
                .withUnreachableLeader("n1")
                .withDeadline(FixedClockChannel.CLOCK_MILLIS + 1000);
        getLoop("n2")
                .execute(() -> cluster.getNode("n2")
                        .getProcess()
                        .getEndpoint()
                        .onRequest(write, new FixedClockChannel(), _ -> {}));
        awaitHeldMessage(relayed);

        cluster.runFor(delayMillis * MILLISECOND);
        relayed.release();
        cluster.runFor(SECOND);

        assertThat(inspector
                                .findReplica("n1", ARC_ID)
                                .findMachine()
                                .getResults()
                                .find(id)
                        != null)
                .as("whether the write was applied")
                .isEqualTo(delayMillis < 1000);
    }

    private static final class FixedClockChannel implements ReplyChannel {
        static final long CLOCK_MILLIS = 77_000_000;

        @Override
        public boolean hasCapacity() {
            return true;
        }

        @Override
        public long getClockMillis() {
            return CLOCK_MILLIS;
        }
    }
}
