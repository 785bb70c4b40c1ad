package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.PositionCodec;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.storage.api.SavedFiles.Line;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The owners of some parts of a checkout lose log entries, and an operator accepts that. Its intents are then saved, and lock nothing. */
class TransactionLossTest extends TransactionScenario {
    private static final String SELLER_ORDER = SELLER_ORDERS + "/1";
    private static final String SHOPPER_ORDER = ORDERS + "/1";

    @Test
    void partsThatHaveLostTheirFinishSaveTheirIntentsUnderOneNumber() {
        MessageHold finishes = holdMessages(Scenario::hasFinish);
        Reply<WriteResult> checkout = sendCheckout(1);
        awaitHeldMessage(finishes);

        loseEntries(OTHER_NODES, () -> {
            finishes.release();
            checkout.awaitValue();
        });
        assertThat(awaitErrorCode(cluster.createClient().get(SELLER_ORDER))).isEqualTo(ErrorCode.UNAVAILABLE);
        acceptLoss();

        List<Line> lines = listOpenLines("n4");
        assertThat(lines)
                .extracting(line -> PositionCodec.decodePath(line.position()))
                .containsExactlyInAnyOrder(SELLER_ORDER, SHOPPER_ORDER);
        assertThat(lines).allMatch(line -> new String(line.json(), UTF_8).equals(createValue(1)));
        assertThat(lines.stream().map(line -> line.origin().transactionNumber()).distinct())
                .singleElement()
                .matches(number -> number > 0);
        assertThat(client.awaitJson(STOCK)).isEqualTo(formatCounter(INITIAL_STOCK - 1));
    }

    @Test
    void partsWhoseDeciderHasLostItsCommitSaveAndAbortTheirIntents() {
        MessageHold finishes = holdMessages(Scenario::hasFinish);
        client.setTimeout(2 * SECOND);
        loseEntries(OWNERS, () -> assertThat(awaitErrorCode(sendCheckout(1))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
        finishes.stopCapturing();

        acceptLoss();

        assertThat(listOpenLines("n4"))
                .extracting(line -> PositionCodec.decodePath(line.position()))
                .containsExactlyInAnyOrder(SELLER_ORDER, SHOPPER_ORDER);
        assertCheckout(false);
    }

    @Test
    void partsThatHaveLostAllTheirEntriesAreUnavailableUntilTheLossIsAccepted() {
        loseEntries(OTHER_NODES, () -> sendCheckout(1).awaitValue());

        assertThat(awaitErrorCode(cluster.createClient().get(SHOPPER_ORDER))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(client.awaitJson(STOCK)).isEqualTo(formatCounter(INITIAL_STOCK - 1));
        acceptLoss();
    }

    /** The history cannot express a loss, so the orders are deleted before a client reads them again. */
    @AfterEach
    void assertOrdersAreUnlocked() {
        sendTransaction(Mutation.delete(SELLER_ORDER), Mutation.delete(SHOPPER_ORDER))
                .awaitValue();
        sendCheckout(2).awaitValue();
    }

    private List<Line> listOpenLines(String nodeId) {
        return cluster.getNode(nodeId).getSavedFiles().listLines(name -> name.endsWith("-open"));
    }

    private void loseEntries(List<String> nodeIds, Runnable action) {
        cluster.runFor(SECOND);
        Map<String, Integer> startIndexes = countLogRecords(nodeIds);
        action.run();
        cluster.runFor(SECOND);
        nodeIds.forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        restartWithLostLogRecords(startIndexes, countLogRecords(nodeIds));
        checker.allowLostCommits();
        cluster.runFor(5 * SECOND);
    }

    private void acceptLoss() {
        cluster.getNodeIds().forEach(nodeId -> callNode(nodeId, new Request.DeclareNodesLost(List.of(), true)));
        cluster.awaitHealthy();
        client.setTimeout(30 * SECOND);
        awaitNoRows();
    }
}
