package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.Integrity;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The salvage of an arc that no owner has whole (P9). */
class ArcSalvageTest extends DamageScenario {
    @Test
    void salvageOfReplicasThatAreAllDamagedAtDifferentPositionsLosesNothing() {
        damageOrders("n1", 0, 6);
        damageOrders("n2", 3, 9);
        damageOrders("n3", 0, 3);
        damageOrders("n3", 6, 9);

        acceptLoss("n1");
        awaitRepair();

        assertThat(awaitValues(readOrders())).isEqualTo(listValues(0, ORDER_COUNT));
        assertThat(sumCounters("emptied_ranges")).isZero();
    }

    @Test
    void salvageCopiesAnIntervalThatExceedsOneReply() {
        client.setPadding(() -> 1 << 16);
        IntStream.range(0, 4)
                .forEach(
                        index -> client.put(getOrder(index), createValue(index)).awaitValue());
        cluster.runFor(2 * SECOND);
        checker.awaitIdle();
        damageOrders("n1", 0, 5);
        damageOrders("n2", 0, 5);
        damageOrders("n3", 7, 8);
        List<String> sourceIds = new ArrayList<>();
        cluster.getNetwork().addObserver(envelope -> {
            if (envelope.message() instanceof PeerMessage.Call call
                    && call.request() instanceof RepairRequest.ReadIntervals read
                    && !read.intervals().isEmpty()) {
                sourceIds.add(envelope.receiverId());
            }
        });

        acceptLoss("n1");
        awaitRepair();

        assertThat(sumCounters("emptied_ranges")).isZero();
        assertThat(sourceIds).containsSubsequence("n3", "n3").containsOnlyOnce("n2");
    }

    @OnBothWritePaths
    void acceptedLossSavesTheDocumentsOfAnOwnerThatIsBehindTheRetainedLog() {
        leaveOrdersOnlyOnALaggingOwner();
        assertThatThrownBy(this::compareReplicas).hasMessageContaining("applies no entry");

        acceptLoss("n1");

        assertThat(listSavedValues("n3")).isEqualTo(listValues(3, 6));
        deleteLostOrders();
    }

    @Test
    void lossIsNotAcceptedUntilEveryOwnerHasSavedItsDocuments() {
        leaveOrdersOnlyOnALaggingOwner();
        cluster.getNode("n3").getSavedFiles().setFailing(true);

        assertThatThrownBy(() -> acceptLoss("n1")).hasMessageContaining("no space left");
        assertThat(sumCounters("emptied_ranges")).isZero();

        cluster.getNode("n3").getSavedFiles().setFailing(false);
        acceptLoss("n1");
        deleteLostOrders();
    }

    @Test
    void acceptedLossSavesARetainedRange() {
        stopFlushedNode("n3");
        exceedRetainedLog();
        splitBefore(ORDERS);
        damageOrders("n1", 3, 6);
        damageOrders("n2", 3, 6);
        cluster.getNode("n3").start();
        cluster.runFor(5 * SECOND);
        damageOrders("n3", 0, 1);
        stopFlushedNode("n3");
        cluster.getNode("n3").start();
        cluster.runFor(5 * SECOND);

        acceptLoss("n1");

        assertThat(listSavedValues("n3")).isEqualTo(listValues(3, 6));
        deleteLostOrders();
    }

    @OnBothWritePaths
    void putDuringASalvageIsNotEmptied() {
        OWNERS.forEach(nodeId -> damageOrders(nodeId, 20, 30));
        MessageHold saves = holdMessages(envelope -> hasCall(envelope, RepairRequest.SaveIntervals.class));
        awaitUnrepairable("n1");
        operator.callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        awaitHeldMessage(saves);
        Reply<Long> put = client.put(getOrder(20), NEW_VALUE);
        cluster.runFor(SECOND);

        saves.release();
        cluster.runFor(10 * SECOND);

        String expectedJson = awaitErrorCode(put) == null ? NEW_VALUE : null;
        assertThat(getStore("n1").getDocuments().findDocument(0, getPosition(20)) != null)
                .as("whether n1 has the document that was put during the salvage")
                .isEqualTo(expectedJson != null);
        assertThat(client.awaitJson(getOrder(20))).isEqualTo(expectedJson);
    }

