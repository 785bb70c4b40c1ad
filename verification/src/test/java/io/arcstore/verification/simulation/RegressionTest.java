package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.raft.Entry;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.checks.ClusterChecker;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Operator;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import io.arcstore.verification.simulation.environment.Network;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Scripts for the bugs in journal/simulator-bugs.md. A seed takes another path after any change of the code, and a
 * script does not. Arc 1 is on n1 to n3, and the controller on n4 to n6.
 */
class RegressionTest {
    private static final long ARC_ID = 1;
    private static final List<String> OWNERS = List.of("n1", "n2", "n3");
    private static final String PROFILE = "users/1/profile";
    private static final String JSON = "{\"value\":1}";

    private final SimulatedCluster cluster =
            SimulatedCluster.start(Environment.create(1, null), ClusterConfig.of(6, 1));
    private final ClusterChecker checker = ClusterChecker.attachTo(cluster);
    private final Network network = cluster.getNetwork();
    private final Operator operator = cluster.getOperator();
    private final SimulatedClient client = cluster.createClient();

    @BeforeEach
    void awaitPreferredLeaders() {
        awaitLeader(ARC_ID, "n1");
        awaitLeader(Arc.CONTROLLER_ID, "n6");
    }

    @AfterEach
    void checkHistory() {
        cluster.createClient().get(PROFILE).awaitValue();
        checker.checkHistory();
    }

    @Test
    void conflictingTopologyCommitsDoNotStopTheController() {
        Reply<Long> first = operator.orderLeader(ARC_ID, "n2");
        Reply<Long> second = operator.orderLeader(ARC_ID, "n3");

        assertThat(second.awaitValue()).isGreaterThan(first.awaitValue());
    }

    @Test
    void delayedFirstAttemptDoesNotRefuseAWriteThatItsRetryApplies() {
        MessageHold firstAttempt =
                network.holdMessages(envelope -> envelope.message() instanceof Request.Write write && !write.isRetry());
        MessageHold appends = network.holdMessages(envelope -> hasEntry(envelope, _ -> true));
        Reply<Long> write = client.put(PROFILE, JSON);
        cluster.waitUntil(
                "the retry is in the log", () -> !appends.getHeldMessages().isEmpty());
        operator.requestDrain(OWNERS);
        cluster.runFor(100 * MILLISECOND);

        firstAttempt.release();
        cluster.runFor(100 * MILLISECOND);
        appends.release();

        assertThat(write.awaitValue()).isPositive();
    }

    /** The terms of recoveries are random, so the abandoned one is the higher in about half of the rounds. */
    @Test
    void diskCopyFromAnAbandonedRecoveryDoesNotOverwriteLaterWrites() {
        for (int round = 0; round < 10; round++) {
            MessageHold appends = network.holdMessages(envelope -> hasEntry(envelope, _ -> true));
            restartOwners(() -> {});
            cluster.waitUntil(
                    "a leader is elected", () -> !appends.getHeldMessages().isEmpty());
            cluster.runFor(10 * MILLISECOND);
            SimulatedNode leader =
                    cluster.getNode(appends.getHeldMessages().getFirst().senderId());
            DiskImage copy = leader.copyDisk();
            appends.stopCapturing();
            restartOwners(() -> leader.restoreDisk(DiskImage.EMPTY));
            cluster.awaitHealthy();
            String json = "{\"round\":" + round + "}";
            client.put(PROFILE, json).awaitValue();
            checker.awaitConvergence();

            restartOwners(() -> leader.restoreDisk(copy));

            assertThat(client.awaitJson(PROFILE)).isEqualTo(json);
            checker.awaitConvergence();
        }
    }

    @Test
    void arcRecoversWhenALearnerHasTheLongestLog() {
        MessageHold appends = network.holdMessages(envelope -> hasEntry(
                envelope,
                entry -> entry.membership() != null || !envelope.receiverId().equals("n4")));
        client.put(PROFILE, JSON);
        cluster.runFor(50 * MILLISECOND);
        operator.orderMove(ARC_ID, List.of("n1", "n2", "n4")).awaitValue();
        cluster.runFor(SECOND);
        appends.stopCapturing();

        restartOwners(() -> cluster.getNode("n1").restoreDisk(DiskImage.EMPTY));

        assertThat(client.awaitJson(PROFILE)).isEqualTo(JSON);
    }

    @Test
    void leaderWithAHungDocumentStoreIsReplaced() {
        cluster.getNode("n1").getProcess().getDisk().setStoreHung(true);
        client.setTimeout(10 * SECOND);
        long version = client.put(PROFILE, JSON).awaitValue();

        assertThat(client.write(List.of(Mutation.patch(PROFILE, JSON))).awaitValue())
                .isGreaterThan(version);
    }

    @Test
    void drainSucceedsWhileALeaderCannotReachTheLeaderOfTheController() {
        network.partition(List.of("n1"), List.of("n6"), false);

        operator.awaitDrain(OWNERS);

        assertThat(client.put(PROFILE, JSON).awaitCompletion().findErrorCode()).isEqualTo(ErrorCode.DRAINING);
    }

    @Test
    void transactionCommitsWhileTheLeadersOfItsPiecesCannotReachEachOther() {
        operator.orderRangeSplit(PROFILE).awaitValue();
        cluster.awaitHealthy();
        long pieceId = cluster.getInspector().getArc(PROFILE).id();
        operator.orderLeader(pieceId, "n2");
        awaitLeader(pieceId, "n2");
        network.partition(List.of("n1"), List.of("n2"), false);

        Reply<Long> write = client.write(List.of(Mutation.put("users/1/billing", JSON), Mutation.put(PROFILE, JSON)));

        assertThat(write.awaitValue()).isPositive();
    }

    private void awaitLeader(long arcId, String nodeId) {
        cluster.waitUntil(
                nodeId + " leads arc " + arcId,
                () -> nodeId.equals(cluster.getInspector().findLeader(arcId)));
    }

    private void restartOwners(Runnable whileStopped) {
        OWNERS.forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        whileStopped.run();
        OWNERS.forEach(nodeId -> cluster.getNode(nodeId).start());
    }

    private static boolean hasEntry(Envelope envelope, Predicate<Entry> predicate) {
        return envelope.message() instanceof PeerMessage.Consensus(long arcId, RaftMessage.Append append)
                && arcId == ARC_ID
                && append.entries().stream().anyMatch(predicate);
    }
}
