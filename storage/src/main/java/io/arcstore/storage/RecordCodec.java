package io.arcstore.storage;

import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The keys and values in RocksDB, described in docs/formats.md. Each key is one prefix byte and a suffix. */
final class RecordCodec {
    /** The length of the key prefix and the root hash, which all documents of a root share. */
    static final int ROOT_PREFIX_BYTES = 1 + Position.HASH_BYTES;

    static final int NODE_METADATA_PREFIX = 0;
    static final int USAGE_PREFIX = 1;
    static final int DAMAGE_PREFIX = 2;

    static final int VERSION_BYTES = Long.BYTES;

    private RecordCodec() {}

    static byte[] encodeKey(int prefix, byte[] suffix) {
        byte[] key = new byte[1 + suffix.length];
        key[0] = (byte) prefix;
        System.arraycopy(suffix, 0, key, 1, suffix.length);
        return key;
    }

    static byte[] encodeKey(int keyPrefix, Position position) {
        return encodeKey(keyPrefix, position.bytes());
    }

    /** Returns the smallest greater key. */
    static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    static boolean haveSameRootPrefix(byte[] firstKey, byte[] secondKey) {
        return Arrays.equals(firstKey, 0, ROOT_PREFIX_BYTES, secondKey, 0, ROOT_PREFIX_BYTES);
    }

    static int decodeKeyPrefix(byte[] key) {
        return key[0];
    }

    static byte[] decodeKeySuffix(byte[] key) {
        return Arrays.copyOfRange(key, 1, key.length);
    }

    static byte[] encodeDocument(StoredDocument document) {
        return ByteBuffer.allocate(VERSION_BYTES + document.json().length)
                .putLong(document.version())
                .put(document.json())
                .array();
    }

    static StoredDocument decodeDocument(Position position, byte[] value, int valueLength) {
        return new StoredDocument(
                position, ByteBuffer.wrap(value).getLong(), Arrays.copyOfRange(value, VERSION_BYTES, valueLength));
    }

    /** Returns the usage of the document whose value has {@code valueLength} bytes. */
    static StoredUsage decodeUsage(Position position, int valueLength) {
        return StoredUsage.ofDocument(position, valueLength - VERSION_BYTES, valueLength);
    }

    static StoredUsage computeUsage(StoredDocument document) {
        return decodeUsage(document.position(), VERSION_BYTES + document.json().length);
    }
}
