package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Outcome;
import io.arcstore.node.wal.ReplicaId;
import io.arcstore.node.wal.WalCodec;
import io.arcstore.node.wal.WalRecord;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogSlice;
import io.arcstore.raft.RaftMessage;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All owners crash before a checkpoint and lose one document, which entries of their logs read. After the loss is accepted, those
 * entries must have their original outcomes. The check of the history compares the versions.
 */
class ReplayAfterLossTest extends OutcomeScenario {
    private static final String LOST_ORDER = ORDERS + "/5";
    private static final String INTACT_ORDER = ORDERS + "/2";

    private Mutation checkOfLostOrder = Mutation.check(LOST_ORDER);

    /** The leader resolves neither a patch of a document above 4 KiB nor a batch that starts with a check. */
    @BeforeEach
    void storeLargeOrder() {
        client.setPadding(() -> 1 << 13);
        long version = client.put(LOST_ORDER, OLD_VALUE).awaitValue();
        client.setPadding(() -> 0);
        checkOfLostOrder = checkOfLostOrder.withIfVersion(version);
        flushStores();
    }

    /** The history cannot express a loss, so the lost document is deleted before the final check reads it. */
    @AfterEach
    void deleteLostOrder() {
        client.delete(LOST_ORDER).awaitValue();
    }

    @Test
    void acknowledgedBatchKeepsItsEffectsAndItsVersion() {
        write(checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE)).awaitValue();
        client.put(BILLING, NEW_VALUE).awaitValue();

        crashOwnersAndAcceptLoss();

