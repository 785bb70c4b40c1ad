package io.arcstore.node.state;

import io.arcstore.model.Arc;
import io.arcstore.model.CaptureSettings;
import io.arcstore.model.Extent;
import io.arcstore.model.Feature;
import io.arcstore.model.Fence;
import io.arcstore.model.Index;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Since;
import io.arcstore.model.Split;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import io.arcstore.node.change.CaptureState;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.ExpiryState;
import io.arcstore.node.change.IndexState;
import io.arcstore.node.wal.SharedLog;
import io.arcstore.protocol.Decision;
import io.arcstore.protocol.EntryOutcome;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PrepareResult;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.TransactionId;
import io.arcstore.protocol.TransactionKey;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.raft.Voter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of a log entry. */
public sealed interface Command {
    Codec<Command> CODEC = Codec.of(Command.class);

    /** Returns whether {@code command} is a write of one arc or its outcome, which change neither the arc nor a transaction. */
    static boolean isPlainWrite(@Nullable Command command) {
        return command instanceof ApplyChangeSet
                || command instanceof ApplyWrite
                || command instanceof AdvanceIndexes
                || command instanceof RecordOutcomes
                || !listOutcomes(command).isEmpty();
    }

    /** Returns the outcomes of earlier entries that {@code command} logs. */
    static List<EntryOutcome> listOutcomes(@Nullable Command command) {
        return command instanceof RecordOutcomes record
                ? record.outcomes()
                : command instanceof SetFence setFence ? setFence.outcomes() : List.of();
    }

    /** The effects of a request that the leader has evaluated. */
    @Tag(7701)
    @Since(Feature.CHANGE_SETS)
    record ApplyChangeSet(ChangeSet changeSet) implements Command {}

    /**
     * Switches the arc to {@link ApplyChangeSet} for good. Later requests of the old protocol have no effect, except for transactions
     * that change no document. It has no effect itself unless {@link Transactions#isIdle}, and is then proposed again.
     */
    @Tag(7702)
    @Since(Feature.CHANGE_SETS)
    record EnableChangeSets() implements Command {}

    /**
     * A write of a client that lies in one arc.
     *
     * @param timeMillis {@link DeduplicationTable#NO_TIME} or the wall clock of the leader, which decides only how long the result is kept for retries
     */
    @Tag(52869)
    record ApplyWrite(long timeMillis, Request.Write write) implements Command {}

    /**
     * Sets the write fence. It has no effect while a transaction is open or an intent has changes, and is then proposed again.
     *
     * @param outcomes only in old logs, in which they replace a {@link RecordOutcomes} and have {@link Fence#NONE}
     */
    @Tag(17372)
    record SetFence(Fence fence, @OptionalField(1) List<EntryOutcome> outcomes) implements Command {}

    /**
     * Evicts the write results that have expired by {@code timeMillis}. With {@code isUrgent}, those of request ids expire sooner.
     *
     * @param maxIndex the log index up to which the results of request ids are evicted, whatever their time
     */
    @Tag(32771)
    record EvictResults(
            long timeMillis,
            boolean isUrgent,

            @OptionalField(1) @Since(Feature.RESULT_EVICTION_BY_INDEX)
            long maxIndex) implements Command {}

    /** Advances the {@link KeyClock}, if its last tick has {@code previousIndex}, which is 0 before the first. */
    @Tag(SharedLog.KEY_TICK_TAG)
    record TickKeyClock(long previousIndex) implements Command {}

    /** Evicts the results of request ids, except for the newest {@code maxCount}. */
    @Tag(11776)
    record TrimResults(int maxCount) implements Command {}

    /**
     * Splits the arc, and makes {@code leader} lead the new arcs. It has no effect while a transaction is open or an intent exists.
     *
     * @param inheritsOutcomes whether the new arcs log the unlogged outcomes too; false only in old logs
     */
    @Tag(44540)
    record SplitArc(
            Split split, Voter leader, @OptionalField(1) boolean inheritsOutcomes) implements Command {}

    /**
     * On the coordinator arc: opens one transaction for those of the cross-arc {@code writes} of one root that have no result.
     *
     * @param limitsFenceToExtent whether a closed fence refuses only the writes that address this arc; false only in old logs
     */
    @Tag(61968)
    record BeginTransaction(
            long timeMillis,
            List<Request.Write> writes,
            @OptionalField(1) boolean limitsFenceToExtent) implements Command {}

    /**
     * On a participant: evaluates its part of a transaction, and locks the root until {@link FinishTransaction}.
     *
     * @param abortsEarlier whether it aborts a prepared transaction with a lower number, whose end it has missed; false only in old logs
     */
    @Tag(53310)
    record PrepareTransaction(
            TransactionId id,
            Extent extent,
            List<List<Mutation>> writes,
            @OptionalField(1) List<TransactionKey> keys,
            @OptionalField(2) boolean abortsEarlier)
            implements Command {}

