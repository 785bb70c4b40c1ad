package io.arcstore.storage.integrity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.storage.common.CorruptDataException;
import io.arcstore.storage.common.DurableFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Edits the manifest of a closed RocksDB, which has no call that removes one table. The record format and the edit that is
 * appended have not changed since LevelDB.
 */
public final class RocksManifest {
    static final String PREFIX = "MANIFEST-";

    private static final Logger LOGGER = LoggerFactory.getLogger(RocksManifest.class);
    private static final String POINTER_FILE = "CURRENT";
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int HEADER_BYTES = 7;
    private static final int CHECKSUM_MASK = 0xa282ead8;
    private static final int DELETED_FILE_TAG = 6;
    private static final byte FULL_RECORD = 1;
    private static final byte FIRST_FRAGMENT = 2;
    private static final byte MIDDLE_FRAGMENT = 3;
    private static final byte LAST_FRAGMENT = 4;

    private RocksManifest() {}

    /**
     * Repairs the manifest in {@code directory} and the file that names it, and returns whether both exist now. It must
     * precede each start, because RocksDB takes some damage for a torn tail, and then deletes the newer tables.
     */
    public static boolean repairManifest(Path directory, FileCopies copies) throws IOException {
        Path pointer = directory.resolve(POINTER_FILE);
        String content = readPointer(pointer);
        if (content.matches(PREFIX + "[0-9]+\n")) {
            Path manifest = directory.resolve(content.strip());
            if (copies.getCopy(manifest).differsFromOriginal()) {
                if (Files.notExists(manifest)) {
                    Files.createFile(manifest);
                }
                var _ = copies.restoreFile(manifest);
            }
            if (Files.exists(manifest)) {
                return true;
            }
        }
        List<Path> manifests = DurableFiles.listFiles(directory, PREFIX + "*[0-9]");
        // Only a manifest that was once current has a copy. Another one may be incomplete.
        if (manifests.size() != 1 || !copies.getCopy(manifests.getFirst()).exists()) {
            return false;
        }
        var _ = copies.restoreManifest(manifests.getFirst());
        writePointer(manifests.getFirst());
        LOGGER.warn("Damaged file: {} was rewritten. Check the disk.", pointer);
        return true;
    }

    private static String readPointer(Path pointer) throws IOException {
        try {
            return DurableFiles.readText(pointer);
        } catch (CorruptDataException | NoSuchFileException _) {
            return "";
        }
    }

    public static void writePointer(Path manifest) throws IOException {
        DurableFiles.replaceFile(
                manifest.resolveSibling(POINTER_FILE),
                output -> output.write((manifest.getFileName() + "\n").getBytes(UTF_8)));
    }

    /** Atomically makes {@code target} a manifest of {@code version} without {@code removedTables}, which hold documents. */
    public static void writeWithoutTables(LiveFiles version, List<TableFile> removedTables, Path target)
            throws IOException {
        ByteArrayOutputStream edit = new ByteArrayOutputStream();
        for (TableFile table : removedTables) {
            writeVarint(edit, DELETED_FILE_TAG);
            writeVarint(edit, table.level());
            writeVarint(edit, table.getNumber());
        }
        DurableFiles.replaceFile(target, output -> {
            try (InputStream input = Files.newInputStream(version.manifest())) {
                output.write(input.readNBytes(Math.toIntExact(version.manifestBytes())));
            }
            writeRecord(output, version.manifestBytes(), edit.toByteArray());
        });
    }

    private static void writeRecord(OutputStream output, long fileOffset, byte[] payload) throws IOException {
        int freeBytes = BLOCK_BYTES - (int) (fileOffset % BLOCK_BYTES);
        if (freeBytes < HEADER_BYTES) {
            output.write(new byte[freeBytes]);
            freeBytes = BLOCK_BYTES;
        }
        int offset = 0;
        for (boolean isFirst = true; offset < payload.length; isFirst = false) {
            int length = Math.min(payload.length - offset, freeBytes - HEADER_BYTES);
            boolean isLast = offset + length == payload.length;
            byte type = isFirst ? (isLast ? FULL_RECORD : FIRST_FRAGMENT) : (isLast ? LAST_FRAGMENT : MIDDLE_FRAGMENT);
            CRC32C checksum = new CRC32C();
            checksum.update(type);
            checksum.update(payload, offset, length);
            output.write(ByteBuffer.allocate(HEADER_BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK)
                    .putShort((short) length)
                    .put(type)
                    .array());
            output.write(payload, offset, length);
            offset += length;
            freeBytes = BLOCK_BYTES;
        }
    }

    private static void writeVarint(ByteArrayOutputStream output, long value) {
        long remainder = value;
        for (; remainder >= 0x80; remainder >>>= 7) {
            output.write((int) remainder | 0x80);
        }
        output.write((int) remainder);
    }
}
