package io.arcstore.storage.encoding;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Position;
import io.arcstore.model.row.RowKey;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The keys and values in RocksDB, described in docs/internals/formats.md. Each key is one prefix byte and a suffix. */
public final class RecordCodec {
    /** The length of the key prefix and the root hash, which all documents of a root share. */
    public static final int ROOT_PREFIX_BYTES = 1 + Position.HASH_BYTES;

    public static final int NODE_METADATA_PREFIX = 0;
    public static final int USAGE_PREFIX = 1;
    public static final int DAMAGE_PREFIX = 2;
    public static final int DICTIONARY_PREFIX = 3;
    public static final int MIGRATION_PREFIX = 4;
    public static final int TRAINING_TIME_PREFIX = 5;
    public static final int PREPARED_IMPORT_PREFIX = 6;
    public static final int ROW_PURGE_PREFIX = 7;

    /** The first byte of the keys in the column family of rows. No document has it, so a key tells its column family. */
    public static final int ROW_PREFIX = 0x40;

    static final int VERSION_BYTES = Long.BYTES;

    /** The expiry time with its marker, then the dictionary id, the version and the length of a compressed value. */
    public static final int MAX_HEADER_BYTES = (Integer.BYTES + 6) + (Integer.BYTES + 9 + 5);

    /** Precedes an expiry time. A compressed value would start like this with the dictionary id 0, which none has. */
    private static final int EXPIRY_MARKER = Integer.MIN_VALUE;

    private RecordCodec() {}

    public static byte[] encodeKey(int prefix, byte[] suffix) {
        byte[] key = new byte[1 + suffix.length];
        key[0] = (byte) prefix;
        System.arraycopy(suffix, 0, key, 1, suffix.length);
        return key;
    }

    public static byte[] encodeKey(int keyPrefix, Position position) {
        return encodeKey(keyPrefix, position.bytes());
    }

    public static byte[] encodeKey(RowKey key) {
        return encodeKey(ROW_PREFIX, key.encode());
    }

    public static boolean isRowKey(byte[] key) {
        return key[0] == ROW_PREFIX;
    }

    /** Returns the smallest greater key. */
    public static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    public static boolean haveSameRootPrefix(byte[] firstKey, byte[] secondKey) {
        return Arrays.equals(firstKey, 0, ROOT_PREFIX_BYTES, secondKey, 0, ROOT_PREFIX_BYTES);
    }

    public static int decodeKeyPrefix(byte[] key) {
        return key[0];
    }

    public static byte[] decodeKeySuffix(byte[] key) {
        return Arrays.copyOfRange(key, 1, key.length);
    }

    public static byte[] encodeValue(EncodedDocument document) {
        if (document.version() < 0) {
            throw new IllegalArgumentException("version is " + document.version() + "; expected at least 0");
        }
        ByteBuffer value = ByteBuffer.allocate(computeValueBytes(document));
        if (document.expiresAt() != ExpiryTimes.NEVER) {
            writeVarint(value.putInt(EXPIRY_MARKER), document.expiresAt());
        }
        if (document.dictionaryId() == EncodedDocument.PLAIN) {
            value.putLong(document.version());
        } else {
            value.putInt(Integer.MIN_VALUE | document.dictionaryId());
            writeVarint(value, document.version());
            writeVarint(value, document.jsonBytes());
        }
        return value.put(document.payload()).array();
    }

    public static EncodedDocument decodeValue(Position position, byte[] value, int valueLength) {
        ByteBuffer input = ByteBuffer.wrap(value);
        long expiresAt =
                input.getInt(0) == EXPIRY_MARKER ? readVarint(input.position(Integer.BYTES)) : ExpiryTimes.NEVER;
        boolean isPlain = value[input.position()] >= 0;
        int dictionaryId = isPlain ? EncodedDocument.PLAIN : input.getInt() & Integer.MAX_VALUE;
        long version = isPlain ? input.getLong() : readVarint(input);
        int jsonBytes = isPlain ? valueLength - input.position() : (int) readVarint(input);
        return new EncodedDocument(
                position,
                version,
                dictionaryId,
                jsonBytes,
                Arrays.copyOfRange(value, input.position(), valueLength),
                expiresAt);
    }

    /** Returns the usage of a value. {@code header} has its first {@link #MAX_HEADER_BYTES}, or all of it. */
    public static StoredUsage decodeUsage(Position position, byte[] header, int valueLength) {
        if (header[0] >= 0) {
            return StoredUsage.ofDocument(position, valueLength - VERSION_BYTES, valueLength);
        }
        int headerLength = Math.min(valueLength, MAX_HEADER_BYTES);
        EncodedDocument start = decodeValue(position, header, headerLength);
        int unreadJsonBytes = start.dictionaryId() == EncodedDocument.PLAIN ? valueLength - headerLength : 0;
        return StoredUsage.ofDocument(position, start.jsonBytes() + unreadJsonBytes, valueLength);
    }

    public static StoredUsage computeUsage(EncodedDocument document) {
        return StoredUsage.ofDocument(document.position(), document.jsonBytes(), computeValueBytes(document));
    }

    private static int computeValueBytes(EncodedDocument document) {
        int headerBytes = document.dictionaryId() == EncodedDocument.PLAIN
                ? VERSION_BYTES
                : Integer.BYTES + computeVarintBytes(document.version()) + computeVarintBytes(document.jsonBytes());
        int expiryBytes = document.expiresAt() == ExpiryTimes.NEVER
                ? 0
                : Integer.BYTES + computeVarintBytes(document.expiresAt());
        return expiryBytes + headerBytes + document.payload().length;
    }

    private static int computeVarintBytes(long number) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(number | 1), 7);
    }

    private static void writeVarint(ByteBuffer output, long number) {
        for (; number >= 0x80; number >>>= 7) {
            output.put((byte) (number | 0x80));
        }
        output.put((byte) number);
    }

    private static long readVarint(ByteBuffer input) {
        long number = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = input.get();
            number |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return number;
            }
        }
    }
}
