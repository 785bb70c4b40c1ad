package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Fence;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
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
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.WritePath;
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

    @OnBothWritePaths
    void acknowledgedBatchKeepsItsEffectsAndItsVersion() {
        write(checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE)).awaitValue();
        client.put(BILLING, NEW_VALUE).awaitValue();

        crashOwnersAndAcceptLoss();

        assertNewValues(PROFILE, BILLING);
    }

    @OnBothWritePaths
    void acknowledgedConditionalPutRestoresTheLostDocument() {
        write(checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE), Mutation.put(LOST_ORDER, NEW_VALUE))
                .awaitValue();

        crashOwnersAndAcceptLossOfWrittenOrder();

        assertNewValues(LOST_ORDER);
    }

    @OnBothWritePaths
    void refusedBatchStaysWithoutEffect() {
        Reply<Long> batch = write(Mutation.put(LOST_ORDER, NEW_VALUE).withIfAbsent(), Mutation.put(PROFILE, NEW_VALUE));
        assertThat(awaitErrorCode(batch)).isEqualTo(ErrorCode.CONDITION_FAILED);
        client.put(BILLING, NEW_VALUE).awaitValue();

        crashOwnersAndAcceptLoss();

        assertThat(client.awaitJson(PROFILE)).isNull();
    }

    @OnBothWritePaths
    void batchThatPatchesTheLostDocumentKeepsItsOtherEffects() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        write(Mutation.patch(LOST_ORDER, NEW_VALUE), Mutation.patch(PROFILE, NEW_VALUE))
                .awaitValue();

        crashOwnersAndAcceptLossOfWrittenOrder();

        assertNewValues(PROFILE);
    }

    @OnBothWritePaths
    void singlePatchOfTheLostDocumentKeepsTheVersionsOfLaterWrites() {
        write(Mutation.patch(LOST_ORDER, NEW_VALUE)).awaitValue();
        long version = client.put(BILLING, OLD_VALUE).awaitValue();

        crashOwnersAndAcceptLossOfWrittenOrder();

        write(Mutation.put(BILLING, NEW_VALUE).withIfVersion(version)).awaitValue();
        assertNewValues(BILLING);
    }

    @OnBothWritePaths
    void patchAppliesToADocumentThatTheLogPutsAgain() {
        write(Mutation.patch(LOST_ORDER, createValue(1))).awaitValue();
        client.setPadding(() -> 1 << 13);
        client.put(LOST_ORDER, OLD_VALUE).awaitValue();
        client.setPadding(() -> 0);
        write(Mutation.patch(LOST_ORDER, NEW_VALUE)).awaitValue();

        crashOwnersAndAcceptLossOfWrittenOrder();

        assertNewValues(LOST_ORDER);
    }

    @OnBothWritePaths
    void participantAppliesItsPartOfACommittedBatch() {
        splitBefore(ORDERS);
        flushStores();
        write(
                        Mutation.put(BILLING, NEW_VALUE),
                        checkOfLostOrder,
                        Mutation.patch(LOST_ORDER, NEW_VALUE),
                        Mutation.put(PROFILE, NEW_VALUE))
                .awaitValue();

        crashOwnersAndAcceptLossOfWrittenOrder();

        assertNewValues(BILLING, PROFILE);
    }

    @OnBothWritePaths
    void coordinatorRepeatsItsDecisionToCommit() {
        splitBefore(PROFILE);
        flushStores();
        write(Mutation.put(BILLING, NEW_VALUE), checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE))
                .awaitValue();

        crashOwnersAndAcceptLoss();

        assertNewValues(BILLING, PROFILE);
    }

    @OnBothWritePaths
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
    @OnBothWritePaths
    void childArcOfAReplayedSplitKeepsItsAcknowledgedBatch() {
        write(checkOfLostOrder, Mutation.put(BILLING, NEW_VALUE)).awaitValue();
        splitBefore(ORDERS);
        write(checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE)).awaitValue();

        crashOwnersAndAcceptLoss();

        assertNewValues(BILLING, PROFILE);
    }

    /** The stripes start after the last document of the collection, which is the lost one. */
    @OnBothWritePaths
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
    @OnBothWritePaths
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
    @LegacyWritePath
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
    @LegacyWritePath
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
    @LegacyWritePath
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
    @LegacyWritePath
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
    @LegacyWritePath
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
    @LegacyWritePath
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
    @LegacyWritePath
    void unconditionalWritesAndSinglePatchesLogNoOutcome() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        write(Mutation.put(INTACT_ORDER, NEW_VALUE), Mutation.delete(BILLING)).awaitValue();
        write(Mutation.patch(PROFILE, NEW_VALUE)).awaitValue();
        write(Mutation.patch(LOST_ORDER, NEW_VALUE)).awaitValue();

        assertThat(getCounter("n1", "logged_outcomes")).isZero();
    }

    /** The refused batch is the later one, and so must not hide the acknowledged one in the saved files. */
    @Test
    @LegacyWritePath
    void batchesInALogOfRelease020AreCountedAndSaved() {
        writeBatchesAsEarlierRelease(PROFILE, /* keepsOutcomes= */ false);

        crashAndDamageOwners();
        acceptLoss("n1");

        client.delete(PROFILE).awaitValue();
        assertThat(getCounter("n1", "undecidable_writes")).isEqualTo(2);
        assertThat(listSavedValues("n1")).contains(NEW_VALUE);
    }

    @Test
    @LegacyWritePath
    void batchesInALogOfAnUnfinalizedUpgradeFromRelease020KeepTheirOutcomes() {
        writeBatchesAsEarlierRelease(BILLING, /* keepsOutcomes= */ true);

        crashAndDamageOwners();
        acceptLoss("n1");

        assertNewValues(PROFILE);
        assertThat(client.awaitJson(BILLING)).isNull();
    }

    /** An arc that ends inside the subtree of its last order has no room for stripes, so its split creates no arc. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @LegacyWritePath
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

    /** A change set has the whole result of a write, so its replay restores the order. */
    private void crashOwnersAndAcceptLossOfWrittenOrder() {
        crashAndDamageOwners();
        acceptLoss("n1", WritePath.isLegacy() ? 1 : 0);
    }

    private void crashOwnersAndAcceptLoss() {
        crashAndDamageOwners();
        acceptLoss("n1");
    }

    /** Cuts the power after an acknowledged and a refused batch, and gives the disks of the owners format version 4. */
    private void writeBatchesAsEarlierRelease(String refusedCoordinate, boolean keepsOutcomes) {
        OWNERS.forEach(this::storeStateWithoutOutcomes);
        cluster.runFor(SECOND);
        write(checkOfLostOrder, Mutation.put(PROFILE, NEW_VALUE)).awaitValue();
        Reply<Long> refused =
                write(Mutation.check(LOST_ORDER).withIfAbsent(), Mutation.put(refusedCoordinate, createValue(1)));
        assertThat(awaitErrorCode(refused)).isEqualTo(ErrorCode.CONDITION_FAILED);
        for (String nodeId : OWNERS) {
            SimulatedNode node = cluster.getNode(nodeId);
            getDisk(nodeId).dropAllUnsyncedWritesOnCrash();
            node.cutPower();
            node.restoreDisk(node.copyDisk().withMappedLogRecords(record -> downgradeRecord(record, keepsOutcomes)));
        }
    }

    private static byte[] downgradeRecord(byte[] record, boolean keepsOutcomes) {
        if (!(WalCodec.decode(record) instanceof WalRecord.EntriesAppended(ReplicaId id, LogSlice slice))) {
            return record;
        }
        List<Entry> entries = slice.entries().stream()
                .map(entry -> downgradeEntry(entry, keepsOutcomes))
                .toList();
        LogSlice downgraded = new LogSlice(
                slice.previousIndex(), slice.previousTerm(), entries, slice.commitIndex(), slice.currentTerm());
        return ByteBufUtil.getBytes(WalCodec.encode(new WalRecord.EntriesAppended(id, downgraded)));
    }

    private static Entry downgradeEntry(Entry entry, boolean keepsOutcomes) {
        if (entry.command().length == 0
                || !(Command.CODEC.decode(entry.command()) instanceof Command.RecordOutcomes logged)) {
            return entry;
        }
        Command command = new Command.SetFence(Fence.NONE, keepsOutcomes ? logged.outcomes() : List.of());
        return new Entry(entry.term(), entry.key(), Command.CODEC.encode(command), null);
    }

    private void crashAndDamageOwners() {
        OWNERS.stream()
                .filter(nodeId -> cluster.getNode(nodeId).isRunning())
                .forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        restartNodes(OWNERS);
        Interval interval = Interval.ofDocument(inspector.getPosition(LOST_ORDER));
        OWNERS.forEach(nodeId -> getDisk(nodeId).getStore().injectDamage(0, interval));
        revealDamageWithoutReplay();
        cluster.runFor(8 * SECOND);
    }

    private void acceptLoss(String nodeId) {
        acceptLoss(nodeId, 1);
    }

    private void acceptLoss(String nodeId, int emptiedRangeCount) {
        callNode(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        assertThat(getCounter(nodeId, "emptied_ranges")).isEqualTo(emptiedRangeCount);
        cluster.runFor(3 * SECOND);
    }

    private void assertNewValues(String... coordinates) {
        for (String coordinate : coordinates) {
            assertThat(client.awaitJson(coordinate)).as(coordinate).isEqualTo(NEW_VALUE);
        }
    }
}
