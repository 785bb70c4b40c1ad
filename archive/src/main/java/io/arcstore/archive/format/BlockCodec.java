package io.arcstore.archive.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.crypto.tink.AccessesPartialKey;
import com.google.crypto.tink.Aead;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.RegistryConfiguration;
import com.google.crypto.tink.aead.AeadConfig;
import com.google.crypto.tink.aead.XAesGcmKey;
import com.google.crypto.tink.aead.XAesGcmParameters;
import com.google.crypto.tink.util.SecretBytes;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.MalformedMessageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a record and a block, which is compressed and then encrypted or given a checksum. Both also cover the archive, the object and
 * the offset, so a block is valid only where it was written.
 */
final class BlockCodec {
    private static final int COMPRESSION_LEVEL = 1;
    private static final int MAX_DECOMPRESSED_BYTES = 256 << 20;

    /** Each block gets a key derived from its random salt, so the number of blocks under one key has no practical limit. */
    private static final int SALT_BYTES = 12;

    private final long archiveId;
    private final @Nullable Aead aead;

    BlockCodec(long archiveId, byte @Nullable [] key) {
        this.archiveId = archiveId;
        this.aead = key == null ? null : Cipher.createAead(key);
    }

    /** Keeps the classes of Tink unloaded until a key is used. */
    private static final class Cipher {
        @AccessesPartialKey
        static Aead createAead(byte[] keyBytes) {
            try {
                AeadConfig.register();
                XAesGcmKey key = XAesGcmKey.create(
                        XAesGcmParameters.create(XAesGcmParameters.Variant.NO_PREFIX, SALT_BYTES),
                        SecretBytes.copyFrom(keyBytes, InsecureSecretKeyAccess.get()),
                        null);
                return KeysetHandle.newBuilder()
                        .addEntry(KeysetHandle.importKey(key).withRandomId().makePrimary())
                        .build()
                        .getPrimitive(RegistryConfiguration.get(), Aead.class);
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("this JVM does not provide AES-256-GCM", e);
            }
        }
    }

    <T> byte[] encodeBlock(Codec<T> codec, T value, String name, int offset) throws IOException {
        byte[] encoded = codec.encode(value);
        if (encoded.length > MAX_DECOMPRESSED_BYTES) {
            throw new IOException(
                    name + " would have " + encoded.length + " bytes; the limit is " + MAX_DECOMPRESSED_BYTES);
        }
        byte[] compressed = Zstd.compress(encoded, COMPRESSION_LEVEL);
        byte[] address = encodeAddress(name, offset);
        if (aead == null) {
            return ByteBuffer.allocate(compressed.length + Integer.BYTES)
                    .put(compressed)
                    .putInt(computeChecksum(address, compressed, compressed.length))
                    .array();
        }
        try {
            return aead.encrypt(compressed, address);
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot encrypt " + name, e);
        }
    }

    <T> T decodeBlock(Codec<T> codec, byte[] block, String name, int offset) throws DamagedArchiveException {
        try {
            byte[] address = encodeAddress(name, offset);
            byte[] compressed = aead == null ? removeChecksum(block, address) : aead.decrypt(block, address);
            long length = Zstd.getFrameContentSize(compressed);
            if (length < 0 || length > MAX_DECOMPRESSED_BYTES) {
                throw new DamagedArchiveException(name, "the block at " + offset + " has the length " + length);
            }
            return codec.decode(Zstd.decompress(compressed, (int) length));
        } catch (GeneralSecurityException e) {
            throw new DamagedArchiveException(name, "the block at " + offset + " fails its checksum");
        } catch (ZstdException | MalformedMessageException e) {
            throw new DamagedArchiveException(name, "the block at " + offset + " is malformed: " + e.getMessage());
        }
    }

    private static byte[] removeChecksum(byte[] block, byte[] address) throws GeneralSecurityException {
        int length = block.length - Integer.BYTES;
        if (length <= 0 || ByteBuffer.wrap(block).getInt(length) != computeChecksum(address, block, length)) {
            throw new GeneralSecurityException("checksum mismatch");
        }
        return Arrays.copyOf(block, length);
    }

    private byte[] encodeAddress(String name, int offset) {
        return (archiveId + ":" + name + ":" + offset).getBytes(UTF_8);
    }

    private static int computeChecksum(byte[] address, byte[] content, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(address);
        checksum.update(content, 0, length);
        return (int) checksum.getValue();
    }
}
