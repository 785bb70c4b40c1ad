package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.node.Node;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.SimulatedIoThreads;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and probes that other threads answer while the event loop goes on. The scripts stop such a read between its steps. */
class PublishedReadTest extends Scenario {
    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2"})
    void missAndHitNeedNoEventLoop(String nodeId) {
        storeOldValues();
        long readCount = getCounter(nodeId, "reads");
        long missCount = getCounter(nodeId, "cache_misses");

        for (int count = 0; count < 2; count++) {
            assertThat(awaitRead(startRead(nodeId))).containsExactly(OLD_VALUE, OLD_VALUE);
        }

        assertThat(getCounter(nodeId, "published_reads")).isEqualTo(2);
        assertThat(getCounter(nodeId, "reads")).isEqualTo(readCount + 2);
        assertThat(getCounter(nodeId, "cache_misses")).isEqualTo(missCount + 1);
    }

    @Test
    void readsKeepANodeActiveAndTheFirstOneWakesIt() {
        storeOldValues();
        cluster.runFor(2 * DEMOTION_NANOS);

        for (int second = 0; second < 30; second++) {
            awaitRead(startRead("n1"));
            cluster.runFor(SECOND);
        }

        assertThat(getCounter("n1", "published_reads")).isEqualTo(29);
    }

    @Test
    void probeNamesAnEntryAsSoonAsItIsAcknowledged() {
        storeOldValues();
        long oldIndex = probeVoter("n3").requiredIndex();
        holdMessagesTo("n2", RaftMessage.Append.class);
        holdEmptyAppends("n3");

        client.put(PROFILE, NEW_VALUE).awaitValue();

        assertThat(probeVoter("n3").requiredIndex()).as("the published bound").isGreaterThan(oldIndex);
    }

    @Test
    void probeNamesATermAsSoonAsItsVoteHasLeft() {
        storeOldValues();
        long oldTerm = probeVoter("n3").term();
        MessageHold votes = holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.Consensus(long arcId, RaftMessage.VoteReply reply)
                        && arcId == ARC_ID
                        && reply.term() > oldTerm);
        isolateNodes("n1");

        awaitHeldMessage(votes);

