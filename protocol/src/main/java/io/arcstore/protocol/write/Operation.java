package io.arcstore.protocol.write;

import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link Statement} does to its document. Nobody modifies the arrays. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Operation {
    /** Returns whether the operation can change a document. */
    boolean isWrite();

    /** Returns whether a request needs only the read role. One without a get is logged like a write, even if it only checks. */
    static boolean isReadRequest(List<Operation> operations, boolean hasIdempotencyKey) {
        return !hasIdempotencyKey
                && operations.stream().noneMatch(Operation::isWrite)
                && operations.stream().anyMatch(Get.class::isInstance);
    }

    /** Returns whether its effect or its result depends on the existing document. */
    boolean readsDocument();

    /** Returns whether it can leave a document where there was none. */
    default boolean canInsertDocument() {
        return false;
    }

    /** Returns whether it can yield an {@link OperationResult}. */
    default boolean hasResult() {
        return false;
    }

    /** Returns the size of its arguments. */
    default int countBytes() {
        return 0;
    }

    /** Returns the expiry that it gives its document, or null. */
    default @Nullable Expiry expiry() {
        return null;
    }

    /** Inserts or replaces the document. Without an {@code expiry} that never expires. */
    @Tag(7201)
    record Put(
            byte[] json,

            @OptionalField(1) @Since(Feature.EXPIRY) @Nullable
            Expiry expiry) implements Operation {
        public Put(byte[] json) {
            this(json, null);
        }

        /** Returns the put of a document with a known expiry time, which can be {@link ExpiryTimes#NEVER}. */
        public static Put expiringAt(byte[] json, long expiresAt) {
            return new Put(json, Expiry.fromTime(expiresAt));
        }

        @Override
        public boolean canInsertDocument() {
            return true;
        }

        @Override
        public boolean isWrite() {
            return true;
        }

        @Override
        public boolean readsDocument() {
            return false;
        }

        @Override
        public int countBytes() {
            return json.length;
        }
    }

    /** Applies a JSON Merge Patch. It fails with NOT_FOUND if the document is absent. Without an {@code expiry} it keeps the expiry time. */
    @Tag(7202)
    record Patch(
            byte[] mergePatch,

            @OptionalField(1) @Since(Feature.EXPIRY) @Nullable
            Expiry expiry) implements Operation {
        public Patch(byte[] mergePatch) {
            this(mergePatch, null);
        }

        @Override
        public boolean isWrite() {
            return true;
        }

        @Override
        public boolean readsDocument() {
            return true;
        }

        @Override
        public int countBytes() {
            return mergePatch.length;
        }
    }

    /** Deletes the document if it exists, and with {@code isRecursive} all its descendants. */
    @Tag(7203)
    record Delete(boolean isRecursive) implements Operation {
        @Override
        public boolean isWrite() {
            return true;
        }

        @Override
        public boolean readsDocument() {
            return false;
        }
    }

    /**
     * Adds {@code amount} to the number at the JSON Pointer {@code field}, exactly. A missing member counts as 0. It fails with
     * CONDITION_FAILED if the sum is below {@code min} or above {@code max}. All three are decimal numbers.
     *
     * @param createsDocument whether an absent document counts as empty; otherwise it fails with NOT_FOUND
     * @param expiry null keeps the expiry time
     */
    @Tag(7204)
    record Increment(
            String field,
            String amount,
            @Nullable String min,
            @Nullable String max,
            boolean createsDocument,

            @OptionalField(1) @Since(Feature.EXPIRY) @Nullable
            Expiry expiry)
            implements Operation {
        public Increment(
                String field, String amount, @Nullable String min, @Nullable String max, boolean createsDocument) {
            this(field, amount, min, max, createsDocument, null);
        }

        @Override
        public boolean isWrite() {
            return true;
        }

        @Override
        public boolean readsDocument() {
            return true;
        }

        @Override
        public boolean canInsertDocument() {
            return createsDocument;
        }

        @Override
        public boolean hasResult() {
            return true;
        }

        @Override
        public int countBytes() {
            return field.length()
                    + amount.length()
                    + (min == null ? 0 : min.length())
                    + (max == null ? 0 : max.length());
        }
    }

    /** Returns the document, with the effects of the earlier statements. */
    @Tag(7205)
    record Get() implements Operation {
        @Override
        public boolean hasResult() {
            return true;
        }

        @Override
        public boolean isWrite() {
            return false;
        }

        @Override
        public boolean readsDocument() {
            return true;
        }
    }

    /** Does nothing, so that only the conditions of its statement count. */
    @Tag(7206)
    record Check() implements Operation {
        @Override
        public boolean isWrite() {
            return false;
        }

        @Override
        public boolean readsDocument() {
            return false;
        }
    }

    /**
     * Deletes the document if its expiry time is at most {@code nowSecond}, and otherwise leaves it as it is. It never fails. Only the
     * leader of the arc issues it.
     *
     * @param rowSecond that of an expiry row, which it deletes unless the document remains with that time; or {@link ExpiryTimes#NEVER},
     *     to store the row that the document should have
     */
    @Tag(7207)
    record Expire(long rowSecond, long nowSecond) implements Operation {
        @Override
        public boolean isWrite() {
            return true;
        }

        @Override
        public boolean readsDocument() {
            return true;
        }
    }
}