    /**
     * On the coordinator arc: evaluates its own part and decides, given the combined vote of the participants.
     *
     * @param isRetryable whether a failure is not recorded as a result, so that a retry starts another transaction
     * @param preparedExtents the participants that have voted
     * @param refusals the writes that a participant refuses for its fence, its disk or their keys, whatever the outcome of the writes before them
     */
    @Tag(26874)
    record DecideTransaction(
            TransactionId id,
            long timeMillis,
            PrepareResult prepareResult,
            @OptionalField(1) boolean isRetryable,
            @OptionalField(2) List<Extent> preparedExtents,
            @OptionalField(3) List<WriteRefusal> refusals)
            implements Command {}

    /** The refusal of the write at {@code writeIndex} of a transaction. */
    record WriteRefusal(int writeIndex, PrepareResult.Failure failure) {}

    /** On a participant: applies its part of the committed writes, and discards the rest. */
    @Tag(24508)
    record FinishTransaction(TransactionId id, Extent extent, Decision decision) implements Command {}

    /** On the coordinator arc: closes the transaction, after every participant but {@code unfinishedExtents} has applied its commit. */
    @Tag(27471)
    record ForgetTransaction(
            TransactionId id, @OptionalField(1) List<Extent> unfinishedExtents) implements Command {}

    /** On a partition other than the coordinator arc: adds {@code interval} to its {@link Seals}, if it is empty and not locked. */
    @Tag(24930)
    record SealInterval(Extent extent, Interval interval) implements Command {}

    /** On the coordinator arc: opens a transaction that changes no document, with the partition at {@code position}. */
    @Tag(6397)
    record BeginUnsealing(Position root, Position position) implements Command {}

    /** On the coordinator arc of {@code root}: ends the trust of its readers in every seal that they have requested so far. */
    @Tag(7851)
    @Since(Feature.CHANGE_SETS)
    record InvalidateSeals(Position root) implements Command {}

    /** On a partition: removes its seals and the lock of a recovery, after an {@link InvalidateSeals} that has followed them. */
    @Tag(7852)
    @Since(Feature.CHANGE_SETS)
    record RemoveSeals() implements Command {}

    /** Changes nothing. Each replica retains a snapshot at this entry, so that their checksums are comparable. */
    @Tag(1300)
    record BeginComparison() implements Command {}

    /**
     * Updates the {@link CaptureState}, and raises the time of the arc to {@code timeMicros}.
     *
     * @param confirmedEpoch as in {@link CaptureState#withSettings}
     */
    @Tag(8407)
    @Since(Feature.FEEDS)
    record ConfigureCapture(CaptureSettings settings, long confirmedEpoch, long expiredSecond, long timeMicros)
            implements Command {}

    /** Makes the arc maintain exactly the indexes of {@code catalog}, unless it has applied that of a later {@code epoch}. */
    @Tag(9113)
    @Since(Feature.INDEXES)
    record ConfigureIndexes(long epoch, List<Index> catalog) implements Command {}

    /** A step of a build or a sweep. {@code rows} has only changes of index rows, which no evaluation reads. */
    @Tag(9114)
    @Since(Feature.INDEXES)
    record AdvanceIndexes(IndexState.Step step, List<Change> rows) implements Command {}
    /** Ends an audit of the expiry rows; see {@link ExpiryState#withAudit}. */
    @Tag(9301)
    @Since(Feature.EXPIRY)
    record RecordExpiryAudit(ExpiryState audit) implements Command {}

    /** Makes every later version exceed {@code minVersion}, if the arc still has {@code extent}. */
    @Tag(21320)
    record AdvanceVersion(Extent extent, long minVersion) implements Command {}

    /**
     * Follows a possible loss of committed entries, so that nobody trusts a number or a promise from them. It skips
     * {@code versionGap} versions, adopts {@code placedArc} if that descriptor is newer, and runs {@link TransactionRules#recover}.
     *
     * @param overrideId the id of the last forced recovery in the topology of the leader, or 0
     * @param keepsTransaction whether an undecided transaction continues, because the arc may have begun it after the loss
     * @param isLossAccepted whether an operator has accepted the loss, so that the positions which clients have seen are void
     */
    @Tag(1310)
    record RecoverArc(
            Arc placedArc,
            long versionGap,
            long timeMillis,
            @OptionalField(1) long overrideId,
            @OptionalField(2) boolean keepsTransaction,
            @OptionalField(3) @Since(Feature.ARC_POSITIONS) boolean isLossAccepted)
            implements Command {}

    /** Makes the ascending {@code outcomes} of earlier entries durable; see {@link OutcomeTracker}. */
    @Tag(1301)
    record RecordOutcomes(List<EntryOutcome> outcomes) implements Command {}

    /** Makes a salvage take effect. A replica whose state does not come from it stops before this entry; see {@link SalvageReplay}. */
    @Tag(1302)
    record RecordSalvage(long salvageId, List<Interval> lostIntervals) implements Command {}
}
