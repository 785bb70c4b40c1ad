package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.PartitionRequest;
import io.arcstore.raft.RaftMessage;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitTest extends Scenario {
    /** More consensus messages than a split takes, from its order to the first commit of the new arc. */
    private static final int SPLIT_MESSAGE_COUNT = 28;

    private static final List<SubringQuery> BOTH_DOCUMENTS =
            List.of(SubringQuery.ofDocument(BILLING), SubringQuery.ofDocument(PROFILE));

    @OnBothWritePaths
    void followerDoesNotVoteInAChildArcBeforeItAppliesTheSplit() {
        MessageHold appends = holdMessagesTo("n3", RaftMessage.Append.class);
        long childId = splitBefore(PROFILE);
        client.put(PROFILE, NEW_VALUE).awaitValue();

        cluster.getNode("n1").kill();
        cluster.runFor(3 * SECOND);

        assertThat(inspector.findReplica("n3", childId)).isNull();
        assertThat(inspector.findLeader(childId)).isNull();
        appends.release();
        awaitLeader(childId, "n2");
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2", "n1,n2,n3", "n6"})
    void splitSurvivesACrashAfterEachOfItsMessages(String nodeIds) {
        restartAtCountedMessage(List.of(nodeIds.split(",")));
        for (int step = 1; step <= SPLIT_MESSAGE_COUNT; step++) {
            String coordinate = ORDERS + "/" + step;
            client.put(coordinate, createValue(step)).awaitValue();
            moveArc(inspector.getArc(coordinate).id(), OWNERS);
            checker.awaitConvergence();

            messagesUntilCrash = step;
            splitBefore(coordinate);

            assertThat(client.awaitJson(coordinate)).isEqualTo(createValue(step));
        }
    }

    @OnBothWritePaths
    void followerCatchesUpAcrossASplitBySnapshots() {
        putBothDocuments(OLD_VALUE).awaitValue();
        checker.awaitConvergence();
        cluster.getNode("n3").kill();
        splitBefore(PROFILE);
        for (int number = 0; number < 50; number++) {
            client.put(BILLING, createValue(number)).awaitValue();
        }
        client.delete(PROFILE).awaitValue();

        healCluster();
        checker.awaitConvergence();

        assertThat(getCounter("n3", "snapshots_installed")).isEqualTo(2);
        assertThat(getDisk("n3").getStore().getDocuments().getDocumentCount()).isEqualTo(1);
    }

    @OnBothWritePaths
    void writeLoggedBehindASplitIsAppliedByTheChildArc() {
        MessageHold entries = holdEntries();
        operator.requestRangeSplit(PROFILE);
        awaitHeldMessage(entries);
        Reply<Long> write = client.put(PROFILE, OLD_VALUE);
        cluster.runFor(10 * MILLISECOND);

        entries.release();
        long version = write.awaitValue();

        assertThat(client.put(PROFILE, NEW_VALUE).awaitValue())
                .as("the next version")
                .isGreaterThan(version);
    }

    @OnBothWritePaths
    void batchAcrossPartitionsIsNeverHalfVisible() {
        putBothDocuments(OLD_VALUE).awaitValue();
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        MessageHold finishes = holdMessages(Scenario::hasFinish);
        putBothDocuments(NEW_VALUE);
        awaitHeldMessage(finishes);

        Reply<Page> read = client.read(BOTH_DOCUMENTS);
        cluster.runFor(200 * MILLISECOND);
        finishes.release();

        assertThat(awaitValues(read)).containsExactly(NEW_VALUE, NEW_VALUE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void batchAcrossPartitionsIsAtomicWithACrashAfterEachOfItsMessages(boolean crashesCoordinator) {
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        restartAtCountedMessage(crashesCoordinator ? OWNERS : OTHER_NODES);
        putBothDocuments(OLD_VALUE).awaitValue();
        checker.awaitIdle();
        for (int step = 1; messagesUntilCrash <= 0; step++) {
            messagesUntilCrash = step;
            putBothDocuments(createValue(step)).awaitCompletion();

            assertThat(Set.copyOf(awaitValues(client.read(BOTH_DOCUMENTS)))).hasSize(1);
            checker.awaitIdle();
        }
    }

    @OnBothWritePaths
    void readAcrossPartitionsNeverShowsALaterWriteWithoutAnEarlierOne() {
        putBothDocuments(OLD_VALUE).awaitValue();
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        MessageHold profileReads = holdMessages(envelope ->
                OTHER_NODES.contains(envelope.receiverId()) && hasCall(envelope, PartitionRequest.ReadPartition.class));
        Reply<Page> read = createDelegatingClientOf("n1").read(BOTH_DOCUMENTS);
        awaitHeldMessage(profileReads);

        client.put(BILLING, NEW_VALUE).awaitValue();
        client.put(PROFILE, NEW_VALUE).awaitValue();
        profileReads.release();

        assertThat(awaitValues(read)).containsExactly(NEW_VALUE, NEW_VALUE);
    }

    /** The first partition fills the page, so the coordinator sends no validation. */
    @OnBothWritePaths
    void cursorPageFromOnePartitionIsNotServedByItsDeposedLeader() {
        int limit = 50;
        SubringQuery query = SubringQuery.ofDescendants(ORDERS, 1, limit, true);
        for (int orderId = 100; orderId <= 101 + limit; orderId++) {
            client.put(ORDERS + "/" + orderId, OLD_VALUE).awaitValue();
        }
        long partitionId = splitBefore(ORDERS + "/100");
        moveArc(partitionId, OTHER_NODES);
        awaitPreferredLeaders();
        var firstPage =
                client.read(List.of(query.withLimit(1))).awaitValue().subrings().getFirst();
        client.readNextPage(query, firstPage).awaitValue();

        String leaderId = cluster.getTopology().getPlacement(partitionId).preferredLeader();
        List<String> followerIds =
                OTHER_NODES.stream().filter(nodeId -> !nodeId.equals(leaderId)).toList();
        enableUntilHealed(getLoop(leaderId)::setClockFrozen);
        partitionHosts(List.of(leaderId), followerIds);
        createClientOf(followerIds.toArray(String[]::new))
                .put(ORDERS + "/" + (100 + limit), NEW_VALUE)
                .awaitValue();

        assertThat(awaitValues(client.readNextPage(query, firstPage)).getFirst())
                .isEqualTo(NEW_VALUE);
    }

    private Reply<Long> putBothDocuments(String value) {
        return client.write(List.of(Mutation.put(BILLING, value), Mutation.put(PROFILE, value)));
    }
}
