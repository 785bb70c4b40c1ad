package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.Request;
import io.arcstore.routing.Page;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import io.arcstore.verification.simulation.environment.NetworkConditions;
import org.junit.jupiter.api.Test;

/** Reads from the leader whose confirming voter the client probes. */
class TentativeReadTest extends Scenario {
    private static final int WARM_UP_READS = 200;

    @Test
    void readNeedsNoMessageBetweenTheOwners() {
        enableTentativeReads();
        isolateNodes("n1");

        Reply<Page> read = client.get(PROFILE);

        assertThat(awaitValues(read)).containsExactly(OLD_VALUE);
        assertThat(read.awaitValue().nodes()).hasSize(2).startsWith("n1");
    }

    @Test
    void silentConfirmingVotersAreReplacedByAnOrdinaryRead() {
        enableTentativeReads();
        MessageHold probes = holdMessages(envelope -> envelope.carries(Request.Probe.class));

        Reply<Page> read = client.get(PROFILE);
        cluster.runFor(100 * MILLISECOND);

        assertThat(probes.getHeldMessages()).extracting(Envelope::receiverId).containsExactlyInAnyOrder("n2", "n3");
        assertThat(read.isDone()).isTrue();
        assertThat(awaitValues(read)).containsExactly(OLD_VALUE);
    }

    @Test
    void resultOfADeposedLeaderIsRejectedByTheTermOfTheConfirmingVoter() {
        readFromDeposedLeader(ArcChange.NONE);
    }

    @Test
    void confirmingVoterWithoutAReplicaConfirmsNothing() {
        readFromDeposedLeader(ArcChange.MOVE);
    }

    private void readFromDeposedLeader(ArcChange change) {
        enableTentativeReads();
        enableUntilHealed(getLoop("n1")::setClockFrozen);
        holdMessages(envelope ->
                envelope.receiverId().equals("n1") && !envelope.senderId().equals(client.getId()));
        cluster.runFor(2 * DEMOTION_NANOS);
        changeArc(change);
        createClientOf("n2", "n3", "n4", "n5", "n6").put(PROFILE, NEW_VALUE).awaitValue();
        cluster.runFor(SECOND);
        long tentativeCount = getCounter("n1", "tentative_reads");

        assertThat(awaitValues(client.get(PROFILE))).containsExactly(NEW_VALUE);
        assertThat(getCounter("n1", "tentative_reads")).isEqualTo(tentativeCount + 1);
    }

    private void enableTentativeReads() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        enableUntilHealed(isSlow -> cluster.getNetwork()
                .setConditions(
                        isSlow ? new NetworkConditions(4 * MILLISECOND, 0, 0, 0, 0) : NetworkConditions.HEALTHY));
        for (int count = 0; count < WARM_UP_READS; count++) {
            client.get(PROFILE).awaitValue();
        }
        assertThat(getCounter("n1", "tentative_reads")).isPositive();
    }
}
