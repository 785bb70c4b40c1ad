package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.CodeChange.notifyBeforeCall;
import static io.arcstore.verification.simulation.scenarios.CodeChange.redirectCalls;
import static io.arcstore.verification.simulation.scenarios.CodeChange.replaceCalls;
import static io.arcstore.verification.simulation.scenarios.CodeChange.runCallbackAtOnce;

import io.arcstore.verification.simulation.WritePath;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Defects that exist only in rewritten bytecode, each with the scenario that must expose it. */
enum PlantedBug implements Defect {
    SUCCEED_BEFORE_COMMIT,
    FAIL_BEFORE_COMMIT,
    EVALUATE_BEFORE_EARLIER_TERMS,
    EVALUATE_BEFORE_FENCE,
    IGNORE_PENDING_DOCUMENTS,
    IGNORE_PENDING_SUBTREE_DELETE,
    IGNORE_PENDING_RESULT,
    KEEP_STALE_LOAD,
    LOSE_VALUES_IN_SPLIT,
    ACKNOWLEDGE_BEFORE_SYNC,
    ACKNOWLEDGE_OVERWRITTEN_ENTRY,
    VOTE_FROM_OLD_DISK,
    FORGET_RECOVERY_TERM,
    RECOVER_WITHOUT_CONTROLLER,
    SKIP_READ_PROBE,
    IGNORE_CONFIRMING_VOTER_TERM,
    IGNORE_CONFIRMING_VOTER_LOG,
    IGNORE_PROBED_TERM,
    IGNORE_PROBED_INCARNATION_ID,
    IGNORE_PROBED_LOG,
    IGNORE_READER_LOG,
    ACCEPT_PROBE_OF_OLD_DISK,
    SKIP_EPOCH_CHECK_AT_APPLY,
    SKIP_FENCE_CHECK_AT_APPLY,
    RESUME_AROUND_PEER,
    APPLY_RETRY_TWICE,
    IGNORE_LOW_WATERMARK,
    KEEP_DOCUMENTS_AFTER_MOVE,
    READ_THROUGH_TRANSACTION_LOCK,
    SKIP_CROSS_ARC_VALIDATION,
    SKIP_CLIENT_VALIDATION,
    SKIP_VALIDATION_PROBE,
    REPEAT_VALIDATION_OF_OTHER_READ,
    REPEAT_VALIDATION_OF_EARLIER_TERM,
    SKIP_SEAL_CHECK,
    LOSE_SEALS_IN_SNAPSHOT,
    LOSE_SEALS_IN_SPLIT,
    RESOLVE_BEFORE_UNAPPLIED_WRITE,
    READ_BEFORE_COMMITTED_WRITE,
    IGNORE_UNWRITTEN_CHANGES,
    PUBLISH_TERM_LATE,
    PUBLISH_BOUND_LATE,
    APPLY_BEFORE_PUBLICATION,
    SKIP_CAPTURE_VALIDATION,
    FILL_CACHE_WITHOUT_LATER_CHANGES,
    SKIP_WITHDRAWAL_AT_DISCARD,
    SKIP_WITHDRAWAL_AT_DAMAGE,
    SKIP_SINGLE_PARTITION_PROBE,
    DELETE_BY_STALE_TOPOLOGY,
    FORGET_TERM_OF_EMPTY_REPLICA,
    FORGET_TERM_WITHOUT_ENTRIES,
    FORGET_TERM_OF_DISCARDED_LOG,
    TRUST_OLD_DISK,
    SKIP_WATERMARK_CHECK,
    TRUST_UNSYNCED_TERM,
    IGNORE_LOST_ENTRIES,
    DESTROY_BEFORE_FLUSH,
    DELETE_RETAINED_RANGE,
    DELETE_BEFORE_SNAPSHOT_ENDS,
    DELETE_RETAINED_RANGE_WITH_MARK,
    DROP_LOG_IN_REBUILD,
    SALVAGE_OLDER_REPLICA,
    SALVAGE_OVERWRITTEN_DOCUMENT,
    SALVAGE_ONLY_FIRST_REPLY,
    SALVAGE_WITHOUT_UNREACHABLE_OWNER,
    SALVAGE_WITHOUT_FREEZING,
    SALVAGE_WITHOUT_SAVING,
    DROP_DISCONNECTED_WRITES,
    REEVALUATE_DECIDED_WRITE,
    ACKNOWLEDGE_UNLOGGED_OUTCOME,
    SALVAGE_WITH_OUTDATED_LOG;