    /** The flush takes longer than the interval between two repetitions of a request. */
    @Test
    void salvageWaitsForAnOwnerWithASlowFlush() {
        OWNERS.forEach(nodeId -> damageOrders(nodeId, 20, 30));
        awaitUnrepairable("n1");
        enableUntilHealed(isSlow -> getDisk("n3").setAddedFlushLatency(isSlow ? 8 * SECOND : 0));

        acceptLoss("n1");

        assertThat(getCounter("n1", "emptied_ranges")).isEqualTo(1);
    }

    @Test
    void repetitionAfterALostResponseSavesNoDocumentTwice() {
        leaveOrdersOnlyOnALaggingOwner();
        MessageHold saves = holdMessages(envelope -> hasCall(envelope, RepairRequest.SaveIntervals.class));
        awaitUnrepairable("n1");
        operator.callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        awaitHeldMessage(saves);
        MessageHold replies = holdMessagesTo("n1", PeerMessage.CallReply.class);
        saves.release();
        cluster.runFor(SECOND);
        replies.stopCapturing();

        cluster.waitUntil("n1 has emptied the range", () -> getCounter("n1", "emptied_ranges") > 0);

        deleteLostOrders();
        assertThat(listSavedValues("n3")).isEqualTo(listValues(3, 6));
    }

    @Test
    void otherOwnersStayFrozenAcrossARestartUntilTheyHaveTheSalvagedReplica() {
        OWNERS.forEach(nodeId -> damageOrders(nodeId, 20, 30));
        MessageHold chunks = holdMessages(envelope -> envelope.carries(PeerMessage.SnapshotChunk.class));
        MessageHold appends = holdMessagesTo("n2", RaftMessage.Append.class);
        acceptLoss("n1");
        long frozenIndex = inspector.findReplica("n2", ARC_ID).findMachine().getAppliedIndex();

        cluster.getNode("n2").kill();
        cluster.getNode("n2").start();
        cluster.runFor(SECOND);
        assertThat(inspector.findReplica("n2", ARC_ID).isInSalvage())
                .as("whether n2 is frozen before the entry of the salvage")
                .isTrue();
        appends.release();
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.runFor(2 * SECOND);

        assertThat(inspector.findReplica("n2", ARC_ID).findMachine().getAppliedIndex())
                .as("the applied index of n2")
                .isEqualTo(frozenIndex);
        chunks.release();
    }

