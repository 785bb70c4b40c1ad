package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * The text of a cursor: URL-safe Base64 of a format version, a payload and a CRC-32C. The checksum also covers the scope
 * and the kind of the query, so the cursor of another query is refused. A cursor names a position, never an arc, and so
 * stays valid across splits and moves. It is not authenticated: its user clips it to the interval of the query.
 */
final class CursorCodec {
    private static final byte FORMAT_VERSION = 1;
    private static final int OVERHEAD_BYTES = 1 + Integer.BYTES;

    /** The kinds of query. Their order is part of the format. */
    enum Kind {
        ASCENDING,
        DESCENDING,
        EXPORT,
        SCAN
    }

    private CursorCodec() {}

    static String encode(Kind kind, Position scope, byte[] payload) {
        ByteBuffer buffer = ByteBuffer.allocate(OVERHEAD_BYTES + payload.length);
        buffer.put(FORMAT_VERSION).put(payload).putInt(computeChecksum(kind, scope, payload));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(buffer.array());
    }

    /** Returns the payload, or throws INVALID_REQUEST. */
    static byte[] decode(Kind kind, Position scope, String cursor, int minPayloadBytes) {
        return decode(kind, scope, cursor, minPayloadBytes, Position.MAX_BYTES);
    }

    static byte[] decode(Kind kind, Position scope, String cursor, int minPayloadBytes, int maxPayloadBytes) {
        byte[] bytes;
        try {
            bytes = Base64.getUrlDecoder().decode(cursor);
        } catch (IllegalArgumentException malformed) {
            throw createError();
        }
        if (bytes.length < OVERHEAD_BYTES + minPayloadBytes
                || bytes.length > OVERHEAD_BYTES + maxPayloadBytes
                || bytes[0] != FORMAT_VERSION) {
            throw createError();
        }
        int checksumOffset = bytes.length - Integer.BYTES;
        byte[] payload = Arrays.copyOfRange(bytes, 1, checksumOffset);
        if (ByteBuffer.wrap(bytes).getInt(checksumOffset) != computeChecksum(kind, scope, payload)) {
            throw createError();
        }
        return payload;
    }

    @SuppressWarnings("EnumOrdinal")
    private static int computeChecksum(Kind kind, Position scope, byte[] payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(kind.ordinal());
        checksum.update(scope.bytes());
        checksum.update(payload);
        return (int) checksum.getValue();
    }

    private static ArcstoreException createError() {
        return new ArcstoreException(
                ErrorCode.INVALID_REQUEST,
                "cursor is malformed, or belongs to another coordinate, path, order, pattern or segment");
    }
}