    /** Those whose scenario needs a replica that evaluates its entries. */
    private static final Set<PlantedBug> LEGACY_BUGS = EnumSet.of(
            SKIP_EPOCH_CHECK_AT_APPLY,
            SKIP_FENCE_CHECK_AT_APPLY,
            READ_THROUGH_TRANSACTION_LOCK,
            RESOLVE_BEFORE_UNAPPLIED_WRITE,
            READ_BEFORE_COMMITTED_WRITE,
            REEVALUATE_DECIDED_WRITE,
            ACKNOWLEDGE_UNLOGGED_OUTCOME,
            SALVAGE_WITH_OUTDATED_LOG,
            SALVAGE_OLDER_REPLICA,
            SALVAGE_OVERWRITTEN_DOCUMENT,
            DROP_LOG_IN_REBUILD);

    @Override
    public List<CodeChange> getChanges() {
        return switch (this) {
            case SUCCEED_BEFORE_COMMIT -> List.of(notifyBeforeCall("node.write.LeaderPart", "proposeChangeSet"));
            case FAIL_BEFORE_COMMIT -> List.of(redirectCalls("node.write.PlainWrite", "commitFailure", "sendRefusal"));
            case EVALUATE_BEFORE_EARLIER_TERMS, EVALUATE_BEFORE_FENCE ->
                List.of(replaceCalls("node.evaluation.ArcLeader", "hasAppliedBarrier", 1));
            case IGNORE_PENDING_DOCUMENTS ->
                List.of(replaceCalls("node.evaluation.PendingState", "get", ConstantDescs.NULL));
            case IGNORE_PENDING_SUBTREE_DELETE ->
                List.of(replaceCalls("node.evaluation.PendingState", "countSegments", 0));
            case IGNORE_PENDING_RESULT -> List.of(replaceCalls("node.write.DecidingPart", "hasPendingResult", 0));
            case KEEP_STALE_LOAD -> List.of(replaceCalls("node.evaluation.ArcLeader", "onProposed", 0));
            case LOSE_VALUES_IN_SPLIT -> List.of(replaceCalls("node.state.ResultValues", "contains", 0));
            case ACKNOWLEDGE_BEFORE_SYNC ->
                List.of(redirectCalls("raft.Follower", "getDurableIndex", "getSubmittedIndex"));
            case ACKNOWLEDGE_OVERWRITTEN_ENTRY -> List.of(replaceCalls("raft.Follower", "onTruncate", 0));
            case VOTE_FROM_OLD_DISK -> List.of(replaceCalls("raft.RaftNode", "nextLong", 1L), disableClientPositions());
            case FORGET_RECOVERY_TERM ->
                List.of(
                        replaceCalls("raft.RaftLog", "currentTerm", 0L),
                        replaceCalls("node.lifecycle.ReplicaHistory", "observeTerm", 0));
            case RECOVER_WITHOUT_CONTROLLER -> List.of(runCallbackAtOnce("raft.Election", "confirmInvolvedNodes"));
            case SKIP_READ_PROBE -> List.of(replaceCalls("node.read.ReadConfirmer", "isQuorum", 1));
            case IGNORE_CONFIRMING_VOTER_TERM -> List.of(replaceCalls("node.read.ReadConfirmer", "term", 0L));
            case REPEAT_VALIDATION_OF_OTHER_READ ->
                List.of(replaceCalls("node.crossarc.PartitionReader$ClientRead", "commitPauseId", 0L));
            case REPEAT_VALIDATION_OF_EARLIER_TERM ->
                List.of(replaceCalls("node.crossarc.ValidationCache", "isFromTerm", 1));
            case IGNORE_PROBED_TERM -> List.of(replaceCalls("protocol.Response$TentativeResult", "term", 0L));
            case IGNORE_PROBED_INCARNATION_ID, ACCEPT_PROBE_OF_OLD_DISK ->
                List.of(replaceCalls("protocol.Response$TentativeResult", "formsQuorumWith", 1));
            case IGNORE_PROBED_LOG -> List.of(replaceCalls("protocol.Response$TentativeResult", "requiredIndex", 1L));
            case IGNORE_CONFIRMING_VOTER_LOG ->
                List.of(replaceCalls("node.read.ConfirmingVoter", "findLastAffecting", 0L));
            case SKIP_EPOCH_CHECK_AT_APPLY ->
                List.of(replaceCalls("node.state.RequestRules", "screenWrite", ConstantDescs.NULL));
            case SKIP_FENCE_CHECK_AT_APPLY -> List.of(replaceCalls("node.state.RequestRules", "isClosed", 0));
            case RESUME_AROUND_PEER -> List.of(replaceCalls("protocol.ResumeBlockers", "isEmpty", 1));
            case APPLY_RETRY_TWICE ->
                List.of(
                        replaceCalls("node.state.ArcStateMachine", "find", ConstantDescs.NULL),
                        replaceCalls("node.legacy.LegacyWrite", "find", ConstantDescs.NULL));
            case IGNORE_LOW_WATERMARK ->
                List.of(replaceCalls("node.state.ArcStateMachine", "lowWatermark", Long.MAX_VALUE));
            case KEEP_DOCUMENTS_AFTER_MOVE -> List.of(replaceCalls("node.replica.ArcReplica", "retainRange", 0));
            case DELETE_RETAINED_RANGE -> List.of(replaceCalls("node.lifecycle.RetainedRanges", "contains", 0));
            case DELETE_BEFORE_SNAPSHOT_ENDS ->
                List.of(replaceCalls("node.snapshot.SnapshotInstaller", "findMachine", ConstantDescs.NULL));
            // The occupied extents then lack the retained ranges.
            case DELETE_RETAINED_RANGE_WITH_MARK ->
                List.of(new CodeChange("node.lifecycle.RetainedRanges", "concat", (code, _) -> code.pop()));
            case DROP_LOG_IN_REBUILD -> List.of(redirectCalls("node.replica.ArcReplica", "resumeFromState", "restore"));
            case SALVAGE_OLDER_REPLICA -> List.of(replaceCalls("node.repair.ArcSalvage$Attempt", "appliedIndex", 0L));
            case SALVAGE_OVERWRITTEN_DOCUMENT -> List.of(replaceCalls("node.repair.UnappliedWrites", "add", 0));
            case SALVAGE_ONLY_FIRST_REPLY ->
                List.of(replaceCalls("node.repair.ArcSalvage$Attempt", "continuation", ConstantDescs.NULL));
            case SALVAGE_WITHOUT_UNREACHABLE_OWNER ->
                List.of(replaceCalls("node.repair.OwnerCalls", "findMember", ConstantDescs.NULL));
            case SALVAGE_WITHOUT_FREEZING -> List.of(replaceCalls("node.repair.RepairService", "storeFrozen", 0));
            case SALVAGE_WITHOUT_SAVING -> List.of(replaceCalls("node.repair.DocumentSaver", "appendLines", 0));
            case DROP_DISCONNECTED_WRITES ->
                List.of(replaceCalls("node.repair.DisconnectedWrites", "saveEarlierMutations", 0));
            case REEVALUATE_DECIDED_WRITE ->
                List.of(redirectCalls("node.state.WorkingSet", "evaluateDecidedWrites", "evaluateWrites"));
            case ACKNOWLEDGE_UNLOGGED_OUTCOME -> List.of(replaceCalls("node.replica.ArcReplica", "isLoggedThrough", 1));
            case SALVAGE_WITH_OUTDATED_LOG -> List.of(replaceCalls("node.repair.ArcSalvage$Attempt", "isAfter", 0));
            case READ_THROUGH_TRANSACTION_LOCK -> List.of(replaceCalls("node.state.Transactions", "getRootHash", 1L));
            case SKIP_CROSS_ARC_VALIDATION -> List.of(replaceCalls("routing.ReadAttempt", "lastVersion", 0L));
            case SKIP_CLIENT_VALIDATION ->
                List.of(replaceCalls("routing.SplitRootReader$ClientAttempt", "lastVersion", 0L));
            case SKIP_VALIDATION_PROBE ->
                // Returns the first argument, so that a tentative result passes as a confirmed one.
                List.of(new CodeChange(
                        "node.crossarc.PartitionReader$ClientRead",
                        "createResponse",
                        (code, _) -> code.pop().swap().pop()));
            case SKIP_SEAL_CHECK -> List.of(replaceCalls("node.crossarc.SealCheck", "getLastDecisionIndex", 0L));
            case LOSE_SEALS_IN_SNAPSHOT -> List.of(replaceCalls("node.snapshot.SnapshotHeader", "loadSeals", 0));
            case SKIP_SINGLE_PARTITION_PROBE ->
                List.of(replaceCalls("node.crossarc.PartitionReader", "commitPauseNanos", 1L));
            case DELETE_BY_STALE_TOPOLOGY -> List.of(replaceCalls("node.lifecycle.DurableReplica", "epoch", 0L));
            case DESTROY_BEFORE_FLUSH -> List.of(runCallbackAtOnce("node.lifecycle.ReplicaLifecycle", "flushStore"));
            case FORGET_TERM_OF_EMPTY_REPLICA ->
                List.of(
                        replaceCalls("raft.RaftLog", "observeTerm", 0),
                        replaceCalls("node.lifecycle.ReplicaHistory", "observeTerm", 0));
            case FORGET_TERM_WITHOUT_ENTRIES ->
                List.of(replaceCalls("node.lifecycle.ReplicaHistory", "observeTerm", 0));
            case FORGET_TERM_OF_DISCARDED_LOG -> List.of(replaceCalls("raft.RaftLog", "observeTerm", 0));
            case TRUST_OLD_DISK ->
                // A peer would otherwise refuse the process before the scenario can show the loss.
                List.of(
                        replaceCalls("node.wal.SharedLog", "sequence", 0L),
                        replaceCalls("node.wal.SharedLog", "baseSequence", 0L),
                        replaceCalls("node.topology.RollbackDetector", "refuseProcess", 0),
                        replaceCalls("node.topology.RollbackDetector", "provesOwnRollback", 0),
                        disableClientPositions());
            case SKIP_WATERMARK_CHECK ->
                List.of(
                        new CodeChange("node.wal.SharedLog", "verifyReplay", (code, call) -> {
                            ClassDesc resultType = call.typeSymbol().returnType();
                            code.pop2().getstatic(resultType, "CURRENT", resultType);
                        }),
                        disableClientPositions());
            case TRUST_UNSYNCED_TERM ->
                List.of(replaceCalls("node.lifecycle.ReplicaLifecycle", "findRecoveredTerm", 0L));
            case IGNORE_LOST_ENTRIES -> List.of(replaceCalls("raft.Election", "mayHaveLostCommit", 0));
            case LOSE_SEALS_IN_SPLIT -> List.of(replaceCalls("node.replica.ReplicaRegistry", "loadSeals", 0));
            case RESOLVE_BEFORE_UNAPPLIED_WRITE ->
                List.of(replaceCalls("node.state.WriteResolver", "findLastAffecting", 0L));
            case READ_BEFORE_COMMITTED_WRITE, IGNORE_READER_LOG ->
                List.of(replaceCalls("node.read.ReadConfirmer", "findLastAffecting", 0L));
            case PUBLISH_TERM_LATE, PUBLISH_BOUND_LATE ->
                List.of(replaceCalls("node.replica.ArcRaftHost", "publishLog", 0));
            case APPLY_BEFORE_PUBLICATION -> List.of(replaceCalls("node.replica.ArcReplica", "publishLog", 0));
            case SKIP_CAPTURE_VALIDATION ->
                List.of(replaceCalls("node.read.PublishedReader$CapturedRead", "isCaptureCurrent", 1));
            case FILL_CACHE_WITHOUT_LATER_CHANGES -> List.of(replaceCalls("node.store.CachedRoot", "recordChange", 0));
            case SKIP_WITHDRAWAL_AT_DISCARD -> List.of(replaceCalls("node.replica.ArcReplica", "withdrawApplied", 0));
            case SKIP_WITHDRAWAL_AT_DAMAGE ->
                List.of(replaceCalls("node.replica.ReplicaPublisher", "withdrawApplied", 0));
            case IGNORE_UNWRITTEN_CHANGES -> List.of(replaceCalls("node.store.OverlayView", "addEarlierChange", 0));
        };
    }