    @OnBothWritePaths
    void damageOnAllOwnersFailsOnlyItsKeyRangeUntilTheLossIsAccepted() {
        OWNERS.forEach(nodeId -> damageOrders(nodeId, 3, 5));

        assertThat(awaitErrorCode(readOrders())).isEqualTo(ErrorCode.DATA_DAMAGED);
        restartNodes(OWNERS);
        cluster.awaitHealthy();
        cluster.runFor(3 * SECOND);
        assertThat(awaitErrorCode(client.get(getOrder(3)))).isEqualTo(ErrorCode.DATA_DAMAGED);
        // The restart has broken the connections of the first client, whose write would have an unknown outcome.
        assertThat(awaitErrorCode(cluster.createClient().write(createPatches(2, 3, 6))))
                .isEqualTo(ErrorCode.DATA_DAMAGED);
        assertThat(client.awaitJson(getOrder(2))).isEqualTo(createValue(2));
        assertThat(client.awaitJson(getOrder(5))).isEqualTo(createValue(5));
        client.put(getOrder(4), NEW_VALUE).awaitValue();

        callNode("n2", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        awaitRepair();

        // The history cannot express a loss, so the lost document is deleted before a client reads it again.
        assertThat(getStore("n1").getDocuments().findDocument(0, getPosition(3)))
                .isNull();
        client.delete(getOrder(3)).awaitValue();
        assertThat(client.awaitJson(getOrder(4))).isEqualTo(NEW_VALUE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossIsNotAcceptedWhileAnOwnerIsUnreachable(boolean isLeaving) {
        cluster.getNode("n3").kill();
        damageOrders("n1", 3, 5);
        damageOrders("n2", 3, 5);
        if (isLeaving) {
            removeOwner("n3");
        }
        assertThat(awaitErrorCode(client.get(getOrder(3)))).isEqualTo(ErrorCode.UNAVAILABLE);

        callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        cluster.getNode("n3").start();
        awaitRepair();

        assertThat(client.awaitJson(getOrder(3))).isEqualTo(createValue(3));
    }

    @Test
    void lossIsAcceptedWithoutARemovedOwnerThatStaysUnreachable() {
        cluster.getNode("n3").kill();
        damageOrders("n1", 20, 30);
        damageOrders("n2", 20, 30);
        removeOwner("n3");
        cluster.runFor(DEMOTION_NANOS);
        assertThat(awaitErrorCode(client.get(getOrder(20)))).isEqualTo(ErrorCode.DATA_DAMAGED);

        callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));

        assertThat(awaitValues(readOrders())).isEqualTo(listValues(0, ORDER_COUNT));
    }

    @Test
    void formerOwnerThatIsBehindDoesNotBlockASalvage() {
        List<String> targetOwners = moveArcWithoutController();
        client.put(PROFILE, NEW_VALUE).awaitValue();
        for (int index = 0; index < targetOwners.size(); index++) {
            damageOrders(targetOwners.get(index), index, index + 1);
        }
        callNode("n4", new ScrubRequest.VerifyFiles());

        acceptLoss("n1");

        assertThat(inspector.findReplica("n3", ARC_ID)).isNotNull();
        assertThat(awaitValues(readOrders())).isEqualTo(listValues(0, ORDER_COUNT));
    }

    /** The suspended owners commit the membership without n3, but cannot apply it. */
    @Test
    @LegacyWritePath
    void ownerThatIsRemovedAfterTheSuspensionDoesNotBlockASalvage() {
        stopFlushedNode("n3");
        client.put(PROFILE, NEW_VALUE).awaitValue();
        // A controller that knows the damage withdraws the move.
        MessageHold reports = holdMessages(envelope -> hasCall(envelope, ControllerRequest.SubmitReports.class)
                || hasCall(envelope, Request.RelayReports.class));
        damageOrders("n1", 0, 1);
        damageOrders("n2", 1, 2);
        assertThat(awaitErrorCode(patchOrders(0, 1))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        operator.requestMove(ARC_ID, List.of("n1", "n2")).awaitValue();
        cluster.runFor(5 * SECOND);
        // A new leader sends n3 no entries.
        restartNodes(List.of("n1", "n2"));
        cluster.runFor(5 * SECOND);
        ArcReplica suspended = inspector.findReplica("n1", ARC_ID);
        assertThat(suspended.getRaft().getLog().getMembership().getNodeIds())
                .as("the logged owners")
                .containsExactlyInAnyOrder("n1", "n2");
        assertThat(suspended.findMachine().getArc().owners())
                .as("the applied owners")
                .contains("n3");
        cluster.getNode("n3").start();
        cluster.runFor(5 * SECOND);

        acceptLoss("n1");
        reports.release();
        awaitRepair();

        assertThat(client.awaitJson(getOrder(1))).isEqualTo("{\"value\":1,\"patched\":true}");
    }

    @Test
    void formerOwnerThatIsBehindSavesTheLastCopyBeforeASalvageEmptiesIt() {
        List<String> targetOwners = moveArcWithoutController();
        client.put(PROFILE, NEW_VALUE).awaitValue();
        targetOwners.forEach(nodeId -> damageOrders(nodeId, 3, 4));
        callNode("n4", new ScrubRequest.VerifyFiles());

        acceptLoss("n1");

        assertThat(listSavedValues("n3")).containsExactly(createValue(3));
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
        healCluster();
        deleteLostOrders();
    }

    @Test
    void salvageWaitsForACurrentFormerOwnerWhoseReadsTimeOut() {
        List<String> targetOwners = moveArcWithoutController();
        MessageHold reads = holdMessages(
                envelope -> envelope.receiverId().equals("n3") && hasCall(envelope, RepairRequest.ReadIntervals.class));
        targetOwners.forEach(nodeId -> damageOrders(nodeId, 3, 6));
        targetOwners.forEach(nodeId -> callNode(nodeId, new ScrubRequest.VerifyFiles()));
        cluster.runFor(12 * SECOND);

        operator.callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true))
                .awaitCompletion();
        cluster.runFor(20 * SECOND);
        reads.release();
        cluster.runFor(10 * SECOND);

        assertThat(awaitValues(readOrders())).isEqualTo(listValues(0, ORDER_COUNT));
    }

