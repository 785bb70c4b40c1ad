package io.arcstore.model.json;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;

/** Operations on documents. They are pure functions of their arguments, so all replicas compute the same result. */
public final class JsonDocuments {
    private JsonDocuments() {}

    /**
     * Checks that {@code json} is exactly one JSON value in UTF-8, without a byte order mark, within {@link Limits}.
     *
     * @throws ArcstoreException TOO_LARGE for the size, and INVALID_DOCUMENT for everything else
     */
    public static void validate(byte[] json) {
        validateSize(json.length);
        JsonReader.parse(json, ErrorCode.INVALID_DOCUMENT, "document", JsonReader::skipDocument);
    }

    /** Returns whether {@code json}, which must have passed {@link #validate}, is an object. */
    public static boolean isObject(byte[] json) {
        int index = 0;
        while (json[index] <= ' ') {
            index++;
        }
        return json[index] == '{';
    }

    /** Throws TOO_LARGE if a document of {@code byteCount} bytes exceeds the limit. */
    public static void validateSize(long byteCount) {
        if (byteCount > Limits.MAX_DOCUMENT_BYTES) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "document has " + byteCount + " bytes; the limit is " + Limits.MAX_DOCUMENT_BYTES);
        }
    }

    /**
     * Applies a JSON Merge Patch (RFC 7396) in O(n log n) time. Both arguments must have passed {@link #validate}.
     * The result is valid JSON within the depth limit, but the caller must check its size.
     *
     * <p>Members that the patch does not name keep their text and order, and new members follow them. If a name is
     * repeated, in either argument, its last occurrence is the one that counts.
     */
    public static byte[] applyMergePatch(byte[] target, byte[] patch) {
        return MergePatch.apply(target, patch);
    }

    /** Returns an upper bound of what {@link #applyMergePatch} allocates, with its result, apart from a few object headers. */
    public static long getMaxMergeAllocationBytes(long targetBytes, long patchBytes) {
        return 2 * targetBytes + 7 * patchBytes;
    }

    /** Returns an upper bound of what {@link #validate} allocates. Most of it is the decoded member names. */
    public static long getMaxValidationAllocationBytes(long jsonBytes) {
        return 11 * jsonBytes;
    }
}
