package io.arcstore.protocol;

import io.arcstore.model.Limits;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.compression.CompressedJson;

/**
 * The bytes that the scans of one read share, as counted by {@link #getReplyBytes}.
 *
 * @param stopBytes the scans stop at the first document that starts after this many bytes
 * @param maxBytes results above this size are discarded, and the read is refused with TOO_LARGE
 */
public record ScanLimit(long stopBytes, long maxBytes) {
    /** The heap that a decoded document takes beyond its logical size, which is more than its encoding adds. */
    public static final int DOCUMENT_OVERHEAD_BYTES = 112;

    /** Exceeds the reply bytes of any document: an encoded position has less than four times the bytes of its coordinate. */
    public static final int MAX_DOCUMENT_REPLY_BYTES = Limits.MAX_DOCUMENT_BYTES + 4 * Limits.MAX_COORDINATE_BYTES;

    /** Keeps the documents of a reply within {@link Limits#MAX_REPLY_BYTES}. */
    public static final ScanLimit FULL_REPLY = stopAfter(Limits.MAX_REPLY_BYTES - Limits.MAX_DOCUMENT_BYTES);

    /** Returns a limit that refuses nothing. */
    public static ScanLimit stopAfter(long stopBytes) {
        return new ScanLimit(stopBytes, stopBytes + MAX_DOCUMENT_REPLY_BYTES);
    }

    /** Counts the coordinate in its native or its JSON form, whichever is longer, and compressed text at its plain size. */
    public static long getReplyBytes(StoredDocument document) {
        int coordinateBytes =
                Math.max(document.position().bytes().length, PositionCodec.countEscapedPathBytes(document.position()));
        return (long) coordinateBytes + CompressedJson.getTextBytes(document.json()) + DOCUMENT_OVERHEAD_BYTES;
    }
}