        assertThat(probeVoter(votes.getHeldMessages().getFirst().senderId()).term())
                .as("the published term")
                .isGreaterThan(oldTerm);
    }

    /** The next entry tells n2 of the commit, so it applies the batch without having sent any message. */
    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2"})
    void scanInTheMiddleOfABatchIsDiscarded(String nodeId) {
        storeOldValues();
        awaitRead(startRead(nodeId));
        SimulatedIoThreads threads = getThreads(nodeId);
        enableUntilHealed(threads::setHeld);
        List<List<Response>> reads = new ArrayList<>();
        setPreemptionListener(cluster.getNode(nodeId).getProcess().getEndpoint(), () -> {
            reads.add(startRead(nodeId));
            threads.runWaitingSteps();
            threads.runWaitingSteps();
        });
        enableUntilHealed(getDisk("n2")::setLogHung);
        holdEmptyAppends("n2");
        client.write(List.of(Mutation.put(BILLING, NEW_VALUE), Mutation.put(PROFILE, NEW_VALUE)))
                .awaitValue();
        client.put(ORDERS, NEW_VALUE).awaitValue();
        cluster.runFor(20 * MILLISECOND);
        setPreemptionListener(cluster.getNode(nodeId).getProcess().getEndpoint(), () -> {});
        healCluster();

        assertThat(reads)
                .hasSizeGreaterThan(4)
                .allSatisfy(read -> assertThat(Set.copyOf(awaitRead(read)))
                        .as("the values of one batch")
                        .hasSize(1));
    }

    @OnBothWritePaths
    void readThatWasCapturedBeforeABatchSeesNoPartOfIt() {
        storeOldValues();
        awaitRead(startRead("n1"));
        SimulatedIoThreads threads = getThreads("n1");
        enableUntilHealed(threads::setHeld);
        List<List<Response>> reads = new ArrayList<>();
        long writeCount = getCounter("n1", "applied_writes");
        Reply<Long> write = client.write(List.of(Mutation.put(BILLING, NEW_VALUE), Mutation.put(PROFILE, NEW_VALUE)));
        reads.add(startRead("n1"));
        Node node = cluster.getNode("n1").getProcess().getEndpoint();
        ArcStateMachine machine = Objects.requireNonNull(
                Objects.requireNonNull(node.getReplicas().find(ARC_ID)).findMachine());
        long oldVersion = machine.getLastVersion();
        setPreemptionListener(node, () -> {
            if (machine.getLastVersion() > oldVersion) {
                threads.runWaitingSteps();
            }
        });

        write.awaitValue();
        healCluster();

        assertThat(getCounter("n1", "applied_writes")).isEqualTo(writeCount + 2);
        assertThat(awaitRead(reads.getFirst())).as("the values of one batch").containsExactly(NEW_VALUE, NEW_VALUE);
    }

    @Test
    void writeDuringAFillReachesTheCache() {
        storeOldValues();
        SimulatedIoThreads threads = getThreads("n1");
        enableUntilHealed(threads::setHeld);
        List<Response> fillingRead = startRead("n1");
        // The store has the old values until after the fill, and the overlay is collected before the write is applied.
        enableUntilHealed(getDisk("n1")::setStoreHung);
        Node node = cluster.getNode("n1").getProcess().getEndpoint();
        ArcReplica replica = Objects.requireNonNull(node.getReplicas().find(ARC_ID));
        setPreemptionListener(node, () -> {
            if (!replica.isApplied()) {
                setPreemptionListener(node, () -> {});
                threads.runWaitingSteps();
            }
        });

        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.waitUntil("the store was read", () -> threads.getWaitingStepCount() == 1);
        healCluster();
        awaitRead(fillingRead);

        long hitCount = getCounter("n1", "cache_hits");
        assertThat(awaitRead(startRead("n1"))).as("the cached values").containsExactly(OLD_VALUE, NEW_VALUE);
        assertThat(getCounter("n1", "cache_hits")).isEqualTo(hitCount + 1);
    }

    /** The log of n3 has no entry of the move, so only the withdrawal tells the read that its documents are gone. */
    @Test
    void readOfADeletedReplicaIsNotAnsweredWithAbsence() {
        storeOldValues();
        enableUntilHealed(getThreads("n3")::setHeld);
        List<Response> read = startRead("n3");
        holdMessagesTo("n3", PeerMessage.Consensus.class);
        moveArc(ARC_ID, OTHER_NODES);
        cluster.waitUntil(
                "n3 has deleted its documents",
                () -> getDisk("n3").getStore().getDocuments().findDocument(0, encodePosition(PROFILE)) == null);

        healCluster();

        cluster.waitUntil("the read has ended", () -> !read.isEmpty());
        assertThat(read.getFirst()).as("the response of a deleted replica").isInstanceOf(Response.ErrorResponse.class);
    }

    @Test
    void damagedReplicaServesNothingFromItsCache() {
        storeOldValues();
        awaitRead(startRead("n2"));
        enableUntilHealed(getThreads("n2")::setHeld);
        List<Response> read = startRead("n2");
        holdMessages(envelope -> envelope.receiverId().equals("n2")
                && (envelope.carries(PeerMessage.CallReply.class)
                        || envelope.carries(PeerMessage.SnapshotChunk.class)));
        getDisk("n2").getStore().injectDamage(0, Interval.ofDocument(encodePosition(PROFILE)));
        getDisk("n2").getStore().verifyFiles(Long.MAX_VALUE, _ -> {});
        cluster.waitUntil("n2 knows of the damage", () -> getCounter("n2", "damage_detections") > 0);

        getThreads("n2").setHeld(false);

        cluster.waitUntil("the read has ended", () -> !read.isEmpty());
        assertThat(read.getFirst()).as("the response of a damaged replica").isInstanceOf(Response.ErrorResponse.class);
    }

    private static void setPreemptionListener(Node node, Runnable listener) {
        node.setPreemptionListeners(listener, listener);
    }

    private void storeOldValues() {
        client.write(List.of(Mutation.put(BILLING, OLD_VALUE), Mutation.put(PROFILE, OLD_VALUE)))
                .awaitValue();
        cluster.runFor(SECOND);
        checker.awaitConvergence();
    }

    private void holdEmptyAppends(String nodeId) {
        holdMessages(envelope -> envelope.receiverId().equals(nodeId)
                && envelope.carries(RaftMessage.Append.class)
                && !hasEntry(envelope, _ -> true));
    }

    private SimulatedIoThreads getThreads(String nodeId) {
        return cluster.getNode(nodeId).getProcess().getIoThreads();
    }

    /** Starts a tentative read of the billing and the profile, and returns the list that will hold its response. */
    private List<Response> startRead(String nodeId) {
        Request.Read read = new Request.Read(
                ARC_ID,
                cluster.getTopology().getPlacement(ARC_ID).arc().getEpoch(),
                encodePosition(ROOT),
                List.of(Scan.ofDocument(encodePosition(BILLING)), Scan.ofDocument(encodePosition(PROFILE))));
        List<Response> responses = new ArrayList<>();
        getThreads(nodeId)
                .serveRequest(new Request.TentativeRead(read, nodeId.equals("n3") ? "n2" : "n3", true), responses::add);
        return responses;
    }

    private List<String> awaitRead(List<Response> responses) {
        cluster.waitUntil("the read has ended", () -> !responses.isEmpty());
        Response.ReadResult result = responses.getFirst() instanceof Response.TentativeResult tentative
                ? tentative.result()
                : responses.getFirst().requireType(Response.ReadResult.class);
        return result.results().stream()
                .flatMap(scanResult -> scanResult.documents().stream())
                .map(document -> new String(document.json(), UTF_8))
                .toList();
    }

    private Response.ProbeResult probeVoter(String nodeId) {
        List<Response> responses = new ArrayList<>();
        getThreads(nodeId).serveRequest(new Request.Probe(ARC_ID, encodePosition(PROFILE)), responses::add);
        return responses.getFirst().requireType(Response.ProbeResult.class);
    }

    private static Position encodePosition(String coordinate) {
        return PositionCodec.encode(Coordinate.parse(coordinate), RootDepths.DEFAULT);
    }
}