        assertNewValues(PROFILE, BILLING);
    }

    @Test
    void acknowledgedConditionalPutRestoresTheLostDocument() {
        write(checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE), Mutation.put(LOST_ORDER, NEW_VALUE))
                .awaitValue();

        crashOwnersAndAcceptLoss();

        assertNewValues(LOST_ORDER);
    }

    @Test
    void refusedBatchStaysWithoutEffect() {
        Reply<Long> batch = write(Mutation.put(LOST_ORDER, NEW_VALUE).withIfAbsent(), Mutation.put(PROFILE, NEW_VALUE));
        assertThat(awaitErrorCode(batch)).isEqualTo(ErrorCode.CONDITION_FAILED);
        client.put(BILLING, NEW_VALUE).awaitValue();

        crashOwnersAndAcceptLoss();

        assertThat(client.awaitJson(PROFILE)).isNull();
    }

    @Test
    void batchThatPatchesTheLostDocumentKeepsItsOtherEffects() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        write(Mutation.patch(LOST_ORDER, NEW_VALUE), Mutation.patch(PROFILE, NEW_VALUE))
                .awaitValue();

        crashOwnersAndAcceptLoss();

        assertNewValues(PROFILE);
    }

    @Test
    void singlePatchOfTheLostDocumentKeepsTheVersionsOfLaterWrites() {
        write(Mutation.patch(LOST_ORDER, NEW_VALUE)).awaitValue();
        long version = client.put(BILLING, OLD_VALUE).awaitValue();

        crashOwnersAndAcceptLoss();

        write(Mutation.put(BILLING, NEW_VALUE).withIfVersion(version)).awaitValue();
        assertNewValues(BILLING);
    }

    @Test
    void patchAppliesToADocumentThatTheLogPutsAgain() {
        write(Mutation.patch(LOST_ORDER, createValue(1))).awaitValue();
        client.setPadding(() -> 1 << 13);
        client.put(LOST_ORDER, OLD_VALUE).awaitValue();
        client.setPadding(() -> 0);
        write(Mutation.patch(LOST_ORDER, NEW_VALUE)).awaitValue();

        crashOwnersAndAcceptLoss();

        assertNewValues(LOST_ORDER);
    }

    @Test
    void participantAppliesItsPartOfACommittedBatch() {
        splitBefore(ORDERS);
        flushStores();
        write(
                        Mutation.put(BILLING, NEW_VALUE),
                        checkOfLostOrder,
                        Mutation.patch(LOST_ORDER, NEW_VALUE),
                        Mutation.put(PROFILE, NEW_VALUE))
                .awaitValue();

        crashOwnersAndAcceptLoss();

        assertNewValues(BILLING, PROFILE);
    }

    @Test
    void coordinatorRepeatsItsDecisionToCommit() {
        splitBefore(PROFILE);
        flushStores();
        write(Mutation.put(BILLING, NEW_VALUE), checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE))
                .awaitValue();

        crashOwnersAndAcceptLoss();

        assertNewValues(BILLING, PROFILE);
    }

    @Test
    void coordinatorRepeatsItsDecisionToAbort() {
        splitBefore(PROFILE);
        flushStores();
        Reply<Long> batch = write(
                Mutation.put(BILLING, NEW_VALUE),
                Mutation.check(LOST_ORDER).withIfAbsent(),
                Mutation.put(PROFILE, NEW_VALUE));
        assertThat(awaitErrorCode(batch)).isEqualTo(ErrorCode.CONDITION_FAILED);

        crashOwnersAndAcceptLoss();

        assertThat(client.awaitJson(BILLING)).isNull();
        assertThat(client.awaitJson(PROFILE)).isNull();
    }

    /** The first batch suspends the parent arc before the split, so the salvage of the parent empties the range of the child. */
    @Test
    void childArcOfAReplayedSplitKeepsItsAcknowledgedBatch() {
        write(checkOfLostOrder, Mutation.put(BILLING, NEW_VALUE)).awaitValue();
        splitBefore(ORDERS);
        write(checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE)).awaitValue();

        crashOwnersAndAcceptLoss();

        assertNewValues(BILLING, PROFILE);
    }

    /** The stripes start after the last document of the collection, which is the lost one. */
    @Test
    void replayedStripeSplitKeepsItsBoundaries() {
        operator.requestStripeSplit(ORDERS, 2).awaitValue();
        cluster.waitUntil(
                "the collection is striped",
                () -> inspector.getArc(ORDERS + "/9").extent().stripe() != null);
        client.put(INTACT_ORDER, NEW_VALUE).awaitValue();

        crashOwnersAndAcceptLoss();

        assertNewValues(INTACT_ORDER);
    }

    /** A seal would block the put that follows it. */
    @Test
    void sealThatTheLostDocumentPreventedStaysRefused() {
        long partitionId = splitBefore(ORDERS);
        flushStores();
        Position orders = inspector.getPosition(ORDERS);
        Command seal = new Command.SealInterval(inspector.getArc(ORDERS).extent(), Interval.ofSubtree(orders));
        List<Outcome> outcomes = new ArrayList<>();
        inspector
                .findReplica(inspector.findLeader(partitionId), partitionId)
                .propose(orders.getRootHash(), seal, outcomes::add);
        cluster.waitUntil("the seal is applied", () -> !outcomes.isEmpty());
        assertThat(outcomes.getFirst()).isInstanceOf(Outcome.Refused.class);
        client.put(INTACT_ORDER, NEW_VALUE).awaitValue();

        crashOwnersAndAcceptLoss();

        assertNewValues(INTACT_ORDER);
    }

    @Test
    void salvageByALaggingOwnerTakesTheOutcomesFromTheOthers() {
        MessageHold entries = holdMessages(envelope -> envelope.receiverId().equals("n3") && hasOutcomes(envelope));
        write(checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE)).awaitValue();
        crashAndDamageOwners();

        // The outdated log of n3 is the first answer.
        MessageHold laterAnswers = holdMessages(envelope ->
                !envelope.receiverId().equals("n3") && hasCall(envelope, RepairRequest.PrepareReplay.class));
        Reply<Response> repair = operator.callNode("n3", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        awaitHeldMessage(laterAnswers);
        cluster.runFor(SECOND);
        laterAnswers.release();
        repair.awaitValue().requireType(Response.class);
        assertThat(getCounter("n3", "emptied_ranges")).isEqualTo(1);
        cluster.runFor(3 * SECOND);
        assertThat(getDisk("n3").getStore().getDocuments().findDocument(0, inspector.getPosition(PROFILE)))
                .as("the acknowledged document on the salvaged replica")
                .isNotNull();
        entries.release();

        assertNewValues(PROFILE);
    }

    @Test
    void newLeaderLogsTheOutcomeBeforeItAnswersARetry() {
        MessageHold outcomes = holdMessages(envelope -> envelope.senderId().equals("n1") && hasOutcomes(envelope));
        Reply<Long> batch = write(checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE));
        awaitHeldMessage(outcomes);
        cluster.getNode("n1").cutPower();
        batch.awaitValue();
        cluster.getNode("n1").start();

        crashOwnersAndAcceptLoss();

        assertNewValues(PROFILE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchWithoutALoggedOutcomeIsSavedAndReportedAsUnknown(boolean isCrossArc) {
        if (isCrossArc) {
            splitBefore(PROFILE);
            flushStores();
        }
        client.setTimeout(20 * SECOND);
        getDisk("n1").setLogHung(true);
        MessageHold outcomes = holdMessages(OutcomeScenario::hasOutcomes);
        Reply<Long> batch = write(checkOfLostOrder, Mutation.put(BILLING, NEW_VALUE), Mutation.put(PROFILE, NEW_VALUE));
        awaitHeldMessage(outcomes);
        cluster.runFor(SECOND / 10);
        crashAndDamageOwners();
        outcomes.release();

        acceptLoss("n1");

        assertThat(awaitErrorCode(batch)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(client.awaitJson(BILLING)).isNull();
        assertThat(client.awaitJson(PROFILE)).isNull();
        assertThat(getCounter("n1", "undecidable_writes")).isEqualTo(1);
        assertThat(listSavedValues("n1")).filteredOn(NEW_VALUE::equals).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readWaitsForTheLoggedOutcomeOfAWriteToItsRoot(boolean isCrossArc) {
        if (isCrossArc) {
            splitBefore(PROFILE);
        }
        MessageHold outcomes = holdMessages(OutcomeScenario::hasOutcomes);
        write(checkOfLostOrder, Mutation.put(BILLING, NEW_VALUE));
        awaitHeldMessage(outcomes);
        SimulatedClient reader = cluster.createClient();

        Reply<Page> read = reader.read(List.of(SubringQuery.ofDescendants(ROOT, 1, 100, false)));

        assertThat(awaitErrorCode(read)).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(reader.awaitJson(findOtherRootOfArc() + "/profile")).isNull();
        outcomes.release();
        assertNewValues(BILLING);
    }

    /** A replay without the outcome of the refused batch skips a version for it. */
    @Test
    void putBehindAnUnloggedOutcomeKeepsTheVersionThatItsClientSees() {
        client.setTimeout(20 * SECOND);
        getDisk("n1").setLogHung(true);
        MessageHold outcomes = holdMessages(OutcomeScenario::hasOutcomes);
        MessageHold acknowledgements = holdMessagesTo("n1", RaftMessage.AppendAccepted.class);
        write(Mutation.check(LOST_ORDER).withIfAbsent(), Mutation.put(PROFILE, NEW_VALUE));
        awaitHeldMessage(acknowledgements);
        roots.add("users/2");
        Reply<Long> put = client.put("users/2", NEW_VALUE);
        cluster.runFor(SECOND / 50);
        acknowledgements.release();
        awaitHeldMessage(outcomes);
        client.get("users/2");
        cluster.runFor(SECOND / 10);
        crashAndDamageOwners();
        outcomes.release();

        acceptLoss("n1");

        assertThat(awaitErrorCode(write(Mutation.delete("users/2").withIfVersion(put.awaitValue()))))
                .isNull();
    }

    /** The split follows the batch in the log, and precedes its outcome, which no follower of the parent arc receives. */
    @Test
    void batchWhoseResultOnlyAChildArcHasSentKeepsItsEffects() {
        client.setTimeout(20 * SECOND);
        holdMessages(envelope ->
                OTHER_NODES.contains(envelope.receiverId()) && envelope.carries(PeerMessage.SnapshotChunk.class));
        DiskImage diskWithoutOutcome = cluster.getNode("n1").copyDisk();
        MessageHold outcomes = holdMessages(OutcomeScenario::hasOutcomes);
        MessageHold acknowledgements = holdMessagesTo("n1", RaftMessage.AppendAccepted.class);
        Reply<Long> batch = write(checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE));
        awaitHeldMessage(acknowledgements);
        operator.requestRangeSplit(ORDERS).awaitValue();
        cluster.runFor(SECOND / 10);
        acknowledgements.release();
        batch.awaitValue();
        restartNodes(List.of("n1"), () -> cluster.getNode("n1").restoreDisk(diskWithoutOutcome));
        crashAndDamageOwners();
        outcomes.release();
        cluster.runFor(3 * SECOND);

        acceptLoss("n2");

        assertNewValues(PROFILE);
    }

    @Test
    void unconditionalWritesAndSinglePatchesLogNoOutcome() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        write(Mutation.put(INTACT_ORDER, NEW_VALUE), Mutation.delete(BILLING)).awaitValue();
        write(Mutation.patch(PROFILE, NEW_VALUE)).awaitValue();
        write(Mutation.patch(LOST_ORDER, NEW_VALUE)).awaitValue();

        assertThat(getCounter("n1", "logged_outcomes")).isZero();
    }

    /** The refused batch is the later one, and so must not hide the acknowledged one in the saved files. */
    @Test
    void batchesFromBeforeTheFinalizationAreCountedAndSaved() {
        disableOutcomeLogging();
        write(checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE)).awaitValue();
        Reply<Long> refused = write(Mutation.check(LOST_ORDER).withIfAbsent(), Mutation.put(PROFILE, createValue(1)));
        assertThat(awaitErrorCode(refused)).isEqualTo(ErrorCode.CONDITION_FAILED);
        removeTransientOutcomesFromLogs();

        crashAndDamageOwners();
        finalizeUpgradeOnOwners();
        acceptLoss("n1");

        client.delete(PROFILE).awaitValue();
        assertThat(getCounter("n1", "undecidable_writes")).isEqualTo(2);
        assertThat(listSavedValues("n1")).contains(NEW_VALUE);
    }

    @Test
    void acknowledgedBatchFromBeforeTheFinalizationKeepsItsEffects() {
        disableOutcomeLogging();
        write(checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE)).awaitValue();
        Reply<Long> refused = write(Mutation.check(LOST_ORDER).withIfAbsent(), Mutation.put(BILLING, NEW_VALUE));
        assertThat(awaitErrorCode(refused)).isEqualTo(ErrorCode.CONDITION_FAILED);

        assertProfileSurvivesSalvage();

        assertThat(client.awaitJson(BILLING)).isNull();
    }

    /** The disks equal those after a refusal of the batch; see journal/outcomes-before-finalization.md. */
    @Test
    @ExpectedFailure("the put of the acknowledged batch")
    void batchThatALeaderOfFormatVersion4HasAcknowledgedKeepsItsEffects() {
        disableOutcomeLogging();
        write(checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE)).awaitValue();
        removeTransientOutcomesFromLogs();

        assertProfileSurvivesSalvage();
    }

    /** A follower cannot tell whether its leader logs outcomes, so reads do not wait for them. */
    @Test
    @ExpectedFailure("the read of a write that a salvage could undo")
    void readWaitsForALoggedOutcomeBeforeTheFinalization() {
        disableOutcomeLogging();
        MessageHold outcomes = holdMessages(envelope -> hasEntry(
                envelope,
                entry -> entry.command().length > 0
                        && !Command.listOutcomes(Command.CODEC.decode(entry.command()))
                                .isEmpty()));
        write(checkOfLostOrder, Mutation.put(BILLING, NEW_VALUE));
        awaitHeldMessage(outcomes);

        Reply<Page> read = cluster.createClient().read(List.of(SubringQuery.ofDescendants(ROOT, 1, 100, false)));
        ErrorCode code = awaitErrorCode(read);
        outcomes.release();

        assertThat(code).as("the read of a write that a salvage could undo").isEqualTo(ErrorCode.UNAVAILABLE);
    }

    private void assertProfileSurvivesSalvage() {
        crashAndDamageOwners();
        finalizeUpgradeOnOwners();
        acceptLoss("n1");

        List<ObservedDocument> documents = SimulatedClient.listDocuments(client.awaitExport());
        client.delete(PROFILE).awaitValue();
        assertThat(documents)
                .as("the put of the acknowledged batch")
                .anyMatch(document -> document.coordinate().equals(PROFILE));
    }

    @Test
    void finalizationMakesEarlierBatchesDurable() {
        disableOutcomeLogging();
        write(checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE)).awaitValue();
        cluster.runFor(SECOND);
        finalizeUpgradeOnOwners();
        removeTransientOutcomesFromLogs();

        crashAndDamageOwners();
        OWNERS.forEach(nodeId -> callNode(nodeId, new ScrubRequest.VerifyFiles()));
        OWNERS.forEach(nodeId -> callNode(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ true)));

        assertNewValues(PROFILE);
    }

    /** An arc that ends inside the subtree of its last order has no room for stripes, so its split creates no arc. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stripeSplitWithoutALoggedOutcomeTakesItsBoundariesFromTheTopology(boolean endsInsideLastOrder) {
        if (endsInsideLastOrder) {
            splitBefore(LOST_ORDER + "/items");
        }
        flushStores();
        DiskImage diskWithoutOutcome = cluster.getNode("n1").copyDisk();
        MessageHold outcomes = holdMessages(OutcomeScenario::hasOutcomes);
        long epoch = operator.requestStripeSplit(ORDERS, 2, LOST_ORDER).awaitValue();
        cluster.waitUntil(
                "the topology has the split",
                () -> cluster.getTopology().getPlacement(ARC_ID).arc().splitEpoch() >= epoch);
        cluster.getNode("n1").cutPower();
        cluster.getNode("n1").restoreDisk(diskWithoutOutcome);
        cluster.getNode("n1").start();
        crashAndDamageOwners();
        outcomes.release();

        acceptLoss("n2");

        cluster.awaitHealthy();
        assertThat(inspector
                        .findReplica(inspector.findLeader(ARC_ID), ARC_ID)
                        .findMachine()
                        .getArc()
                        .extent())
                .isEqualTo(cluster.getTopology().getPlacement(ARC_ID).arc().extent());
    }

    private String findOtherRootOfArc() {
        return IntStream.iterate(2, userId -> userId + 1)
                .mapToObj(userId -> "users/" + userId)
                .filter(root -> inspector.getArc(root).id() == ARC_ID)
                .findFirst()
                .orElseThrow();
    }

    private void crashOwnersAndAcceptLoss() {
        crashAndDamageOwners();
        acceptLoss("n1");
    }

    /** Cuts the power of the owners, and leaves their logs as a leader of release 0.2.0 writes them. */
    private void removeTransientOutcomesFromLogs() {
        for (String nodeId : OWNERS) {
            SimulatedNode node = cluster.getNode(nodeId);
            getDisk(nodeId).dropAllUnsyncedWritesOnCrash();
            node.cutPower();
            node.restoreDisk(node.copyDisk().withMappedLogRecords(ReplayAfterLossTest::removeTransientOutcomes));
        }
    }

    private static byte[] removeTransientOutcomes(byte[] record) {
        if (!(WalCodec.decode(record) instanceof WalRecord.EntriesAppended(ReplicaId id, LogSlice slice))) {
            return record;
        }
        List<Entry> entries = slice.entries().stream()
                .map(entry -> entry.command().length > 0
                                && Command.CODEC.decode(entry.command()) instanceof Command.SetFence setFence
                        ? new Entry(
                                entry.term(),
                                entry.key(),
                                Command.CODEC.encode(new Command.SetFence(setFence.fence(), List.of())),
                                null)
                        : entry)
                .toList();
        return ByteBufUtil.getBytes(WalCodec.encode(new WalRecord.EntriesAppended(
                id,
                new LogSlice(
                        slice.previousIndex(),
                        slice.previousTerm(),
                        entries,
                        slice.commitIndex(),
                        slice.currentTerm()))));
    }

    private void crashAndDamageOwners() {
        OWNERS.stream()
                .filter(nodeId -> cluster.getNode(nodeId).isRunning())
                .forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        restartNodes(OWNERS);
        Interval interval = Interval.ofDocument(inspector.getPosition(LOST_ORDER));
        OWNERS.forEach(nodeId -> getDisk(nodeId).getStore().injectDamage(0, interval));
        cluster.runFor(8 * SECOND);
    }

    private void acceptLoss(String nodeId) {
        callNode(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        assertThat(getCounter(nodeId, "emptied_ranges")).isEqualTo(1);
        cluster.runFor(3 * SECOND);
    }

    private void assertNewValues(String... coordinates) {
        for (String coordinate : coordinates) {
            assertThat(client.awaitJson(coordinate)).as(coordinate).isEqualTo(NEW_VALUE);
        }
    }
}
