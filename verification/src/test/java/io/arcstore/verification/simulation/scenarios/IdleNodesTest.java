package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.raft.RaftNode;
import io.arcstore.raft.Voter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Heartbeats and failover among nodes without traffic. Durations are simulated time. */
class IdleNodesTest extends Scenario {
    private long heartbeatCount;

    @BeforeEach
    void waitUntilNodesAreIdle() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        cluster.runFor(2 * DEMOTION_NANOS);
    }

    /** Node n6 leads the controller, and so receives reports all the time. */
    @ParameterizedTest
    @ValueSource(strings = {"n2", "n6"})
    void idleNodeSendsEachPeerOneHeartbeatInThreeSeconds(String nodeId) {
        cluster.getNetwork()
                .addObserver(envelope -> heartbeatCount +=
                        envelope.senderId().equals(nodeId) && envelope.carries(PeerMessage.Heartbeat.class) ? 1 : 0);

        cluster.runFor(6 * SECOND);

        assertThat(heartbeatCount).isEqualTo(2L * (OWNERS.size() - 1));
        assertThat(inspector.findLeader(ARC_ID)).isEqualTo("n1");
    }

    @Test
    void writeSucceedsWithin300MillisecondsOfAKill() {
        cluster.getNode("n1").kill();

        assertThat(measureWriteNanos()).isLessThan(300 * MILLISECOND);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1500, 3100, 4500})
    void writeToAPausedLeaderSucceedsWithinOneSecond(long delayMillis) {
        enableUntilHealed(cluster.getNode("n1")::setPaused);
        cluster.runFor(delayMillis * MILLISECOND);

        assertThat(measureWriteNanos()).isLessThan(SECOND);
    }

    @Test
    void writeToAnIsolatedLeaderSucceedsWithinOneSecond() {
        isolateNodes("n1");

        assertThat(measureWriteNanos()).isLessThan(SECOND);
    }

    @Test
    void silentLeaderIsReplacedWithoutAnyRequest() {
        cluster.getNode("n1").cutPower();

        cluster.runFor(8 * SECOND);

        assertThat(inspector.findLeader(ARC_ID)).isIn("n2", "n3");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1000, 2000})
    void idleLeaderDemotesASilentFollowerOnTime(long delayMillis) {
        cluster.runFor(delayMillis * MILLISECOND);
        enableUntilHealed(cluster.getNode("n3")::setPaused);

        cluster.runFor(DEMOTION_NANOS + 500 * MILLISECOND);

        assertThat(getLeaderRaft().getLog().getMembership().voters()).contains(new Voter("n3", Voter.DEMOTED));
    }

    @Test
    void activeFollowerWakesItsIdleLeaderWhenAnotherFallsSilent() {
        client.getProcess().getRouter().callNode("n2", new Request.Probe(ARC_ID, null), SECOND, _ -> {});
        cluster.runFor(500 * MILLISECOND);
        enableUntilHealed(cluster.getNode("n3")::setPaused);

        cluster.runFor(1200 * MILLISECOND);

        assertThat(getLeaderRaft().getLiveVoters()).containsExactly("n1", "n2");
    }

    private RaftNode getLeaderRaft() {
        return inspector.findReplica("n1", ARC_ID).getRaft();
    }

    private long measureWriteNanos() {
        long startNanos = cluster.getEnvironment().events().getNanos();
        client.put(PROFILE, NEW_VALUE).awaitValue();
        return cluster.getEnvironment().events().getNanos() - startNanos;
    }
}
