package io.arcstore.protocol.write;

import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;

/** What one operation of a successful request returns. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface OperationResult {
    /** Returns the index of the operation in its request. */
    int operationIndex();

    OperationResult withOperationIndex(int index);

    /** Returns the size of the value. */
    int countBytes();

    /** The sum of an {@link Operation.Increment}, as a JSON number without an exponent. */
    @Tag(7401)
    record CounterValue(int operationIndex, String number) implements OperationResult {
        @Override
        public OperationResult withOperationIndex(int index) {
            return new CounterValue(index, number);
        }

        @Override
        public int countBytes() {
            return number.length();
        }
    }

    /** The document of an {@link Operation.Get}. Nobody modifies {@code json}. */
    @Tag(7402)
    record FoundDocument(
            int operationIndex,
            long version,
            byte[] json,
            @OptionalField(1) long expiresAt) implements OperationResult {
        /** Stands for the version of the request until that is chosen, in a document that the request itself has stored. */
        public static final long OWN_VERSION = Long.MAX_VALUE;

        public FoundDocument(int operationIndex, long version, byte[] json) {
            this(operationIndex, version, json, ExpiryTimes.NEVER);
        }

        @Override
        public OperationResult withOperationIndex(int index) {
            return new FoundDocument(index, version, json, expiresAt);
        }

        @Override
        public int countBytes() {
            return json.length;
        }
    }
}
