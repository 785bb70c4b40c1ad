package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.raft.RaftMessage;
import io.arcstore.routing.Page;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of a client that reaches only the followers: n2 answers tentatively, and the client probes n3. */
class FollowerReadTest extends Scenario {
    private static final int WARM_UP_READS = 5;

    @Test
    void twoFollowersServeAReadWithoutAMessageBetweenOwners() {
        SimulatedClient reader = createReader();
        holdMessages(envelope -> envelope.message() instanceof PeerMessage);

        Reply<Page> read = reader.get(PROFILE);
        cluster.runFor(3 * MILLISECOND);

        assertThat(read.isDone()).isTrue();
        assertThat(awaitValues(read)).containsExactly(OLD_VALUE);
        assertThat(read.awaitValue().nodes()).containsExactly("n2", "n3");
    }

    @Test
    void writeToAnotherRootDoesNotDelayALaggingReader() {
        SimulatedClient reader = createReader();
        holdMessagesTo("n2", RaftMessage.Append.class);
        writeOtherRoot(1);

        assertThat(reader.get(PROFILE).awaitValue().nodes()).containsExactly("n2", "n3");
    }

    /** A probe searches fewer than 100 committed entries. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void entryInTheProbedLogRejectsTheResultOfALaggingReader(int laterWriteCount) {
        SimulatedClient reader = createReader();
        holdMessagesTo("n2", RaftMessage.Append.class);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        writeOtherRoot(laterWriteCount);

        assertRejectsOldValue(reader);
    }

    @Test
    void entryThatTheProbedVoterDoesNotKnowAsCommittedRejectsTheResult() {
        SimulatedClient reader = createReader();
        holdMessagesTo("n2", RaftMessage.Append.class);
        holdCommitAnnouncements("n3");
        client.put(PROFILE, NEW_VALUE).awaitValue();

        assertRejectsOldValue(reader);
    }

    @Test
    void readerWaitsForAnEntryThatOnlyItsOwnLogHas() {
        SimulatedClient reader = createReader();
        holdMessagesTo("n3", RaftMessage.Append.class);
        holdCommitAnnouncements("n2");
        client.put(PROFILE, NEW_VALUE).awaitValue();

        assertThat(readUntilHealed(reader)).containsExactly(NEW_VALUE);
    }

    @Test
    void probedVoterOnAnOldDiskConfirmsNothing() {
        SimulatedClient reader = createReader();
        DiskImage image = cluster.getNode("n3").copyDisk();
        holdMessagesTo("n2", PeerMessage.Consensus.class);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        holdMessagesTo("n3", PeerMessage.Consensus.class);
        restartNodes(List.of("n3"), () -> cluster.getNode("n3").restoreDisk(image));
        cluster.runFor(SECOND);

        Reply<Page> reconnectingRead = reader.get(PROFILE);
        cluster.runFor(100 * MILLISECOND);

        assertRejectsOldValue(reader);
        assertThat(awaitValues(reconnectingRead)).containsExactly(NEW_VALUE);
    }

    /** Neither log has the write, which the new owners have committed. */
    @Test
    void membershipInTheProbedLogRejectsTheResult() {
        SimulatedClient reader = createReader();
        enableUntilHealed(getLoop("n2")::setClockFrozen);
        holdMessages(envelope ->
                envelope.receiverId().equals("n2") && !envelope.senderId().equals(reader.getId()));
        moveArc(ARC_ID, List.of("n3", "n4", "n5"));
        cluster.runFor(SECOND);
        isolateNodes("n3");
        createClientOf("n4", "n5", "n6").put(PROFILE, NEW_VALUE).awaitValue();

        assertRejectsOldValue(reader);
    }

    @Test
    void delayedProbeResultDoesNotConfirmALaterRead() {
        SimulatedClient reader = createReader();
        MessageHold results = holdMessages(envelope ->
                envelope.senderId().equals("n3") && envelope.receiverId().equals(reader.getId()));
        Reply<Page> earlierRead = reader.get(PROFILE);
        awaitHeldMessage(results);
        holdMessagesTo("n2", RaftMessage.Append.class);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        holdMessagesTo("n3", Request.Probe.class);

        Reply<Page> laterRead = reader.get(PROFILE);
        results.release();

        assertThat(awaitValues(laterRead)).containsExactly(NEW_VALUE);
        earlierRead.awaitValue();
    }

    private SimulatedClient createReader() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        checker.awaitConvergence();
        SimulatedClient reader = createClientOf("n2", "n3");
        for (int count = 0; count < WARM_UP_READS; count++) {
            reader.get(PROFILE).awaitValue();
        }
        return reader;
    }

    private void writeOtherRoot(int writeCount) {
        roots.add("users/2");
        for (int count = 0; count < writeCount; count++) {
            client.put("users/2/profile", createValue(count)).awaitValue();
        }
    }

    private void holdCommitAnnouncements(String nodeId) {
        holdMessages(envelope -> envelope.receiverId().equals(nodeId)
                && envelope.carries(RaftMessage.Append.class)
                && !hasEntry(envelope, _ -> true));
    }

    private void assertRejectsOldValue(SimulatedClient reader) {
        long tentativeCount = getCounter("n2", "tentative_reads");
        assertThat(readUntilHealed(reader)).containsExactly(NEW_VALUE);
        assertThat(getCounter("n2", "tentative_reads")).isGreaterThan(tentativeCount);
    }

    private List<String> readUntilHealed(SimulatedClient reader) {
        Reply<Page> read = reader.get(PROFILE);
        cluster.runFor(100 * MILLISECOND);
        healCluster();
        return awaitValues(read);
    }
}
