package io.arcstore.model.compression;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.StoredDocument;
import java.nio.ByteBuffer;

/**
 * The form in which compressed text takes the place of {@link StoredDocument#json}, in the cache of a node and on a connection that has
 * accepted its dictionary. It is the stored Zstandard frame, the length of the text (4), the dictionary id (4), and a byte that UTF-8
 * never has. The fields are last, so that they are found from the end of an encoded document without decoding it.
 */
public final class CompressedJson {
    static final int TRAILER_BYTES = 2 * Integer.BYTES + 1;
    private static final byte MARKER = (byte) 0xFF;

    private CompressedJson() {}

    /** Returns {@code document} without decompressing it. */
    public static StoredDocument wrapDocument(EncodedDocument document) {
        byte[] json = document.dictionaryId() == EncodedDocument.PLAIN
                ? document.payload()
                : ByteBuffer.allocate(document.payload().length + TRAILER_BYTES)
                        .put(document.payload())
                        .putInt(document.jsonBytes())
                        .putInt(document.dictionaryId())
                        .put(MARKER)
                        .array();
        return new StoredDocument(document.position(), document.version(), json, document.expiresAt());
    }

    /** Returns the dictionary id of {@code json}, or {@link EncodedDocument#PLAIN}. */
    public static int getDictionaryId(byte[] json) {
        return getDictionaryId(json, 0, json.length);
    }

    /** Like {@link #getDictionaryId(byte[])}, for a range of {@code bytes} that ends with the JSON field of a document. */
    public static int getDictionaryId(byte[] bytes, int start, int end) {
        return end - start > TRAILER_BYTES && bytes[end - 1] == MARKER
                ? readInt(bytes, end - 1 - Integer.BYTES)
                : EncodedDocument.PLAIN;
    }

    /** Returns the length of the text of {@code json}, which is compressed or plain. */
    public static int getTextBytes(byte[] json) {
        return getDictionaryId(json) == EncodedDocument.PLAIN ? json.length : getTextBytes(json, json.length);
    }

    /** Returns the length of the text whose compressed form ends at {@code end}. */
    public static int getTextBytes(byte[] bytes, int end) {
        return readInt(bytes, end - TRAILER_BYTES);
    }

    /** A wrapping buffer would be allocated, since nodes limit inlining. */
    private static int readInt(byte[] bytes, int offset) {
        return bytes[offset] << 24
                | (bytes[offset + 1] & 0xFF) << 16
                | (bytes[offset + 2] & 0xFF) << 8
                | (bytes[offset + 3] & 0xFF);
    }
}
