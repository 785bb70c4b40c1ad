package io.arcstore.storage.integrity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.storage.common.CorruptDataException;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.common.Pages;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Edits the manifest of a closed RocksDB, which has no call that removes one table. The record format and the edit that is
 * appended have not changed since RocksDB 3.0.
 */
public final class RocksManifest {
    static final String PREFIX = "MANIFEST-";

    private static final Logger LOGGER = LoggerFactory.getLogger(RocksManifest.class);
    private static final String POINTER_FILE = "CURRENT";
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int HEADER_BYTES = 7;
    private static final int CHECKSUM_MASK = 0xa282ead8;
    private static final int DELETED_FILE_TAG = 6;
    private static final int COLUMN_FAMILY_TAG = 200;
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
        Path manifest = findCurrentManifest(directory);
        if (manifest != null) {
            if (copies.getCopy(manifest).differsFromOriginal()) {
                if (Files.notExists(manifest)) {
                    Files.createFile(manifest);
                }
                var _ = copies.restoreFile(manifest);
            }
            if (Files.exists(manifest)) {
                ManifestChecksum.verifyManifest(copies.getCopy(manifest));
                return true;
            }
        }
        List<Path> manifests = DurableFiles.listFiles(directory, PREFIX + "*[0-9]");
        // Only a manifest that was once current has a copy. Another one may be incomplete.
        if (manifests.size() != 1 || !copies.getCopy(manifests.getFirst()).exists()) {
            return false;
        }
        var _ = copies.restoreManifest(manifests.getFirst());
        ManifestChecksum.verifyManifest(copies.getCopy(manifests.getFirst()));
        writePointer(manifests.getFirst());
        LOGGER.warn("Damaged file: {} was rewritten. Check the disk.", directory.resolve(POINTER_FILE));
        return true;
    }

    /**
     * Drops the records of the manifest in {@code directory} that its intact copy lacks, and returns whether it had any. Nothing depends
     * on them: the log keeps a flush, and a compaction keeps its input, until the copy has their record.
     */
    public static boolean dropUncopiedRecords(Path directory, FileCopies copies) throws IOException {
        Path manifest = findCurrentManifest(directory);
        if (manifest == null || !copies.getCopy(manifest).isCopyIntact()) {
            return false;
        }
        long copiedBytes = copies.getCopy(manifest).findEndOffset();
        // A copy that ends with a whole page may have been truncated.
        if (copiedBytes >= Files.size(manifest) || copiedBytes % Pages.PAGE_BYTES == 0) {
            return false;
        }
        try (FileChannel channel = FileChannel.open(manifest, StandardOpenOption.WRITE)) {
            channel.truncate(copiedBytes).force(true);
        }
        ManifestChecksum.verifyManifest(copies.getCopy(manifest));
        LOGGER.warn(
                "Damaged file: {} was truncated to the {} bytes of its copy. Check the disk.", manifest, copiedBytes);
        return true;
    }

    /** Returns the manifest that the pointer in {@code directory} names, or null if that is missing or damaged. */
    static @Nullable Path findCurrentManifest(Path directory) throws IOException {
        try {
            String content = DurableFiles.readText(directory.resolve(POINTER_FILE));
            return content.matches(PREFIX + "[0-9]+\n") ? directory.resolve(content.strip()) : null;
        } catch (CorruptDataException | NoSuchFileException _) {
            return null;
        }
    }

    /** Returns whether RocksDB has replaced {@code manifest} by another one. */
    static boolean isSuperseded(Path manifest) throws IOException {
        Path current = findCurrentManifest(Objects.requireNonNull(manifest.getParent()));
        return current != null && !current.equals(manifest) && Files.exists(current);
    }

    public static void writePointer(Path manifest) throws IOException {
        DurableFiles.replaceFile(
                manifest.resolveSibling(POINTER_FILE),
                output -> output.write((manifest.getFileName() + "\n").getBytes(UTF_8)));
    }

    /** Atomically makes {@code target} a manifest of {@code version} without some tables, which are given by the id of their column family. */
    public static void writeWithoutTables(LiveFiles version, Map<Integer, List<TableFile>> removedTables, Path target)
            throws IOException {
        ByteArrayOutputStream records = new ByteArrayOutputStream();
        for (Map.Entry<Integer, List<TableFile>> family : removedTables.entrySet()) {
            ByteArrayOutputStream edit = new ByteArrayOutputStream();
            writeVarint(edit, COLUMN_FAMILY_TAG);
            writeVarint(edit, family.getKey());
            for (TableFile table : family.getValue()) {
                writeVarint(edit, DELETED_FILE_TAG);
                writeVarint(edit, table.level());
                writeVarint(edit, table.getNumber());
            }
            writeRecord(records, version.manifestBytes() + records.size(), edit.toByteArray());
        }
        DurableFiles.replaceFile(target, output -> {
            try (InputStream input = Files.newInputStream(version.manifest())) {
                output.write(input.readNBytes(Math.toIntExact(version.manifestBytes())));
            }
            records.writeTo(output);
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
