package io.arcstore.node.state;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.node.change.RecordedResult;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.protocol.IdempotencyKey;
import io.arcstore.protocol.PrepareResult;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.TransactionKey;
import io.arcstore.protocol.write.OperationResult;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The results of the recent writes of an arc, so that a retry gets the original answer and has no second effect. It is
 * replicated state. The result of a request id that is not here either never existed, or had a log index of at most
 * {@link #getEvictedIndex}.
 *
 * <p>Until the arc logs change sets, which store an {@link IdempotencyRow}, a successful write is also recorded under its key.
 * Its retry can come from another
 * client and so has no low watermark: only age evicts a key, and the leader bounds their number by refusing new ones.
 */
public final class DeduplicationTable {
    /** The time of a result that evicts no other by age, and that only {@link #createEviction} or a count evicts. */
    public static final long NO_TIME = 0;
    /** The stored form of the failure at index {@code i} is {@code -1 - i}, so this list is only ever appended to. */
    private static final List<ErrorCode> FAILURE_CODES = List.of(
            ErrorCode.CONDITION_FAILED,
            ErrorCode.NOT_FOUND,
            ErrorCode.TOO_LARGE,
            ErrorCode.DRAINING,
            ErrorCode.UNAVAILABLE,
            ErrorCode.OUTCOME_UNKNOWN,
            ErrorCode.INVALID_REQUEST,
            ErrorCode.DISK_FULL,
            ErrorCode.OVERLOADED,
            ErrorCode.UNIQUE_VIOLATION);

    /** The index of a failure code is stored with this multiple of the number of its operation, which counts from 1. */
    private static final int OPERATION_NUMBER_FACTOR = 256;

    static final String REUSED_KEY_MESSAGE =
            "the idempotency key was already used for a different request to this coordinate";

    private static final long REQUEST_RETENTION_MILLIS = TimeUnit.MINUTES.toMillis(5);
    /** Until its {@link KeyClock} runs, an arc evicts keys by the wall clock, as releases before format version 6 do. */
    private static final long KEY_RETENTION_MILLIS = TimeUnit.MINUTES.toMillis(12);
    /** The retention of request ids on a node that is short of memory. It exceeds a client's default timeout. */
    private static final long URGENT_RETENTION_MILLIS = TimeUnit.SECONDS.toMillis(30);

    /** How long after its expiry a result may wait for a write to evict it. This bounds the rate of eviction entries. */
    private static final long EVICTION_DELAY_MILLIS = TimeUnit.SECONDS.toMillis(30);

    private final int maxCount;
    private final ResultRing byRequestId;
    private final ResultRing byKey;
    private final KeyClock keyClock;
    private final ResultAges ages = new ResultAges();
    private final ResultValues values = new ResultValues();

    DeduplicationTable(int maxCount, long evictedIndex, long evictedKeyIndex, KeyClock keyClock) {
        this.keyClock = keyClock;
        this.maxCount = maxCount;
        this.byRequestId = new ResultRing(ResultRing.Kind.REQUEST_IDS, evictedIndex);
        this.byKey = new ResultRing(ResultRing.Kind.IDEMPOTENCY_KEYS, evictedKeyIndex);
    }

    public long getEvictedIndex() {
        return byRequestId.getEvictedIndex();
    }

    long getEvictedKeyIndex() {
        return byKey.getEvictedIndex();
    }

    public KeyClock getKeyClock() {
        return keyClock;
    }

    public int getRequestCount() {
        return byRequestId.getCount();
    }

    public int getKeyCount() {
        return byKey.getCount();
    }

    /** Returns the number of keys since the last split. */
    public int getUnsharedKeyCount() {
        return byKey.getUnsharedCount();
    }

    public @Nullable Outcome find(RequestId id) {
        long number = byRequestId.findNumber(id.clientId(), id.sequence());
        if (number == ResultRing.NO_RESULT || !byRequestId.hasId(number, id.clientId(), id.sequence())) {
            return id.key() == null ? null : findByKey(id.key());
        }
        long result = byRequestId.getResult(number);
        if (result >= 0) {
            return new Outcome.Applied(result);
        }
        ErrorCode code = FAILURE_CODES.get((int) (-1 - result) % OPERATION_NUMBER_FACTOR);
        int operationNumber = (int) (-1 - result) / OPERATION_NUMBER_FACTOR;
        String message = switch (code) {
            case OUTCOME_UNKNOWN ->
                "either the arc lost log entries while this write was in a transaction, or a document of this write "
                        + MutationEvaluator.LOST_DOCUMENT_MESSAGE;
            case INVALID_REQUEST -> REUSED_KEY_MESSAGE;
            default -> "an earlier attempt of this write was refused with " + code;
        };
        return new Outcome.Refused(code, message, true, operationNumber == 0 ? null : operationNumber - 1);
    }

    /** Returns what the operations of the applied write {@code id} have returned, or null if that is no longer known. */
    public @Nullable List<OperationResult> findValues(RequestId id) {
        long number = byRequestId.findNumber(id.clientId(), id.sequence());
        if (number != ResultRing.NO_RESULT && byRequestId.hasId(number, id.clientId(), id.sequence())) {
            return values.findResults(byRequestId.getIndex(number));
        }
        number = id.key() == null
                ? ResultRing.NO_RESULT
                : byKey.findNumber(id.key().keyHash(), id.key().requestHash());
        return number == ResultRing.NO_RESULT ? null : values.findResults(byKey.getIndex(number));
    }

    public ResultValues getValues() {
        return values;
    }

    /** Records the result in the change set at {@code index}. A success has {@code version}. */
    void addResult(RecordedResult result, long index, long version) {
        // The time of a change set follows the fastest clock, so it must not evict anything.
        long timeMillis = NO_TIME;
        switch (result) {
            case RecordedResult.Success success -> {
                add(result.id(), index, timeMillis, new Outcome.Applied(version));
                if (success.values() != null) {
                    values.addAppliedValues(new ResultValues.IndexedValues(index, success.values()));
                }
            }
            case RecordedResult.Failure failure ->
                add(
                        result.id(),
                        index,
                        timeMillis,
                        new Outcome.Refused(failure.code(), "", true, failure.operationIndex()));
        }
    }

    /** Records the result of the entry at {@code index}, and evicts results that are too old or too many. */
    void add(RequestId id, long index, long timeMillis, Outcome outcome) {
        long result = switch (outcome) {
            case Outcome.Applied applied -> applied.version();
            case Outcome.Refused refused
            when FAILURE_CODES.contains(refused.code()) ->
                -1L
                        - FAILURE_CODES.indexOf(refused.code())
                        - (refused.operationIndex() == null
                                ? 0
                                : OPERATION_NUMBER_FACTOR * (refused.operationIndex() + 1L));
            default -> throw new IllegalArgumentException("cannot record " + outcome);
        };
        byRequestId.evictResults(timeMillis - REQUEST_RETENTION_MILLIS, maxCount - 1, index);
        byRequestId.appendResult(id.clientId(), id.sequence(), index, timeMillis, result);
        byKey.evictResults(getKeyCutoffMillis(timeMillis), Integer.MAX_VALUE, index);
        if (id.key() != null && outcome instanceof Outcome.Applied) {
            byKey.appendResult(id.key().keyHash(), id.key().requestHash(), index, timeMillis, result);
        }
    }

    /** Records only the key of a write that another arc has coordinated. The entry {@code index} has no time. */
    void addKey(IdempotencyKey key, long index, long version) {
        keyClock.startAt(index);
        byKey.appendResult(key.keyHash(), key.requestHash(), index, NO_TIME, version);
    }

    void applyTick(Command.TickKeyClock tick, long index) {
        byKey.evictThrough(keyClock.applyTick(tick, index));
    }

    /** Lets this replica measure the age of its results. Every replica does so periodically, since any can become the leader. */
    public void sampleAges(long nowNanos) {
        ages.addSample(byRequestId.getNewestIndex(), getEvictedIndex(), nowNanos);
    }

    /** Returns the eviction of the results that have expired by the samples of this replica, or null if none is due. */
    public Command.@Nullable EvictResults createEviction(boolean isUrgent, long nowNanos) {
        long retentionNanos =
                TimeUnit.MILLISECONDS.toNanos(isUrgent ? URGENT_RETENTION_MILLIS : REQUEST_RETENTION_MILLIS);
        long overdueNanos = retentionNanos + TimeUnit.MILLISECONDS.toNanos(EVICTION_DELAY_MILLIS);
        return ages.findIndexOlderThan(isUrgent ? retentionNanos : overdueNanos, nowNanos) > getEvictedIndex()
                ? new Command.EvictResults(NO_TIME, isUrgent, ages.findIndexOlderThan(retentionNanos, nowNanos))
                : null;
    }

    public boolean isEvictionDue(Command.EvictResults eviction) {
        return byRequestId.hasResultBefore(getRequestCutoffMillis(eviction) - EVICTION_DELAY_MILLIS)
                || byKey.hasResultBefore(getKeyCutoffMillis(eviction.timeMillis() - EVICTION_DELAY_MILLIS));
    }

    void applyEviction(Command.EvictResults eviction, long index) {
        byRequestId.evictThrough(eviction.maxIndex());
        byRequestId.evictResults(getRequestCutoffMillis(eviction), maxCount, index);
        byKey.evictResults(getKeyCutoffMillis(eviction.timeMillis()), Integer.MAX_VALUE, index);
    }

    void trimRequestIds(int retainedCount, long index) {
        byRequestId.evictResults(Long.MIN_VALUE, retainedCount, index);
    }

    /** Stores the results for each of {@code childArcs}. It may submit batches, so the caller is between two log entries. */
    void storeCopies(BufferedStore store, List<Arc> childArcs) {
        byRequestId.storeCopies(store, childArcs, child -> values.encodeSection(child.extent()));
        byKey.storeCopies(store, childArcs, _ -> ResultRing.NO_SUFFIX);
    }

    /** Makes a new child arc share the results of the arc that has just been split. */
    public void inheritFrom(DeduplicationTable parent) {
        byRequestId.inheritFrom(parent.byRequestId);
        byKey.inheritFrom(parent.byKey);
    }

    /** Encodes all results, for a snapshot. */
    public byte[] encode() {
        byte[] requestIds = byRequestId.encodeSection();
        byte[] keys = byKey.encodeSection();
        byte[] encodedValues = values.encodeSection();
        return ByteBuffer.allocate(requestIds.length + keys.length + encodedValues.length)
                .put(requestIds)
                .put(keys)
                .put(encodedValues)
                .array();
    }

    /** Adds encoded results that have not been evicted. With {@code isStored}, they are one chunk of the store. */
    public void load(byte[] encoded, boolean isStored) {
        LongBuffer buffer = ByteBuffer.wrap(encoded).asLongBuffer();
        while (buffer.hasRemaining()) {
            long tag = buffer.get();
            if (tag == ResultValues.SECTION_TAG) {
                values.loadSection(encoded, buffer, isStored);
            } else {
                (tag == ResultRing.Kind.REQUEST_IDS.tag ? byRequestId : byKey).loadSection(buffer, isStored);
            }
        }
    }

    ResultRing getRing(ResultRing.Kind kind) {
        return kind == ResultRing.Kind.REQUEST_IDS ? byRequestId : byKey;
    }

    void storeChanges(BufferedStore store, long arcId) {
        values.evictThrough(getEvictedIndex());
        byRequestId.storeChanges(store, arcId, values.takeUnstoredSection());
        byKey.storeChanges(store, arcId, ResultRing.NO_SUFFIX);
    }

    void deleteChunks(BufferedStore store, long arcId, long maxIndex) {
        byRequestId.deleteChunks(store, arcId, maxIndex);
        byKey.deleteChunks(store, arcId, maxIndex);
    }

    private static long getRequestCutoffMillis(Command.EvictResults eviction) {
        return eviction.timeMillis() - (eviction.isUrgent() ? URGENT_RETENTION_MILLIS : REQUEST_RETENTION_MILLIS);
    }

    private long getKeyCutoffMillis(long timeMillis) {
        return keyClock.isRunning() ? Long.MIN_VALUE : timeMillis - KEY_RETENTION_MILLIS;
    }

    /** Returns a failure for each of {@code keys} that another request has used, in their order. */
    public List<PrepareResult.Failure> listKeyFailures(List<TransactionKey> keys) {
        return keys.stream()
                .filter(key -> findByKey(key.key()) instanceof Outcome.Refused)
                .map(key ->
                        new PrepareResult.Failure(key.mutationIndex(), ErrorCode.INVALID_REQUEST, REUSED_KEY_MESSAGE))
                .toList();
    }

    public @Nullable Outcome findByKey(IdempotencyKey key) {
        long number = byKey.findNumber(key.keyHash(), key.requestHash());
        if (number == ResultRing.NO_RESULT) {
            return null;
        }
        // The refusal is not final, because a delayed attempt can arrive after the key has expired.
        return byKey.hasId(number, key.keyHash(), key.requestHash())
                ? new Outcome.Applied(byKey.getResult(number))
                : new Outcome.Refused(ErrorCode.INVALID_REQUEST, REUSED_KEY_MESSAGE, false);
    }
}
