package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Faults while {@link #CART} has a chain of intents. Each purchase decrements equal counters, so it must return equal sums. */
class ChainFaultTest extends TransactionScenario {
    private static final String THIRD_ROOT = "users/2";
    private static final String THIRD_COUNTER = THIRD_ROOT + "/cart";

    enum Stage {
        /** The votes of the chain are delayed, so its prepares are repeated. */
        VOTE,
        /** The same, and the second of the three purchases fails in another part. */
        VOTE_WITH_FAILURE,
        FINISH
    }

    enum Fault {
        NONE,
        DECIDER_CRASH,
        CHAIN_CRASH,
        POWER_LOSS,
        DECIDER_SPLIT,
        CHAIN_SPLIT,
        CHAIN_MOVE
    }

    static Stream<Arguments> listCases() {
        return Arrays.stream(Stage.values())
                .flatMap(stage -> Arrays.stream(Fault.values()).map(fault -> Arguments.of(stage, fault)));
    }

    @BeforeEach
    void createCounter() {
        client.put(CART, formatCounter(INITIAL_STOCK)).awaitValue();
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void eachPurchaseOfAChainTakesEffectOnce(Stage stage, Fault fault) {
        MessageHold hold = stage == Stage.FINISH
                ? holdCalls(CommitRequest.Finish.class, Role.PRIMARY)
                : holdReplies(CommitResponse.Prepared.class, Role.PRIMARY);
        List<Reply<WriteResult>> replies = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            Mutation order = Mutation.put(SELLER_ORDERS + "/" + index, OLD_VALUE);
            replies.add(sendPurchase(stage == Stage.VOTE_WITH_FAILURE && index == 1 ? order.withIfVersion(1) : order));
            awaitChainLength(index + 1);
        }
        hold.stopCapturing();
        injectFault(fault);

        if (stage == Stage.VOTE_WITH_FAILURE) {
            assertThat(awaitErrorCode(replies.remove(1))).isEqualTo(ErrorCode.CONDITION_FAILED);
        }
        assertSerialSums(replies);
        hold.release();
        awaitNoRows();
        assertThat(client.awaitJson(CART)).isEqualTo(formatCounter(INITIAL_STOCK - replies.size()));
    }

    @Test
    void purchasesThatTwoChainsOrderDifferentlyBothCommit() {
        roots.add(THIRD_ROOT);
        client.put(THIRD_COUNTER, formatCounter(INITIAL_STOCK)).awaitValue();
        MessageHold prepare = holdCalls(CommitRequest.Prepare.class, Role.PRIMARY);
        Reply<WriteResult> first = sendPurchase(createIncrement(THIRD_COUNTER, -1));
        awaitHeldMessage(prepare);
        prepare.stopCapturing();
        cluster.runFor(10 * MILLISECOND);
        Reply<WriteResult> second = sendPurchase(createIncrement(THIRD_COUNTER, -1));
        awaitChainLength(1);
        prepare.release();
        awaitChainLength(2);

        assertSerialSums(List.of(first, second));
        assertThat(sumCounters("transaction_restarts")).isPositive();
        assertThat(List.of(first.awaitValue(), second.awaitValue()))
                .allMatch(result -> result.getCounterValue(2).compareTo(result.getCounterValue(1)) == 0);
    }

    @Test
    void successorDoesNotMatchTheVersionThatItsPredecessorReplaces() {
        long version = client.put(CART, formatCounter(INITIAL_STOCK)).awaitValue();
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.PRIMARY);
        Mutation[] purchase = {
            createIncrement(STOCK, -1), createIncrement(CART, -1).withIfVersion(version)
        };
        Reply<WriteResult> first = sendTransaction(purchase);
        awaitHeldMessage(finishes);
        Reply<WriteResult> second = sendTransaction(purchase);
        assertUnanswered(second, "the purchase with the old version");
        finishes.release();

        assertSerialSums(List.of(first));
        assertThat(awaitErrorCode(second)).isEqualTo(ErrorCode.CONDITION_FAILED);
    }

    private void injectFault(Fault fault) {
        switch (fault) {
            case NONE -> {}
            case DECIDER_CRASH -> cluster.getNode(Role.DECIDER.leaderId).kill();
            case CHAIN_CRASH -> cluster.getNode(Role.PRIMARY.leaderId).kill();
            case POWER_LOSS -> restartNodes(cluster.getNodeIds());
            case DECIDER_SPLIT -> splitBefore(STOCK);
            case CHAIN_SPLIT -> splitBefore(CART);
            case CHAIN_MOVE -> moveArc(getArcId(Role.PRIMARY), OTHER_NODES);
        }
    }

    private Reply<WriteResult> sendPurchase(Mutation lastMutation) {
        return sendTransaction(createIncrement(STOCK, -1), createIncrement(CART, -1), lastMutation);
    }

    private void awaitChainLength(int intentCount) {
        cluster.waitUntil(
                "the counter has " + intentCount + " intents",
                () -> getRows(Role.PRIMARY).listIntents().stream()
                                .filter(intent -> intent.primary().equals(inspector.getPosition(CART)))
                                .count()
                        == intentCount);
    }

    private static void assertSerialSums(List<Reply<WriteResult>> replies) {
        List<WriteResult> results = replies.stream().map(Reply::awaitValue).toList();
        assertThat(results).allMatch(result -> result.getCounterValue(0).compareTo(result.getCounterValue(1)) == 0);
        assertThat(results.stream().map(result -> result.getCounterValue(1).intValueExact()))
                .doesNotHaveDuplicates()
                .allMatch(sum -> sum < INITIAL_STOCK && sum >= INITIAL_STOCK - replies.size());
    }
}
