package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.PeerMessage;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class EmptyReplicaTermTest extends Scenario {
    @Test
    void successorOfADiscardedLogKeepsItsTerm() {
        RaftLog log = getRaftLog("n2");

        assertThat(log.createEmptySuccessor().getCurrentTerm())
                .as("the term of the successor log")
                .isPositive()
                .isEqualTo(log.getCurrentTerm());
    }

    /** At every step, at least one disk holds all acknowledged writes. Recovery terms are random, so the test repeats. */
    @Test
    void emptyReplicaKeepsItsStoredTermAcrossARestart() {
        for (int round = 0; round < 10; round++) {
            SimulatedNode survivor = cluster.getNode("n1");
            DiskImage beforeRecovery = survivor.copyDisk();

            // n2 and n3 start with empty disks, and store the term of their votes for n1, but install no snapshot.
            MessageHold chunks = holdMessages(envelope -> envelope.carries(PeerMessage.SnapshotChunk.class));
            restartNodes(
                    OWNERS,
                    () -> List.of("n2", "n3")
                            .forEach(nodeId -> cluster.getNode(nodeId).restoreDisk(DiskImage.EMPTY)));
            awaitHeldMessage(chunks);
            cluster.runFor(50 * MILLISECOND);
            DiskImage afterRecovery = survivor.copyDisk();
            chunks.stopCapturing();

            // The disks of n2 and n3 are not modified from here on.
            restartNodes(OWNERS, () -> survivor.restoreDisk(beforeRecovery));
            cluster.awaitHealthy();
            String json = "{\"round\":" + round + "}";
            client.put(PROFILE, json).awaitValue();
            checker.awaitConvergence();

            restartNodes(OWNERS, () -> survivor.restoreDisk(afterRecovery));

            assertThat(client.awaitJson(PROFILE))
                    .as("the document in round %d", round)
                    .isEqualTo(json);
            checker.awaitConvergence();
        }
    }

    /** The voters receive no entry of the new term, so only their hard state records it. */
    @Test
    void voterKeepsATermWithoutEntriesAcrossARestart() {
        long previousTerm = getRaftLog("n1").getCurrentTerm();
        MessageHold appends = holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.Consensus(long arcId, RaftMessage.Append append)
                        && arcId == ARC_ID
                        && append.term() > previousTerm);
        restartNodes(OWNERS);
        awaitHeldMessage(appends);
        MessageHold consensus = holdMessages(envelope -> envelope.message() instanceof PeerMessage.Consensus);
        cluster.runFor(2 * SECOND);
        List<Long> expectedTerms = listOwnerTerms();

        restartNodes(OWNERS);

        assertThat(listOwnerTerms()).as("the terms after the restart").isEqualTo(expectedTerms);
        consensus.release();
        appends.release();
    }

    /** Unlike that of a recovery, the term of an ordinary election is in no slice of the log. */
    @Test
    void voterKeepsTheTermOfAnOrdinaryElectionAcrossAProcessRestart() {
        long previousTerm = getRaftLog("n1").getCurrentTerm();
        MessageHold appends = holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.Consensus(long arcId, RaftMessage.Append append)
                        && arcId == ARC_ID
                        && append.term() > previousTerm);
        cluster.getNode("n1").kill();
        awaitHeldMessage(appends);
        String voterId = appends.getHeldMessages().getFirst().senderId().equals("n2") ? "n3" : "n2";
        holdMessages(envelope -> envelope.message() instanceof PeerMessage.Consensus);
        cluster.runFor(SECOND);
        long expectedTerm = getRaftLog(voterId).getCurrentTerm();

        cluster.getNode(voterId).kill();
        cluster.getNode(voterId).start();

        assertThat(getRaftLog(voterId).getCurrentTerm())
                .as("the term after the restart")
                .isEqualTo(expectedTerm);
    }

    private List<Long> listOwnerTerms() {
        return OWNERS.stream()
                .map(nodeId -> getRaftLog(nodeId).getCurrentTerm())
                .toList();
    }

    private RaftLog getRaftLog(String nodeId) {
        cluster.waitUntil(nodeId + " has opened its replica", () -> inspector.findReplica(nodeId, ARC_ID) != null);
        return inspector.findReplica(nodeId, ARC_ID).getRaft().getLog();
    }
}
