package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.PartitionStep.Kind;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.SlowNodeFault;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client coordinates a page whose billing is on n1 to n3, and whose profile is in a partition on n4 to n6. */
class ClientCoordinationTest extends Scenario {
    private static final List<SubringQuery> PAGE =
            List.of(SubringQuery.ofDocument(BILLING), SubringQuery.ofDocument(PROFILE));

    @Test
    void pageTakesTwoRoundTripsAndNoMessageBetweenNodes() {
        createPartitions();
        holdMessages(envelope -> envelope.carries(PeerMessage.ReadProbe.class));
        List<Long> sendTimes = new ArrayList<>();
        cluster.getNetwork().addObserver(envelope -> {
            if (envelope.message() instanceof Request.Probe || findStep(envelope) != null) {
                sendTimes.add(getNanos());
            }
        });

        assertThat(awaitValues(client.read(PAGE))).containsExactly(OLD_VALUE, OLD_VALUE);

        assertThat(sendTimes).as("two scans, two validations and two probes").hasSize(6);
        assertThat(sendTimes.stream().distinct()).hasSize(2);
        assertThat(countNodeCoordinatedReads()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pageNeverShowsALaterWriteWithoutAnEarlierOne(boolean arePartitionsIdle) {
        createPartitions();
        if (arePartitionsIdle) {
            readUntilIdle();
        }
        MessageHold profileScans =
                holdMessages(envelope -> OTHER_NODES.contains(envelope.receiverId()) && isStep(envelope, Kind.SCAN));
        Reply<Page> read = client.read(PAGE);
        awaitHeldMessage(profileScans);
        cluster.runFor(20 * MILLISECOND);

        client.put(BILLING, NEW_VALUE).awaitValue();
        client.put(PROFILE, NEW_VALUE).awaitValue();
        profileScans.release();

        assertThat(awaitValues(read)).containsExactly(NEW_VALUE, NEW_VALUE);
        assertThat(countNodeCoordinatedReads()).isZero();
    }

    /** The deposed leader returns the same stale version in both phases, so only the probe beside the validation rejects it. */
    @Test
    void deposedLeaderDoesNotValidateItsOwnScan() {
        createPartitions();
        enableUntilHealed(getLoop("n1")::setClockFrozen);
        holdMessages(envelope ->
                envelope.receiverId().equals("n1") && !envelope.senderId().equals(client.getId()));
        createClientOf("n2", "n3").put(BILLING, NEW_VALUE).awaitValue();
        long validationCount = getCounter("n1", "partition_validations");

        assertThat(awaitValues(client.read(PAGE))).containsExactly(NEW_VALUE, OLD_VALUE);
        assertThat(getCounter("n1", "partition_validations")).isGreaterThan(validationCount);
    }

    /** The scan of an idle partition has no barrier, so the lagging follower serves it. */
    @Test
    void scanOfALaggingFollowerIsRejected() {
        createPartitions();
        readUntilIdle();
        holdMessages(envelope -> envelope.receiverId().equals("n2") && hasEntry(envelope, _ -> true));
        createClientOf("n1").put(BILLING, NEW_VALUE).awaitValue();
        MessageHold otherScans = holdMessages(
                envelope -> List.of("n1", "n3").contains(envelope.receiverId()) && isStep(envelope, Kind.SCAN));
        List<Envelope> validations = recordMessages(envelope -> isStep(envelope, Kind.VALIDATE));

        Reply<Page> read = client.read(PAGE);
        cluster.waitUntil("the scans have ended", () -> !validations.isEmpty());
        otherScans.release();

        assertThat(awaitValues(read)).containsExactly(NEW_VALUE, OLD_VALUE);
    }

    @Test
    void onlyPartitionsThatAreWrittenPauseTheirCommits() {
        createPartitions();
        readUntilIdle();
        client.put(BILLING, NEW_VALUE).awaitValue();
        client.read(PAGE).awaitValue();
        List<Envelope> pauses = recordMessages(envelope -> isStep(envelope, Kind.SCAN)
                && Objects.requireNonNull(findStep(envelope)).commitPauseNanos() > 0);

        client.read(PAGE).awaitValue();

        assertThat(pauses).extracting(Envelope::receiverId).containsExactly("n1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2", "n3"})
    void pageAvoidsAnOwnerThatDoesNotAnswer(String nodeId) {
        createPartitions();
        holdMessages(envelope ->
                envelope.senderId().equals(nodeId) && envelope.receiverId().equals(client.getId()));
        client.read(PAGE).awaitValue();
        readUntilIdle();
        List<Envelope> steps = recordMessages(envelope -> findStep(envelope) != null);

        assertThat(awaitValues(client.read(PAGE))).containsExactly(OLD_VALUE, OLD_VALUE);

        assertThat(steps).extracting(Envelope::receiverId).hasSize(4).doesNotContain(nodeId);
        assertThat(countNodeCoordinatedReads()).isZero();
    }

    @Test
    void nodeCoordinatesThePageOfAClientThatCannotReachAPartition() {
        createPartitions();

        assertThat(awaitValues(createClientOf("n1", "n2", "n3").read(PAGE))).containsExactly(OLD_VALUE, OLD_VALUE);
        assertThat(countNodeCoordinatedReads()).isPositive();
    }

    @Test
    void commitPauseOfAReaderThatNeverValidatesIsBounded() {
        createPartitions();
        assertThat(sendStep(Kind.SCAN, 1).awaitValue()).isInstanceOf(Response.ReadResult.class);
        long startNanos = getNanos();

        client.put(BILLING, NEW_VALUE).awaitValue();

        assertThat(getNanos() - startNanos)
                .isBetween(
                        PartitionStep.MAX_COMMIT_PAUSE_NANOS / 2,
                        PartitionStep.MAX_COMMIT_PAUSE_NANOS + 10 * MILLISECOND);
    }

    @Test
    void laterReaderWaitsForADelayedWriteAndAnEarlierOneDoesNot() {
        createPartitions();
        long oldVersion = awaitVersion(sendStep(Kind.SCAN, 2));
        Reply<Long> write = client.put(BILLING, NEW_VALUE);
        cluster.runFor(10 * MILLISECOND);

        Reply<Response> laterScan = sendStep(Kind.SCAN, 3);
        assertThat(awaitVersion(sendStep(Kind.SCAN, 1))).isEqualTo(oldVersion);
        assertThat(awaitVersion(sendStep(Kind.VALIDATE, 1))).isEqualTo(oldVersion);
        assertThat(write.isDone() || laterScan.isDone()).isFalse();
        assertThat(awaitVersion(sendStep(Kind.VALIDATE, 2))).isEqualTo(oldVersion);

        assertThat(awaitVersion(laterScan)).isEqualTo(write.awaitValue());
    }

    @Test
    void slowLeaderDoesNotExtendTheCommitPausesOfOtherPartitions() {
        createPartitions();
        MessageHold replies = holdMessages(envelope -> envelope.senderId().equals("n1")
                && (envelope.receiverId().equals(client.getId()) || envelope.carries(PeerMessage.CallReply.class)));
        client.get(BILLING).awaitValue();
        List<Envelope> scans = recordMessages(envelope -> isStep(envelope, Kind.SCAN));

        Reply<Page> read = client.read(PAGE);
        cluster.runFor(20 * MILLISECOND);
        assertThat(scans)
                .extracting(Envelope::receiverId)
                .isNotEmpty()
                .doesNotHaveDuplicates()
                .isSubsetOf(OWNERS);
        replies.release();

        assertThat(awaitValues(read)).containsExactly(OLD_VALUE, OLD_VALUE);
    }

    @Test
    void followerForwardsTheStepsOfACommitPause() {
        createPartitions();
        long oldVersion = awaitVersion(operator.callNode("n2", createStep(Kind.SCAN, 1)));
        Reply<Long> write = client.put(BILLING, NEW_VALUE);
        cluster.runFor(20 * MILLISECOND);
        assertThat(write.isDone()).isFalse();

        assertThat(awaitVersion(operator.callNode("n3", createStep(Kind.VALIDATE, 1))))
                .isEqualTo(oldVersion);

        cluster.runFor(10 * MILLISECOND);
        assertThat(write.isDone()).isTrue();
        assertThat(inspector.findLeader(ARC_ID)).isEqualTo("n1");
    }

    @Test
    void hedgeOfAValidationGetsTheVersionOfTheFirstCopy() {
        createPartitions();
        long oldVersion = awaitVersion(sendStep(Kind.VALIDATE, 1));
        long newVersion = client.put(BILLING, NEW_VALUE).awaitValue();

        assertThat(awaitVersion(operator.callNode("n2", createStep(Kind.VALIDATE, 1))))
                .isEqualTo(oldVersion);
        assertThat(awaitVersion(sendStep(Kind.VALIDATE, 2))).isEqualTo(newVersion);
    }

    /** No probe confirms the first copy, which the deposed leader answers tentatively. */
    @Test
    void reelectedLeaderDoesNotRepeatTheValidationOfAnEarlierTerm() {
        createPartitions();
        enableUntilHealed(getLoop("n1")::setClockFrozen);
        isolateNodes("n1");
        long newVersion = createClientOf("n2", "n3").put(BILLING, NEW_VALUE).awaitValue();
        assertThat(operator.callNode("n1", new Request.TentativeRead(createStep(Kind.VALIDATE, 1), "n2", true))
                        .awaitValue())
                .isInstanceOf(Response.TentativeResult.class);
        healCluster();
        awaitPreferredLeaders();

        assertThat(awaitVersion(sendStep(Kind.VALIDATE, 1)))
                .as("the validated version")
                .isEqualTo(newVersion);
    }

    @Test
    void scanThatArrivesAfterItsValidationPausesNoCommit() {
        createPartitions();
        sendStep(Kind.VALIDATE, 1).awaitValue();
        sendStep(Kind.SCAN, 1).awaitValue();

        Reply<Long> write = client.put(BILLING, NEW_VALUE);
        cluster.runFor(10 * MILLISECOND);

        assertThat(write.isDone()).isTrue();
    }

    @Test
    void pageReplacesADelayedLeaderWhoseLeadershipThenStaysAway() {
        createPartitions();
        addRepair(SlowNodeFault.DELAY.injectInto(
                cluster, "n1", cluster.getEnvironment().random()));

        client.read(PAGE);
        cluster.runFor(100 * MILLISECOND);

        assertThat(inspector.findLeader(ARC_ID)).isEqualTo("n2");
        long leadershipCount = getCounter("n1", "leaderships_gained");
        healCluster();
        cluster.runFor(4 * SECOND);
        assertThat(getCounter("n1", "leaderships_gained")).isEqualTo(leadershipCount);
        awaitLeader(ARC_ID, "n1");
    }

    /** Only n3 holds the acknowledged write, and does not know that it is committed. */
    @Test
    void pageDoesNotWaitForTheSilenceTimeoutOfALostLeader() {
        createPartitions();
        holdMessages(envelope ->
                envelope.senderId().equals("n1") && envelope.receiverId().equals("n2"));
        Reply<Long> write = client.put(BILLING, NEW_VALUE);
        write.addListener(cluster.getNode("n1")::cutPower);
        write.awaitValue();
        long startNanos = getNanos();

        assertThat(awaitValues(client.read(PAGE))).containsExactly(NEW_VALUE, OLD_VALUE);

        assertThat(getNanos() - startNanos).isLessThan(100 * MILLISECOND);
        assertThat(getCounter("n3", "late_leaders_replaced")).isOne();
    }

    @Test
    void clientCannotPauseTheArcOfAnUnsplitRoot() {
        assertThat(sendStep(Kind.SCAN, 1).awaitValue())
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.INVALID_REQUEST));
    }

