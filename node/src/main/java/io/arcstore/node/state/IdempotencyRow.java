package io.arcstore.node.state;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.protocol.IdempotencyKey;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.WriteResult;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of the hidden row that a successful request with an idempotency key writes in its change set. The owner of the row is
 * the position of the first operation, which is the scope of the key. Only leaders look it up. See journal/keys-as-rows.md.
 *
 * @param expiryTickCount the row counts as absent once the {@link KeyRowClock} has reached this
 * @param results null if they were too large to be kept
 * @param decider null unless the request is a transaction, whose attempt {@code attemptId} this position decides
 */
public record IdempotencyRow(
        long requestHash,
        long expiryTickCount,
        long version,
        @Nullable List<OperationResult> results,
        @OptionalField(1) @Nullable Position decider,
        @OptionalField(2) long attemptId) {
    private static final Codec<IdempotencyRow> CODEC = Codec.of(IdempotencyRow.class);

    /** Larger results of gets are not logged, so a retry cannot repeat them. */
    public static final int MAX_RESULT_BYTES = 256 << 10;

    /** Returns the value for the next log entry of the arc of {@code clock}. Ticks are barriers, so that entry is applied with this clock. */
    public static IdempotencyRow create(
            KeyRowClock clock, IdempotencyKey key, WriteResult result, @Nullable Position decider, long attemptId) {
        List<OperationResult> results =
                WriteResult.countBytes(result.results()) <= MAX_RESULT_BYTES ? result.results() : null;
        return new IdempotencyRow(
                key.requestHash(), clock.getExpiryTickCount(), result.version(), results, decider, attemptId);
    }

    /** Returns the unexpired idempotency key among {@code rows}, or null. */
    public static @Nullable IdempotencyRow findUnexpired(List<Row> rows, KeyRowClock clock) {
        for (Row row : rows) {
            if (row.key().family() == KeyFamily.IDEMPOTENCY_KEY && !clock.isExpired(row)) {
                return decode(row);
            }
        }
        return null;
    }

    public static RowKey createKey(Position owner, IdempotencyKey key) {
        return RowKey.of(
                KeyFamily.IDEMPOTENCY_KEY,
                owner,
                ByteBuffer.allocate(Long.BYTES).putLong(key.keyHash()).array());
    }

    public static IdempotencyRow decode(Row row) {
        return CODEC.decode(row.value());
    }

    public Row toRow(RowKey key) {
        return new Row(key, CODEC.encode(this));
    }

    /** Returns the answer to a request with the same key. A refusal is not final, because a delayed attempt can arrive after the expiry. */
    public Outcome answerRepetition(IdempotencyKey key) {
        return key.requestHash() == requestHash
                ? new Outcome.Applied(version)
                : new Outcome.Refused(ErrorCode.INVALID_REQUEST, DeduplicationTable.REUSED_KEY_MESSAGE, false);
    }
}
