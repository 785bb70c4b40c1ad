package io.arcstore.model.row;

import io.arcstore.model.Position;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The stored form of a {@link RowKey}: the code of the family, then
 *
 * <pre>
 * OWNER_FIRST   terminated owner, qualifier
 * ROOT_FIRST    root hash (8), terminated qualifier, owner without its hash
 * SECOND_FIRST  bucket (1), second (8), root hash (8), terminated qualifier, owner without its hash
 * </pre>
 *
 * A terminated field has {@code 00 FF} for each zero byte and ends with {@code 00 00}, which preserves its order.
 */
final class RowKeyCodec {
    private static final int MAX_FIXED_BYTES = 2 + Long.BYTES + Position.HASH_BYTES + 2;
    private static final byte ESCAPED_ZERO = (byte) 0xFF;

    private RowKeyCodec() {}

    static byte[] encode(RowKey key) {
        byte[] owner = key.owner().bytes();
        ByteBuffer buffer = ByteBuffer.allocate(MAX_FIXED_BYTES + 2 * key.getByteCount());
        if (key.family().getOrder() == KeyFamily.Order.OWNER_FIRST) {
            buffer.put(encodeOwnerPrefix(key.family(), key.owner()))
                    .putShort((short) 0)
                    .put(key.qualifier());
        } else {
            buffer.put(encodeRootPrefix(key.family(), key.second(), key.owner().getRootHash(), key.qualifier()))
                    .putShort((short) 0)
                    .put(owner, Position.HASH_BYTES, owner.length - Position.HASH_BYTES);
        }
        return toBytes(buffer);
    }

    /** Returns the bytes between the keys whose owners precede {@code owner} and the others, in an owner-first family. */
    static byte[] encodeOwnerPrefix(KeyFamily family, Position owner) {
        ByteBuffer buffer = ByteBuffer.allocate(1 + 2 * owner.bytes().length).put(family.getCode());
        putEscaped(buffer, owner.bytes());
        return toBytes(buffer);
    }

    /** Returns the common start of the keys of one root hash and second whose qualifiers start with {@code qualifierPrefix}. */
    static byte[] encodeRootPrefix(KeyFamily family, long second, long rootHash, byte[] qualifierPrefix) {
        ByteBuffer buffer = ByteBuffer.allocate(MAX_FIXED_BYTES + 2 * qualifierPrefix.length)
                .put(family.getCode());
        if (family.getOrder() == KeyFamily.Order.SECOND_FIRST) {
            buffer.put((byte) getBucket(rootHash)).putLong(second);
        }
        putEscaped(buffer.putLong(rootHash), qualifierPrefix);
        return toBytes(buffer);
    }

    static int getBucket(long rootHash) {
        return (int) (rootHash >>> (Long.SIZE - Byte.SIZE));
    }

    static RowKey decode(byte[] encodedKey) {
        ByteBuffer buffer = ByteBuffer.wrap(encodedKey);
        KeyFamily family = KeyFamily.fromCode(buffer.get());
        if (family.getOrder() == KeyFamily.Order.OWNER_FIRST) {
            Position owner = new Position(readTerminated(buffer));
            return RowKey.of(family, owner, Arrays.copyOfRange(encodedKey, buffer.position(), encodedKey.length));
        }
        long second = 0;
        if (family.getOrder() == KeyFamily.Order.SECOND_FIRST) {
            second = buffer.position(2).getLong();
        }
        long rootHash = buffer.getLong();
        byte[] qualifier = readTerminated(buffer);
        ByteBuffer owner = ByteBuffer.allocate(Position.HASH_BYTES + buffer.remaining());
        return new RowKey(
                family, second, new Position(owner.putLong(rootHash).put(buffer).array()), qualifier);
    }

    /** Returns the highest root hash of the keys before {@code bound} if {@code isUpper}, or else the lowest one of the others. */
    static long decodeHashBound(KeyFamily family, byte[] bound, boolean isUpper) {
        byte[] hash = new byte[Position.HASH_BYTES];
        Arrays.fill(hash, (byte) (isUpper ? 0xFF : 0));
        int knownBytes = family.getOrder() == KeyFamily.Order.SECOND_FIRST ? 1 : Position.HASH_BYTES;
        int offset = bound[0] == family.getCode() ? 1 : bound.length;
        for (int index = 0; index < knownBytes && offset < bound.length; index++) {
            hash[index] = bound[offset++];
            if (hash[index] == 0 && family.getOrder() == KeyFamily.Order.OWNER_FIRST) {
                boolean isEscaped = offset < bound.length && bound[offset] == ESCAPED_ZERO;
                offset = isEscaped ? offset + 1 : bound.length;
            }
        }
        return ByteBuffer.wrap(hash).getLong();
    }

    private static void putEscaped(ByteBuffer buffer, byte[] field) {
        for (byte value : field) {
            buffer.put(value);
            if (value == 0) {
                buffer.put(ESCAPED_ZERO);
            }
        }
    }

    private static byte[] readTerminated(ByteBuffer buffer) {
        ByteBuffer field = ByteBuffer.allocate(buffer.remaining());
        for (byte value = buffer.get(); value != 0 || buffer.get() == ESCAPED_ZERO; value = buffer.get()) {
            field.put(value);
        }
        return toBytes(field);
    }

    private static byte[] toBytes(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.position()];
        buffer.get(0, bytes);
        return bytes;
    }
}
