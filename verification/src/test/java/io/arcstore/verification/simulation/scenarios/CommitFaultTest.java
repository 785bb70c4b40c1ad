package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Role;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A fault at each message of one checkout. The client retries, and the checkout takes effect exactly once. */
class CommitFaultTest extends TransactionScenario {
    /** The message that is in transit when the fault happens. It arrives only after the checkout has ended. */
    enum Message {
        PREPARE,
        VOTE,
        DECISION,
        DECISION_ACKNOWLEDGEMENT,
        PRIMARY_FINISH,
        PRIMARY_FINISHED,
        SECONDARY_FINISH,
        SECONDARY_FINISHED,
        RESULT,
        FORGET
    }

    enum Fault {
        NONE,
        DECIDER_CRASH,
        PRIMARY_CRASH,
        SECONDARY_CRASH,
        POWER_LOSS,
        DECIDER_MOVE,
        SECONDARY_MOVE,
        DECIDER_SPLIT
    }

    static Stream<Arguments> listCases() {
        return Arrays.stream(Message.values())
                .flatMap(message -> Arrays.stream(Fault.values()).map(fault -> Arguments.of(message, fault)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void checkoutTakesEffectOnce(Message message, Fault fault) {
        MessageHold hold = holdMessage(message);
        Reply<WriteResult> checkout = sendCheckout(1);
        awaitHeldMessage(hold);
        injectFault(fault, hold);

        assertThat(checkout.awaitValue().getCounterValue(STOCK_INDEX))
                .isEqualByComparingTo(Integer.toString(INITIAL_STOCK - 1));
        assertCheckout(true);
        awaitNoRows();
        healCluster();
        cluster.runFor(SECOND);
        assertCheckout(true);
    }

    private MessageHold holdMessage(Message message) {
        long deciderId = getArcId(Role.DECIDER);
        return switch (message) {
            case PREPARE -> holdCalls(CommitRequest.Prepare.class, Role.SECONDARY);
            case VOTE -> holdReplies(CommitResponse.Vote.class, Role.SECONDARY);
            case DECISION ->
                holdMessages(envelope ->
                        envelope.message() instanceof PeerMessage.Consensus(long arcId, RaftMessage.Append append)
                                && arcId == deciderId
                                && !append.entries().isEmpty());
            case DECISION_ACKNOWLEDGEMENT -> {
                long lastIndex = getMachine(Role.DECIDER).getAppliedIndex();
                yield holdMessages(envelope -> envelope.message()
                                instanceof PeerMessage.Consensus(long arcId, RaftMessage.AppendAccepted accepted)
                        && arcId == deciderId
                        && accepted.matchIndex() > lastIndex);
            }
            case PRIMARY_FINISH -> holdCalls(CommitRequest.Finish.class, Role.PRIMARY);
            case PRIMARY_FINISHED -> holdReplies(CommitResponse.Finished.class, Role.PRIMARY);
            case SECONDARY_FINISH -> holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
            case SECONDARY_FINISHED -> holdReplies(CommitResponse.Finished.class, Role.SECONDARY);
            case RESULT -> holdMessagesTo(client.getId(), Response.WriteResult.class);
            case FORGET -> holdCalls(CommitRequest.Forget.class, Role.PRIMARY);
        };
    }

    /** A move or a split happens while the step is still blocked, unless the block is that of the decider's own log. */
    private void injectFault(Fault fault, MessageHold hold) {
        if (hold.getHeldMessages().getFirst().carries(PeerMessage.Consensus.class)) {
            hold.stopCapturing();
        }
        switch (fault) {
            case NONE -> {}
            case DECIDER_CRASH -> cluster.getNode(Role.DECIDER.leaderId).kill();
            case PRIMARY_CRASH -> cluster.getNode(Role.PRIMARY.leaderId).kill();
            case SECONDARY_CRASH -> cluster.getNode(Role.SECONDARY.leaderId).kill();
            case POWER_LOSS -> restartNodes(cluster.getNodeIds());
            case DECIDER_MOVE -> moveArc(getArcId(Role.DECIDER), OTHER_NODES);
            case SECONDARY_MOVE -> moveArc(getArcId(Role.SECONDARY), OWNERS);
            // The stock goes to the new arc.
            case DECIDER_SPLIT -> splitBefore(STOCK);
        }
        hold.stopCapturing();
    }
}