    /** The client of a scenario would otherwise refuse the old disk, and so hide that the nodes have accepted it. */
    private static CodeChange disableClientPositions() {
        return replaceCalls("routing.SeenPositions", "findSeen", ConstantDescs.NULL);
    }

    @Override
    public String getSymptom() {
        return switch (this) {
            case SUCCEED_BEFORE_COMMIT, FAIL_BEFORE_COMMIT -> "answered before a commit";
            case EVALUATE_BEFORE_EARLIER_TERMS, IGNORE_PENDING_DOCUMENTS, KEEP_STALE_LOAD, IGNORE_PENDING_RESULT ->
                "the counter values";
            case EVALUATE_BEFORE_FENCE -> "P4|expected: DRAINING";
            case IGNORE_PENDING_SUBTREE_DELETE -> "expected: NOT_FOUND";
            case LOSE_VALUES_IN_SPLIT -> "the error of the retry";
            case ACKNOWLEDGE_BEFORE_SYNC -> "was committed with term|but was: null|has lost the acknowledged entry";
            case ACKNOWLEDGE_OVERWRITTEN_ENTRY -> "AppendAccepted";
            case VOTE_FROM_OLD_DISK, RECOVER_WITHOUT_CONTROLLER -> "was committed with term|expected: UNAVAILABLE";
            case TRUST_OLD_DISK, SKIP_WATERMARK_CHECK -> "was committed with term|expected: UNAVAILABLE";
            case REPEAT_VALIDATION_OF_EARLIER_TERM -> "the validated version";
            case FORGET_TERM_WITHOUT_ENTRIES -> "the term after the restart";
            case FORGET_TERM_OF_DISCARDED_LOG -> "the term of the successor log";
            case TRUST_UNSYNCED_TERM -> "the term of the vote";
            case IGNORE_LOST_ENTRIES -> "expected: UNAVAILABLE";
            case FORGET_RECOVERY_TERM, FORGET_TERM_OF_EMPTY_REPLICA ->
                "has lost the term|was committed with term|round|no result from arc 1|no progress";
            case SKIP_READ_PROBE,
                    IGNORE_CONFIRMING_VOTER_TERM,
                    IGNORE_CONFIRMING_VOTER_LOG,
                    IGNORE_PROBED_TERM,
                    IGNORE_PROBED_INCARNATION_ID,
                    IGNORE_PROBED_LOG,
                    IGNORE_READER_LOG,
                    ACCEPT_PROBE_OF_OLD_DISK,
                    KEEP_DOCUMENTS_AFTER_MOVE,
                    READ_THROUGH_TRANSACTION_LOCK,
                    READ_BEFORE_COMMITTED_WRITE,
                    IGNORE_UNWRITTEN_CHANGES,
                    SKIP_SINGLE_PARTITION_PROBE,
                    SKIP_CLIENT_VALIDATION,
                    REPEAT_VALIDATION_OF_OTHER_READ,
                    SKIP_VALIDATION_PROBE,
                    SKIP_CROSS_ARC_VALIDATION -> "\"old\"";
            case SKIP_EPOCH_CHECK_AT_APPLY -> "the next version";
            case SKIP_FENCE_CHECK_AT_APPLY -> "P4|expected: DRAINING";
            case RESUME_AROUND_PEER -> "P5";
            case DELETE_RETAINED_RANGE, DELETE_BEFORE_SNAPSHOT_ENDS, DELETE_RETAINED_RANGE_WITH_MARK ->
                "may be the last copy";
            case DROP_LOG_IN_REBUILD -> "LogPosition";
            case SALVAGE_OLDER_REPLICA -> "the next version";
            case ACKNOWLEDGE_UNLOGGED_OUTCOME -> "expected: OUTCOME_UNKNOWN";
            case SALVAGE_WITH_OUTDATED_LOG -> "the acknowledged document on the salvaged replica";
            case SALVAGE_OVERWRITTEN_DOCUMENT -> "expected: null";
            case SALVAGE_ONLY_FIRST_REPLY -> "expected: 0L";
            case SALVAGE_WITHOUT_UNREACHABLE_OWNER -> "expected: UNAVAILABLE";
            case SALVAGE_WITHOUT_FREEZING -> "the document that was put during the salvage";
            case SALVAGE_WITHOUT_SAVING, DROP_DISCONNECTED_WRITES -> "but was: \\[]";
            case REEVALUATE_DECIDED_WRITE -> "out of bounds|OutOfBounds";
            case DELETE_BY_STALE_TOPOLOGY -> "the deleted replicas|has lost the acknowledged entry";
            case DESTROY_BEFORE_FLUSH -> "the error of the child arc|has lost the acknowledged entry";
            case SKIP_SEAL_CHECK, LOSE_SEALS_IN_SNAPSHOT, LOSE_SEALS_IN_SPLIT -> "the last order";
            case RESOLVE_BEFORE_UNAPPLIED_WRITE -> "expected: NOT_FOUND";
            case PUBLISH_TERM_LATE -> "the published term";
            case PUBLISH_BOUND_LATE -> "the published bound";
            case APPLY_BEFORE_PUBLICATION, SKIP_CAPTURE_VALIDATION -> "the values of one batch";
            case FILL_CACHE_WITHOUT_LATER_CHANGES -> "the cached values";
            case SKIP_WITHDRAWAL_AT_DISCARD -> "the response of a deleted replica";
            case SKIP_WITHDRAWAL_AT_DAMAGE -> "the response of a damaged replica";
            case APPLY_RETRY_TWICE -> "the version of the retry";
            case IGNORE_LOW_WATERMARK -> "expected: OUTCOME_UNKNOWN";
        };
    }

