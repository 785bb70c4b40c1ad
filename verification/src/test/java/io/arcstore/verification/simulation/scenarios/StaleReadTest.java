package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.raft.RaftMessage;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StaleReadTest extends Scenario {
    @Test
    void delayedProbeRepliesDoNotConfirmALaterRead() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        SimulatedClient reader = createClientOf("n1");
        enableUntilHealed(getLoop("n1")::setClockFrozen);
        MessageHold oldReplies = holdMessagesTo("n1", PeerMessage.ReadProbeReply.class);
        Reply<Page> earlierRead = reader.get(PROFILE);
        awaitHeldMessage(oldReplies);
        isolateNodes("n1");
        createClientOf("n2", "n3").put(PROFILE, NEW_VALUE).awaitValue();

        Reply<Page> laterRead = reader.get(PROFILE);
        cluster.runFor(SECOND);
        oldReplies.release();

        assertThat(awaitValues(earlierRead)).containsExactly(OLD_VALUE);
        assertThat(laterRead.isDone()).isFalse();
        healCluster();
        assertThat(awaitValues(laterRead)).containsExactly(NEW_VALUE);
    }

    @ParameterizedTest
    @EnumSource
    void leaderThatWakesAfterAMinuteServesNothingStale(ArcChange change) {
        wakeDeposedLeader(() -> changeArc(change));
    }

    @Test
    void leaderThatWakesAfterAClockJumpServesNothingStale() {
        wakeDeposedLeader(() -> getLoop("n1").jumpClock(3600 * SECOND, -86_400_000));
    }

    @Test
    void leaderWhoseClockMissedThePauseServesNothingStale() {
        enableUntilHealed(getLoop("n1")::setClockFrozen);
        wakeDeposedLeader(() -> {});
    }

    @Test
    void laggingFollowerWaitsForTheWriteThatItsConfirmingVoterHolds() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        checker.awaitConvergence();
        holdMessagesTo("n3", RaftMessage.Append.class);
        client.put(PROFILE, NEW_VALUE).awaitValue();

        Reply<Page> read = createClientOf("n3").get(PROFILE);
        cluster.waitUntil("n3 has the read", () -> getCounter("n3", "leaderless_reads") > 0);
        cluster.runFor(100 * MILLISECOND);
        healCluster();

        assertThat(awaitValues(read)).containsExactly(NEW_VALUE);
    }

    /** The leader finds a read and a write in its socket, and no consensus message tells it of its successor. */
    private void wakeDeposedLeader(Runnable duringPause) {
        long oldVersion = client.put(PROFILE, OLD_VALUE).awaitValue();
        SimulatedClient staleClient = createClientOf("n1");
        getLoop("n1").setPaused(true);
        holdMessagesTo("n1", PeerMessage.Consensus.class);
        cluster.runFor(60 * SECOND);
        duringPause.run();
        createClientOf("n2", "n3", "n4", "n5", "n6").put(PROFILE, NEW_VALUE).awaitValue();

        Reply<Page> read = staleClient.get(PROFILE);
        Reply<Long> write = staleClient.write(List.of(Mutation.delete(PROFILE).withIfVersion(oldVersion)));
        cluster.runFor(2 * MILLISECOND);
        getLoop("n1").setPaused(false);
        cluster.runFor(100 * MILLISECOND);
        healCluster();

        assertThat(awaitValues(read)).containsExactly(NEW_VALUE);
        assertThat(awaitErrorCode(write)).isEqualTo(ErrorCode.CONDITION_FAILED);
    }
}