    private void createPartitions() {
        client.put(BILLING, OLD_VALUE).awaitValue();
        client.put(PROFILE, OLD_VALUE).awaitValue();
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        awaitPreferredLeaders();
        // These reads connect the client to all owners.
        for (int count = 0; count < 2; count++) {
            client.read(PAGE).awaitValue();
            cluster.runFor(20 * MILLISECOND);
        }
    }

    private void readUntilIdle() {
        cluster.runFor(SECOND);
        client.read(PAGE).awaitValue();
    }

    /** Sends a step for the billing to its leader, with the longest commit pause. {@code rank} also identifies that pause. */
    private Reply<Response> sendStep(Kind kind, long rank) {
        return operator.callNode("n1", createStep(kind, rank));
    }

    private Request.Read createStep(Kind kind, long rank) {
        Arc arc = inspector.getArc(BILLING);
        Scan scan = new Scan(Interval.ofDocument(inspector.getPosition(BILLING)), false, 1, Integer.MAX_VALUE);
        PartitionStep step = new PartitionStep(
                kind, arc.splitEpoch(), rank, Long.MAX_VALUE, rank, Long.MAX_VALUE, true, true, false, List.of());
        return new Request.Read(arc.id(), arc.getEpoch(), inspector.getPosition(ROOT), List.of(scan), step);
    }

    private static long awaitVersion(Reply<Response> reply) {
        return Objects.requireNonNull(reply.awaitValue()
                        .requireType(Response.ReadResult.class)
                        .partitionState())
                .lastVersion();
    }

    private List<Envelope> recordMessages(Predicate<Envelope> filter) {
        List<Envelope> envelopes = new ArrayList<>();
        cluster.getNetwork().addObserver(envelope -> {
            if (filter.test(envelope)) {
                envelopes.add(envelope);
            }
        });
        return envelopes;
    }

    private long countNodeCoordinatedReads() {
        return OWNERS.stream()
                .mapToLong(nodeId -> getCounter(nodeId, "cross_arc_reads"))
                .sum();
    }

    private static boolean isStep(Envelope envelope, Kind kind) {
        PartitionStep step = findStep(envelope);
        return step != null && step.kind() == kind;
    }

    private static @Nullable PartitionStep findStep(Envelope envelope) {
        return switch (envelope.message()) {
            case Request.Read read -> read.partitionStep();
            case Request.TentativeRead tentative -> tentative.read().partitionStep();
            default -> null;
        };
    }
}