    /** Runs the scenario on the classes of the loader of this constant. */
    @Override
    public void run() {
        (LEGACY_BUGS.contains(this) ? WritePath.LEGACY : WritePath.CHANGE_SETS).runScript(this::runScenario);
    }

    private void runScenario() {
        switch (this) {
            case SUCCEED_BEFORE_COMMIT ->
                runScript(new PendingStateTest(), test -> test.deposedLeaderSendsNoResult(PendingStateTest.Probe.GET));
            case FAIL_BEFORE_COMMIT ->
                runScript(
                        new PendingStateTest(),
                        test -> test.deposedLeaderSendsNoResult(PendingStateTest.Probe.FAILED_CONDITION));
            case EVALUATE_BEFORE_EARLIER_TERMS ->
                runScript(new PendingStateTest(), PendingStateTest::newLeaderWaitsForTheEntriesOfItsPredecessor);
            case EVALUATE_BEFORE_FENCE ->
                runScript(new PendingStateTest(), PendingStateTest::retryBehindAnUnappliedFenceIsRefused);
            case IGNORE_PENDING_DOCUMENTS ->
                runScript(
                        new PendingStateTest(),
                        PendingStateTest::incrementsOfOneCounterAreLoggedWithoutWaitingForEachOther);
            case IGNORE_PENDING_SUBTREE_DELETE ->
                runScript(new PendingStateTest(), PendingStateTest::pendingSubtreeDeleteHidesOnlyEarlierDocuments);
            case IGNORE_PENDING_RESULT ->
                runScript(new PendingStateTest(), PendingStateTest::retryOfAPendingIncrementCountsOnce);
            case KEEP_STALE_LOAD ->
                runScript(new PendingStateTest(), PendingStateTest::putThatPassesALoadReplacesItsDocument);
            case LOSE_VALUES_IN_SPLIT ->
                runScript(new RecordedResultTest(), test -> test.retryRepeatsTheWholeResult(Scenario.ArcChange.SPLIT));
            case DELETE_RETAINED_RANGE -> {
                Consumer<SkippedSplitTest> setup = SkippedSplitTest::storeProfile;
                runScript(
                        new SkippedSplitTest(), setup.andThen(SkippedSplitTest::moveOfTheParentKeepsTheLastIntactCopy));
            }
            case DELETE_BEFORE_SNAPSHOT_ENDS ->
                runDamageScript(new DamageTest(), DamageTest::laggingReplicaKeepsItsDocumentsUntilASnapshotIsComplete);
            case DELETE_RETAINED_RANGE_WITH_MARK ->
                runDamageScript(new ArcSalvageTest(), ArcSalvageTest::acceptedLossSavesARetainedRange);
            case DROP_LOG_IN_REBUILD ->
                runDamageScript(
                        new DamageTest(), DamageTest::rebuiltReplicaKeepsTheEntriesThatItAcknowledgedAfterTheSnapshot);
            case SALVAGE_OLDER_REPLICA ->
                runDamageScript(
                        new ArcSalvageTest(), ArcSalvageTest::salvageStartsFromTheOwnerThatHasAppliedASinglePatch);
            case ACKNOWLEDGE_UNLOGGED_OUTCOME ->
                runReplayScript(test -> test.batchWithoutALoggedOutcomeIsSavedAndReportedAsUnknown(false));
            case SALVAGE_WITH_OUTDATED_LOG ->
                runReplayScript(ReplayAfterLossTest::salvageByALaggingOwnerTakesTheOutcomesFromTheOthers);
            case SALVAGE_OVERWRITTEN_DOCUMENT ->
                runDamageScript(
                        new ArcSalvageTest(), ArcSalvageTest::salvageTakesNoDocumentThatItsSourceHasYetToOverwrite);
            case SALVAGE_ONLY_FIRST_REPLY ->
                runDamageScript(new ArcSalvageTest(), ArcSalvageTest::salvageCopiesAnIntervalThatExceedsOneReply);
            case SALVAGE_WITHOUT_UNREACHABLE_OWNER ->
                runDamageScript(new ArcSalvageTest(), test -> test.lossIsNotAcceptedWhileAnOwnerIsUnreachable(false));
            case SALVAGE_WITHOUT_FREEZING ->
                runDamageScript(new ArcSalvageTest(), ArcSalvageTest::putDuringASalvageIsNotEmptied);
            case SALVAGE_WITHOUT_SAVING ->
                runDamageScript(
                        new ArcSalvageTest(),
                        ArcSalvageTest::acceptedLossSavesTheDocumentsOfAnOwnerThatIsBehindTheRetainedLog);
            case DROP_DISCONNECTED_WRITES ->
                runScript(new LogLossTest(), LogLossTest::acceptedLossSavesTheWritesAfterTheLostEntry);
            case REEVALUATE_DECIDED_WRITE ->
                runScript(new AcceptedLossTest(), AcceptedLossTest::acceptedLossOfAPreparedDocumentStopsNoNode);
            case ACKNOWLEDGE_BEFORE_SYNC ->
                runScript(new DiskFaultTest(), DiskFaultTest::powerLossOfOneNodeAndThenOfAllLosesNothingAcknowledged);
            case ACKNOWLEDGE_OVERWRITTEN_ENTRY ->
                runScript(new ElectionTest(), ElectionTest::syncOfAnOverwrittenEntryDoesNotAcknowledgeItsReplacement);
            case VOTE_FROM_OLD_DISK ->
                runScript(new DiskFaultTest(), test -> test.emptyOrOldDiskFormsNoMajorityWithALaggingReplica(false));
            case FORGET_RECOVERY_TERM ->
                runScript(
                        new RegressionTest(),
                        RegressionTest::diskCopyFromAnAbandonedRecoveryDoesNotOverwriteLaterWrites);
            case RECOVER_WITHOUT_CONTROLLER ->
                runScript(new MigrationTest(), MigrationTest::removedReplicasThatReturnTogetherFormNoSecondCopy);
            case SKIP_READ_PROBE, IGNORE_CONFIRMING_VOTER_TERM ->
                runScript(new StaleReadTest(), StaleReadTest::leaderWhoseClockMissedThePauseServesNothingStale);
            case IGNORE_PROBED_TERM ->
                runScript(
                        new TentativeReadTest(),
                        TentativeReadTest::resultOfADeposedLeaderIsRejectedByTheTermOfTheConfirmingVoter);
            case IGNORE_PROBED_INCARNATION_ID ->
                runScript(new TentativeReadTest(), TentativeReadTest::confirmingVoterWithoutAReplicaConfirmsNothing);
            case IGNORE_PROBED_LOG ->
                runScript(new FollowerReadTest(), test -> test.entryInTheProbedLogRejectsTheResultOfALaggingReader(0));
            case IGNORE_READER_LOG ->
                runScript(new FollowerReadTest(), FollowerReadTest::readerWaitsForAnEntryThatOnlyItsOwnLogHas);
            case ACCEPT_PROBE_OF_OLD_DISK ->
                runScript(new FollowerReadTest(), FollowerReadTest::probedVoterOnAnOldDiskConfirmsNothing);
            case IGNORE_CONFIRMING_VOTER_LOG ->
                runScript(
                        new StaleReadTest(), StaleReadTest::laggingFollowerWaitsForTheWriteThatItsConfirmingVoterHolds);
            case SKIP_EPOCH_CHECK_AT_APPLY ->
                runScript(new SplitTest(), SplitTest::writeLoggedBehindASplitIsAppliedByTheChildArc);
            case SKIP_FENCE_CHECK_AT_APPLY ->
                runScript(new DrainTest(), DrainTest::writeStalledOnADeposedLeaderDoesNotLandAfterTheDrain);
            case RESUME_AROUND_PEER ->
                runScript(new DrainTest(), DrainTest::deadBystanderDoesNotStopAMoveButBlocksTheResume);
            case APPLY_RETRY_TWICE ->
                runScript(
                        new RetryTest(),
                        test -> test.retryAfterAFailoverGetsTheOriginalAnswerAndHasNoEffect(Scenario.ArcChange.NONE));
            case IGNORE_LOW_WATERMARK ->
                runScript(new RetryTest(), RetryTest::retryWhoseResultWasEvictedHasAnUnknownOutcomeAndNoEffect);
            case KEEP_DOCUMENTS_AFTER_MOVE ->
                runScript(new MigrationTest(), MigrationTest::documentDeletedElsewhereStaysDeletedWhenItsArcMovesBack);
            case READ_THROUGH_TRANSACTION_LOCK ->
                runScript(new SplitTest(), SplitTest::batchAcrossPartitionsIsNeverHalfVisible);
            case SKIP_CROSS_ARC_VALIDATION ->
                runScript(new SplitTest(), SplitTest::readAcrossPartitionsNeverShowsALaterWriteWithoutAnEarlierOne);
            case REPEAT_VALIDATION_OF_EARLIER_TERM ->
                runScript(
                        new ClientCoordinationTest(),
                        ClientCoordinationTest::reelectedLeaderDoesNotRepeatTheValidationOfAnEarlierTerm);
            case SKIP_CLIENT_VALIDATION, REPEAT_VALIDATION_OF_OTHER_READ ->
                runScript(new ClientCoordinationTest(), ClientCoordinationTest::scanOfALaggingFollowerIsRejected);
            case SKIP_VALIDATION_PROBE ->
                runScript(new ClientCoordinationTest(), ClientCoordinationTest::deposedLeaderDoesNotValidateItsOwnScan);
            case SKIP_SEAL_CHECK, LOSE_SEALS_IN_SNAPSHOT ->
                runScript(
                        new SealTest(),
                        test -> test.putIntoASealedPartitionIsVisibleToTheNextRead(SealTest.Change.MOVE));
            case LOSE_SEALS_IN_SPLIT ->
                runScript(new SealTest(), SealTest::coordinatorThatMissedTheSplitOfASealedPartitionSeesALaterPut);
            case DELETE_BY_STALE_TOPOLOGY ->
                runScript(new RegressionTest(), RegressionTest::delayedEpochDoesNotDeleteAReplicaThatHasMovedBack);
            case DESTROY_BEFORE_FLUSH ->
                runScript(new RegressionTest(), RegressionTest::childArcsSurviveTheUnflushedDestructionOfTheirParent);
            case FORGET_TERM_OF_EMPTY_REPLICA ->
                runScript(
                        new EmptyReplicaTermTest(), EmptyReplicaTermTest::emptyReplicaKeepsItsStoredTermAcrossARestart);
            case FORGET_TERM_WITHOUT_ENTRIES ->
                runScript(
                        new EmptyReplicaTermTest(),
                        EmptyReplicaTermTest::voterKeepsTheTermOfAnOrdinaryElectionAcrossAProcessRestart);
            case FORGET_TERM_OF_DISCARDED_LOG ->
                runScript(new EmptyReplicaTermTest(), EmptyReplicaTermTest::successorOfADiscardedLogKeepsItsTerm);
            case TRUST_OLD_DISK ->
                runScript(
                        new ProcessRestartTest(),
                        ProcessRestartTest::oldDiskOnTheSameBootFormsNoMajorityWithALaggingReplica);
            case SKIP_WATERMARK_CHECK ->
                runScript(
                        new ProcessRestartTest(),
                        ProcessRestartTest::oldDiskFormsNoMajorityIfNoRunningPeerHasSeenItsLaterLog);
            case TRUST_UNSYNCED_TERM ->
                runScript(
                        new ProcessRestartTest(),
                        ProcessRestartTest::processKilledBeforeItsTermIsSyncedKeepsThatTermAndItsVote);
            case IGNORE_LOST_ENTRIES ->
                runScript(new LogLossTest(), test -> test.lossOnAMajorityStopsOnlyItsArcUntilItIsAccepted(false));
            case SKIP_SINGLE_PARTITION_PROBE ->
                runScript(new SplitTest(), SplitTest::cursorPageFromOnePartitionIsNotServedByItsDeposedLeader);
            case RESOLVE_BEFORE_UNAPPLIED_WRITE ->
                runScript(
                        new UnappliedWriteTest(),
                        UnappliedWriteTest::patchLoggedBehindADeleteDoesNotRestoreTheDocument);
            case READ_BEFORE_COMMITTED_WRITE ->
                runScript(new UnappliedWriteTest(), UnappliedWriteTest::leaderWaitsForTheWriteThatAFollowerHasServed);
            case PUBLISH_TERM_LATE ->
                runScript(new PublishedReadTest(), PublishedReadTest::probeNamesATermAsSoonAsItsVoteHasLeft);
            case PUBLISH_BOUND_LATE ->
                runScript(new PublishedReadTest(), PublishedReadTest::probeNamesAnEntryAsSoonAsItIsAcknowledged);
            case APPLY_BEFORE_PUBLICATION ->
                runScript(new PublishedReadTest(), test -> test.scanInTheMiddleOfABatchIsDiscarded("n2"));
            case SKIP_CAPTURE_VALIDATION ->
                runScript(new PublishedReadTest(), PublishedReadTest::readThatWasCapturedBeforeABatchSeesNoPartOfIt);
            case FILL_CACHE_WITHOUT_LATER_CHANGES ->
                runScript(new PublishedReadTest(), PublishedReadTest::writeDuringAFillReachesTheCache);
            case SKIP_WITHDRAWAL_AT_DISCARD ->
                runScript(new PublishedReadTest(), PublishedReadTest::readOfADeletedReplicaIsNotAnsweredWithAbsence);
            case SKIP_WITHDRAWAL_AT_DAMAGE ->
                runScript(new PublishedReadTest(), PublishedReadTest::damagedReplicaServesNothingFromItsCache);
            case IGNORE_UNWRITTEN_CHANGES ->
                runScript(
                        new UnappliedWriteTest(),
                        UnappliedWriteTest::uncachedReadSeesTheChangesThatTheStoreHasNotWritten);
        }
    }

    static <T extends Scenario> void runScript(T scenario, Consumer<T> script) {
        scenario.awaitPreferredLeaders();
        script.accept(scenario);
        scenario.checkCluster();
    }

    private static <T extends DamageScenario> void runDamageScript(T scenario, Consumer<T> script) {
        runScript(scenario, test -> {
            test.storeOrders();
            script.accept(test);
        });
    }

    private static void runReplayScript(Consumer<ReplayAfterLossTest> script) {
        runScript(new ReplayAfterLossTest(), test -> {
            test.storeLargeOrder();
            script.accept(test);
            test.deleteLostOrder();
        });
    }
}
