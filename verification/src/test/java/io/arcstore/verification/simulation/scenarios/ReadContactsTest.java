package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.raft.RaftMessage;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which nodes a read of a split root contacts, and which it reports. */
class ReadContactsTest extends Scenario {
    private static final List<SubringQuery> PAGE =
            List.of(SubringQuery.ofDocument(BILLING), SubringQuery.ofDocument(PROFILE));

    @Test
    void delegatedPageListsTheNodesThatTheClientCalledBefore() {
        createRemotePartition();
        MessageHold replies = holdMessages(envelope -> OTHER_NODES.contains(envelope.senderId())
                && envelope.receiverId().equals(client.getId()));

        Page page = client.read(PAGE).awaitValue();

        assertThat(replies.getHeldMessages()).isNotEmpty();
        assertThat(page.nodes()).containsAll(OTHER_NODES);
    }

    /** Only the missing reply of the first coordinating node could name the partition, which the final result does not need. */
    @Test
    void pageListsTheNodesThatAnAbandonedCoordinatorCalled() {
        createRemotePartition();
        client.getProcess().refusePartitionSteps();
        MessageHold scans = holdMessages(
                envelope -> OTHER_NODES.contains(envelope.senderId()) && envelope.carries(PeerMessage.CallReply.class));
        Reply<Page> read = client.read(List.of(SubringQuery.ofDescendants(ROOT, 2, 50, false)));
        awaitHeldMessage(scans);
        String scanningNodeId = inspector.findLeader(inspector.getArc(PROFILE).id());
        client.write(IntStream.range(0, 60)
                .mapToObj(id -> Mutation.put(ORDERS + "/" + id, NEW_VALUE))
                .toList());

        assertThat(read.awaitValue().nodes()).as("nodes of the page").contains(scanningNodeId);
    }

    @Test
    void pageWithAnUnansweredScanListsNoOwnerThatTookNoPart() {
        createRemotePartition();
        partitionHosts(List.of(client.getId()), List.of("n6"));
        for (int index = 0; index < 10; index++) {
            client.read(PAGE).awaitValue();
            cluster.runFor(100 * MILLISECOND);
        }
        AtomicBoolean isHeld = new AtomicBoolean();
        holdMessages(envelope -> OTHER_NODES.contains(envelope.senderId())
                && envelope.message() instanceof Response.ReadResult
                && !isHeld.getAndSet(true));
        long requestCount = getCounter("n6", "reads") + getCounter("n6", "read_confirmations");

        Page page = client.read(PAGE).awaitValue();

        assertThat(isHeld).isTrue();
        assertThat(getCounter("n6", "reads") + getCounter("n6", "read_confirmations"))
                .isEqualTo(requestCount);
        assertThat(page.nodes()).contains("n4", "n5").doesNotContain("n6");
    }

    /** The leadership moves to n6 and back while the read waits. See journal/nodes-of-repeated-read.md. */
    @Test
    void pageListsAnInterimLeaderExactlyIfItGotAScan() {
        createRemotePartition();
        long arcId = inspector.getArc(PROFILE).id();
        awaitLeader(arcId, "n4");
        partitionHosts(List.of(client.getId()), List.of("n6"));
        for (int index = 0; index < 10; index++) {
            // Only the scan of a written partition needs its leader.
            client.put(PROFILE, createValue(index)).awaitValue();
            client.read(PAGE).awaitValue();
            cluster.runFor(100 * MILLISECOND);
        }
        holdMessages(envelope -> envelope.senderId().equals("n5") && envelope.carries(RaftMessage.VoteRequest.class));
        MessageHold transfers = holdMessagesTo("n4", RaftMessage.TimeoutNow.class);
        Runnable reconnection = cluster.isolateNodes("n4");
        awaitLeader(arcId, "n6");
        reconnection.run();
        awaitHeldMessage(transfers);
        MessageHold results = holdMessages(envelope ->
                envelope.senderId().equals("n4") && envelope.receiverId().equals(client.getId()));
        long readCount = getCounter("n6", "reads");

        Reply<Page> read = client.read(PAGE);
        cluster.runFor(2 * MILLISECOND);
        assertThat(results.getHeldMessages().size() + getCounter("n6", "reads"))
                .as("n4 has handled the scan")
                .isGreaterThan(readCount);
        results.stopCapturing();
        transfers.release();

        List<String> nodes = read.awaitValue().nodes();
        assertThat(nodes.contains("n6")).as("%s has n6", nodes).isEqualTo(getCounter("n6", "reads") > readCount);
    }

    /** Its client could not list a probed voter if it abandoned the scan. */
    @Test
    void followerThatScansInsteadOfItsLeaderNamesItAndProbesNoVoter() {
        splitBefore(PROFILE);
        cluster.awaitHealthy();
        Arc arc = inspector.getArc(BILLING);
        String leaderId = inspector.findLeader(arc.id());
        String followerId = OWNERS.stream()
                .filter(nodeId -> !nodeId.equals(leaderId))
                .findFirst()
                .orElseThrow();
        holdMessages(envelope -> hasCall(envelope, Request.Read.class));
        PartitionStep step = new PartitionStep(
                PartitionStep.Kind.SCAN,
                arc.splitEpoch(),
                1,
                8 * MILLISECOND,
                0,
                1 << 20,
                true,
                true,
                false,
                List.of());
        List<Scan> scans = List.of(Scan.ofDocument(inspector.getPosition(BILLING)));

        Response response = callNode(
                followerId, new Request.Read(arc.id(), arc.getEpoch(), inspector.getPosition(ROOT), scans, step));

        assertThat(response.requireType(Response.ReadResult.class).nodes())
                .contains(leaderId)
                .isSubsetOf(followerId, leaderId);
    }

    @Test
    void cursorPageContactsOnlyOwnersOfItsCoordinate() {
        IntStream.range(0, 120)
                .forEach(id -> client.put(ORDERS + "/" + id, createValue(id)).awaitValue());
        moveArc(splitBefore(BILLING), OTHER_NODES);
        splitBefore(ORDERS + "/110");
        client.getProcess().getRouter().adoptTopology(cluster.getTopology());
        SubringQuery query = SubringQuery.ofDescendants(ORDERS, 1, 50, false);
        Page first = client.read(List.of(query)).awaitValue();

        Page second = client.readNextPage(query, first.subrings().getFirst()).awaitValue();

        assertThat(inspector.getArc(ORDERS).owners()).hasSameElementsAs(OTHER_NODES);
        assertThat(inspector.getArc(ORDERS + "/110").owners()).hasSameElementsAs(OTHER_NODES);
        assertThat(second.nodes()).as("nodes of the cursor page").isSubsetOf(OTHER_NODES);
    }

    private void createRemotePartition() {
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        cluster.awaitHealthy();
        client.getProcess().getRouter().adoptTopology(cluster.getTopology());
    }
}
