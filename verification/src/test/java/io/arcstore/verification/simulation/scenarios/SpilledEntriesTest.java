package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A snapshot replaces the state machine of n1, which has spilled entries for a move to a temporary file that is damaged. */
class SpilledEntriesTest extends Scenario {
    @BeforeEach
    void beginRebuildOfLeader() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        client.setPadding(() -> 1 << 14);
        for (int index = 0; index < 10; index++) {
            client.put(ORDERS + "/" + index, createValue(index)).awaitValue();
        }
        cluster.runFor(2 * SECOND);
        holdMessages(envelope -> envelope.carries(RaftMessage.TimeoutNow.class));
        MessageHold chunks = holdMessagesTo("n4", PeerMessage.SnapshotChunk.class);
        operator.requestMove(ARC_ID, List.of("n1", "n2", "n4")).awaitValue();
        awaitHeldMessage(chunks);
        for (int index = 0; index < 3; index++) {
            client.put(BILLING, createValue(index)).awaitValue();
        }
        ArcReplica leader = inspector.findReplica("n1", ARC_ID);
        RaftLog log = leader.getRaft().getLog();
        cluster.waitUntil("n1 has spilled entries", () -> log.getSpilledIndex() > log.getBaseIndex());
        getDisk("n1").getLog().damageTemporaryFiles();
        MessageHold rebuildChunks = holdMessagesTo("n1", PeerMessage.SnapshotChunk.class);
        callNode("n1", new RepairRequest.ReportDivergence(ARC_ID, getLostInterval()));
        awaitHeldMessage(rebuildChunks);
        rebuildChunks.release();
        // The installation takes less than the polling interval of waitUntil.
        for (int step = 0; step < 10_000 && leader.findMachine() != null; step++) {
            cluster.runFor(MILLISECOND / 10);
        }
        assertThat(leader.findMachine()).isNull();
    }

    @Test
    void replicaWithoutAStateMachinePreparesASalvage() {
        assertThat(callWithoutDelay(new RepairRequest.PrepareReplay(ARC_ID, 1, List.of(getLostInterval()))))
                .isInstanceOf(RepairResponse.OutcomeList.class);
    }

    @Test
    void replicaWithoutAStateMachineAcceptsAnOverride() {
        assertThat(callWithoutDelay(new Request.DeclareNodesLost(List.of(), true)))
                .isEqualTo(new Response.Done());
    }

    /** A request over the network could arrive after the next maintenance. */
    private Response callWithoutDelay(Request request) {
        List<Response> responses = new ArrayList<>();
        getLoop("n1")
                .execute(() -> cluster.getNode("n1").getProcess().getEndpoint().onRequest(request, responses::add));
        cluster.waitUntil("n1 answers", () -> !responses.isEmpty());
        return responses.getFirst();
    }

    private Interval getLostInterval() {
        return Interval.ofDocument(inspector.getPosition(PROFILE));
    }
}
