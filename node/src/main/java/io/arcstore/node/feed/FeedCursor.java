package io.arcstore.node.feed;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeKey;
import io.arcstore.model.ClusterState;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.MalformedMessageException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * Where a consumer continues. Its text is the record and a CRC-32C, in unpadded URL-safe Base64.
 *
 * @param overrideEpoch the {@link ClusterState#getOverrideEpoch} that the consumer has been told of
 * @param key inclusive. It is the start of a second or follows a returned change, so it reveals no other coordinate.
 */
public record FeedCursor(long feedId, int shard, long overrideEpoch, ChangeKey key) {
    private static final Codec<FeedCursor> CODEC = Codec.of(FeedCursor.class);
    private static final int MAX_CHARACTERS = 4096;

    /** Throws INVALID_REQUEST unless {@link #encode} has produced {@code text}. */
    static FeedCursor decode(String text) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text.length() > MAX_CHARACTERS ? "" : text);
            if (bytes.length > Integer.BYTES) {
                FeedCursor cursor = CODEC.decode(Arrays.copyOf(bytes, bytes.length - Integer.BYTES));
                if (cursor.encode().equals(text) && cursor.key.second() < ChangeKey.MAX_SECOND) {
                    return cursor;
                }
            }
        } catch (IllegalArgumentException | MalformedMessageException _) {
            // It gets the same refusal as one with a wrong checksum.
        }
        throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "the cursor is not one that a feed has returned");
    }

    String encode() {
        byte[] bytes = CODEC.encode(this);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(ByteBuffer.allocate(bytes.length + Integer.BYTES)
                        .put(bytes)
                        .putInt((int) checksum.getValue())
                        .array());
    }

    FeedCursor withKey(ChangeKey newKey) {
        return new FeedCursor(feedId, shard, overrideEpoch, newKey);
    }
}
