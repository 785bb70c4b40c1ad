package io.arcstore.verification.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.PeerMessage;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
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