    @Test
    @LegacyWritePath
    void entryThatSuspendsEveryReplicaIsAppliedAfterASalvage() {
        damageOrders("n1", 0, 1);
        damageOrders("n2", 1, 2);
        damageOrders("n3", 2, 3);
        assertThat(awaitErrorCode(patchOrders(0, 1, 2))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

        acceptLoss("n1");
        awaitRepair();

        assertThat(client.awaitJson(getOrder(1))).isEqualTo("{\"value\":1,\"patched\":true}");
    }

    /** Without logged outcomes, the suspended owners cannot catch up. */
    @Test
    @LegacyWritePath
    void salvageTakesNoDocumentThatItsSourceHasYetToOverwrite() {

        awaitLeader(ARC_ID, "n1");
        damageOrders("n2", 0, 1);
        damageOrders("n3", 1, 2);
        MessageHold repairCalls = holdMessages(envelope -> hasCall(envelope, RepairRequest.ReadIntervals.class));
        patchOrders(0, 1, 2).awaitValue();
        cluster.runFor(2 * SECOND);
        restartWithoutOutcomeLogging(List.of("n2", "n3"));

        damageOrders("n1", 2, 4);
        repairCalls.release();

        acceptLoss("n1");
        awaitRepair();

        assertThat(getStore("n1").getDocuments().findDocument(0, getPosition(2)))
                .isNull();
        assertThat(listSavedValues("n2")).isEqualTo(listValues(2, 3));
        assertThat(client.awaitJson(getOrder(3))).isEqualTo(createValue(3));
        deleteLostOrders();
    }

    /** With the logged outcome, n2 catches up and patches its intact copy of the order that n1 has lost. */
    @OnBothWritePaths
    void salvageTakesADocumentAfterItsSourceHasOverwrittenIt() {
        damageOrders("n2", 0, 1);
        damageOrders("n3", 1, 2);
        MessageHold repairCalls = holdMessages(envelope -> hasCall(envelope, RepairRequest.ReadIntervals.class));
        patchOrders(0, 1, 2).awaitValue();
        cluster.runFor(2 * SECOND);
        damageOrders("n1", 2, 4);
        repairCalls.release();

        acceptLoss("n1");
        awaitRepair();

        assertThat(getCounter("n1", "emptied_ranges")).isZero();
        for (int index = 0; index < 3; index++) {
            assertThat(client.awaitJson(getOrder(index))).isEqualTo("{\"value\":" + index + ",\"patched\":true}");
        }
        assertThat(client.awaitJson(getOrder(3))).isEqualTo(createValue(3));
    }

    @Test
    void salvageBehindAFenceTakesOneVersion() {
        operator.awaitDrain(OWNERS);
        cluster.runFor(SECOND);
        long fencedVersion = inspector.findReplica("n1", ARC_ID).findMachine().getLastVersion();
        OWNERS.forEach(nodeId -> damageOrders(nodeId, 1, 2));

        acceptLoss("n1");
        awaitRepair();
        cluster.runFor(SECOND);

        assertThat(inspector.findReplica("n1", ARC_ID).findMachine().getLastVersion())
                .isEqualTo(fencedVersion + 1);
        operator.awaitResume();
        deleteLostOrders();
    }

    /** n1 retains the applied entries for n3. */
    @OnBothWritePaths
    void savedRecursiveDeleteIsFollowedByTheLaterPutsOfItsSubtree() {
        MessageHold entries =
                holdMessages(envelope -> envelope.receiverId().equals("n3") && hasEntry(envelope, _ -> true));
        client.write(List.of(Mutation.deleteRecursive(ORDERS))).awaitValue();
        client.put(getOrder(7), NEW_VALUE).awaitValue();
        cluster.runFor(2 * SECOND);
        MessageHold repairCalls = holdMessages(envelope -> hasCall(envelope, RepairRequest.ReadIntervals.class));
        damageOrders("n1", 0, 2);
        callNode("n1", new ScrubRequest.VerifyFiles());
        cluster.waitUntil(
                "n1 has marked the damage",
                () -> inspector
                        .findReplica("n1", ARC_ID)
                        .findMachine()
                        .getDamage()
                        .hasMarks());

        callNode(
                "n1",
                new RepairRequest.PrepareReplay(ARC_ID, 1, List.of(new Interval(getPosition(0), getPosition(2)))));

        entries.release();
        repairCalls.release();
        awaitRepair();
        assertThat(cluster.getNode("n1").getSavedFiles().listLines(name -> name.startsWith("edits-")))
                .hasSize(1);
        assertThat(listSavedValues("n1", name -> name.startsWith("writes-"))).containsExactly(NEW_VALUE);
    }

    @Test
    @LegacyWritePath
    void entryThatReadsALostDocumentHasNoOutcomeUntilTheLossIsAccepted() {
        OWNERS.forEach(nodeId -> damageOrders(nodeId, 20, 30));

        Reply<Long> insertion = client.write(IntStream.of(19, 20, 21)
                .mapToObj(index -> Mutation.put(getOrder(index), NEW_VALUE).withIfAbsent())
                .toList());

        assertThat(awaitErrorCode(insertion)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(awaitErrorCode(client.put(PROFILE, NEW_VALUE))).isEqualTo(ErrorCode.DATA_DAMAGED);
        callNode("n3", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        awaitRepair();
        assertThat(client.awaitJson(getOrder(19))).isNull();
        assertThat(client.awaitJson(getOrder(20))).isNull();
        assertThat(getCounter("n3", "undecidable_writes")).isEqualTo(1);
        assertThat(listSavedValues("n3")).containsExactly(NEW_VALUE, NEW_VALUE, NEW_VALUE);
        client.write(List.of(Mutation.put(getOrder(20), OLD_VALUE).withIfAbsent()))
                .awaitValue();
    }

    @OnBothWritePaths
    void acceptedLossDoesNotChangeTheOutcomeOfAnAcknowledgedWrite() {
        long version =
                getStore("n1").getDocuments().findDocument(0, getPosition(1)).version();
        MessageHold repairCalls = holdMessages(envelope -> hasCall(envelope, RepairRequest.ReadIntervals.class));
        damageOrders("n2", 1, 2);
        damageOrders("n3", 1, 2);
        List<Mutation> mutations = new ArrayList<>(createPatches(5, 6));
        mutations.add(Mutation.put(getOrder(1), NEW_VALUE).withIfVersion(version));
        client.write(mutations).awaitValue();
        cluster.runFor(2 * SECOND);
        damageOrders("n1", 1, 2);
        revealDamageWithoutReplay();
        repairCalls.release();
        cluster.runFor(3 * SECOND);

        for (String nodeId : OWNERS.reversed()) {
            callNode(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        }
        awaitRepair();

        // The history cannot express a loss, so the lost document is deleted before a client reads it again.
        client.delete(getOrder(1)).awaitValue();
        assertThat(compareReplicas()).isEqualTo(new RepairResponse.Comparison(0, 0));
        assertThat(client.awaitJson(getOrder(5))).isEqualTo("{\"value\":5,\"patched\":true}");
    }

    /** No log has the outcome of a single patch, so an owner that has not applied it must not take its result as its input. */
    @OnBothWritePaths
    void salvageStartsFromTheOwnerThatHasAppliedASinglePatch() {
        client.setPadding(() -> 1 << 13);
        long version = client.put(getOrder(1), OLD_VALUE).awaitValue();
        client.setPadding(() -> 0);
        cluster.runFor(2 * SECOND);
        MessageHold repairCalls = holdMessages(envelope -> hasCall(envelope, RepairRequest.ReadIntervals.class));
        damageOrders("n2", 1, 2);
        damageOrders("n3", 1, 2);
        long patchVersion = client.write(
                        List.of(Mutation.patch(getOrder(1), NEW_VALUE).withIfVersion(version)))
                .awaitValue();
        cluster.runFor(2 * SECOND);
        damageOrders("n1", 5, 6);
        revealDamageWithoutReplay();
        repairCalls.release();
        cluster.runFor(3 * SECOND);

        OWNERS.reversed().forEach(nodeId -> callNode(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ true)));
        awaitRepair();

        assertThat(client.put(getOrder(1), createValue(1)).awaitValue())
                .as("the next version")
                .isGreaterThan(patchVersion);
    }

    @Test
    @LegacyWritePath
    void replicaThatIsSuspendedBeforeASplitKeepsTheLastIntactCopy() {
        MessageHold repairCalls = holdMessages(envelope -> hasCall(envelope, RepairRequest.ReadIntervals.class));
        damageOrders("n3", 0, 1);
        damageOrders("n1", 7, 8);
        damageOrders("n2", 7, 8);
        patchOrders(0, 1, 2).awaitValue();
        splitBefore(getOrder(5));
        // n3 cannot catch up to an entry that it lacks.
        MessageHold appends = holdMessagesTo("n3", RaftMessage.Append.class);
        client.put(BILLING, NEW_VALUE).awaitValue();
        repairCalls.release();
        cluster.waitUntil("n3 has skipped the split", () -> getCounter("n3", "snapshots_installed") > 0);
        appends.release();

        acceptLoss("n1");

        assertThat(listSavedValues("n3")).isEqualTo(listValues(7, 8));
        deleteLostOrders();
    }

    @Test
    void batchThatNoOwnerCanEvaluateIsRefusedAndSucceedsAfterASalvage() {
        damageOrders("n1", 0, 1);
        damageOrders("n2", 1, 2);
        damageOrders("n3", 2, 3);
        assertThat(awaitErrorCode(patchOrders(0, 1, 2))).isEqualTo(ErrorCode.DATA_DAMAGED);

        acceptLoss("n1");
        awaitRepair();

        assertThat(awaitValues(readOrders())).isEqualTo(listValues(0, ORDER_COUNT));
        patchOrders(0, 1, 2).awaitValue();
    }

    @Test
    void conditionOnALostDocumentRefusesOnlyItsOwnWriteUntilTheLossIsAccepted() {
        OWNERS.forEach(nodeId -> damageOrders(nodeId, 20, 30));
        List<Mutation> insertions = IntStream.of(19, 20, 21)
                .mapToObj(index -> Mutation.put(getOrder(index), NEW_VALUE).withIfAbsent())
                .toList();
        assertThat(awaitErrorCode(client.write(insertions))).isEqualTo(ErrorCode.DATA_DAMAGED);
        client.put(PROFILE, NEW_VALUE).awaitValue();

        acceptLoss("n3");
        awaitRepair();

        assertThat(client.awaitJson(getOrder(19))).isNull();
        client.write(insertions).awaitValue();
    }

    @Test
    void largePatchThatItsSourceHasSkippedIsNotUndoneByASalvage() {
        client.put(getOrder(1), "{\"text\":\"" + "x".repeat(1 << 17) + "\"}").awaitValue();
        cluster.runFor(2 * SECOND);
        MessageHold repairCalls = holdMessages(envelope -> hasCall(envelope, RepairRequest.ReadIntervals.class));
        damageOrders("n2", 1, 2);
        damageOrders("n3", 4, 5);
        patchOrders(1).awaitValue();
        cluster.runFor(2 * SECOND);
        damageOrders("n1", 1, 2);
        repairCalls.release();

        acceptLoss("n2");
        awaitRepair();

        assertThat(sumCounters("emptied_ranges")).isZero();
        assertThat(client.awaitJson(getOrder(1))).endsWith(",\"patched\":true}");
    }

    /** The controller cannot end the move until the healing, so n3 keeps a replica that gets no more entries. Returns the new owners. */
    private List<String> moveArcWithoutController() {
        List<String> targetOwners = List.of("n1", "n2", "n4");
        holdMessages(envelope -> hasCall(envelope, ControllerRequest.SubmitReports.class)
                || hasCall(envelope, Request.RelayReports.class));
        operator.requestMove(ARC_ID, targetOwners).awaitValue();
        cluster.runFor(SECOND);
        isolateNodes("n5");
        isolateNodes("n6");
        cluster.runFor(4 * SECOND);
        assertThat(inspector
                        .findReplica("n3", ARC_ID)
                        .findMachine()
                        .getMembership()
                        .getNodeIds())
                .containsExactlyInAnyOrderElementsOf(targetOwners);
        return targetOwners;
    }

    private void leaveOrdersOnlyOnALaggingOwner() {
        stopFlushedNode("n3");
        exceedRetainedLog();
        damageOrders("n1", 3, 6);
        cluster.getNode("n2").restoreDisk(DiskImage.EMPTY);
        healCluster();
        cluster.runFor(5 * SECOND);
    }

    private void stopFlushedNode(String nodeId) {
        getStore(nodeId).flush(() -> {});
        cluster.runFor(SECOND);
        cluster.getNode(nodeId).kill();
    }

    private void acceptLoss(String nodeId) {
        awaitUnrepairable(nodeId);
        callNode(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
    }

    private void awaitUnrepairable(String nodeId) {
        OWNERS.forEach(ownerId -> callNode(ownerId, new ScrubRequest.VerifyFiles()));
        cluster.waitUntil(
                nodeId + " has found no intact owner",
                () -> inspector.listReplicas(nodeId).stream()
                        .anyMatch(replica -> replica.getIntegrity() == Integrity.UNREPAIRABLE));
    }

    /** The history cannot express a loss, so the lost documents are deleted before a client reads them again. */
    private void deleteLostOrders() {
        awaitRepair();
        cluster.createClient().write(List.of(Mutation.deleteRecursive(ORDERS))).awaitValue();
    }

    private void removeOwner(String nodeId) {
        operator.changeMembers(new ControllerRequest.RemoveNodes(List.of(nodeId)))
                .awaitValue()
                .requireType(Response.class);
    }
}
