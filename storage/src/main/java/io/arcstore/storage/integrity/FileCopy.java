package io.arcstore.storage.integrity;

import static io.arcstore.storage.common.Pages.PAGE_BYTES;

import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.common.PageFile;
import io.arcstore.storage.common.Pages;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A second copy of the end of an immutable or append-only file, or of all of it. It consists of records of a fixed size,
 * each with one page and a checksum, so it repairs the original even if both are damaged, in different pages.
 * If the original grew while it was copied, a short page is followed by pages at unaligned offsets.
 */
public record FileCopy(Path original, Path copy) {
    /** The checksum, the length of the page and its offset. */
    private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

    private static final int RECORD_BYTES = HEADER_BYTES + PAGE_BYTES;

    private interface PagePredicate {
        boolean test(long offset, ByteBuffer page) throws IOException;
    }

    boolean exists() {
        return Files.exists(copy);
    }

    /** Replaces the copy with the pages of the original from the one that has {@code startOffset}. */
    void writeCopy(long startOffset) throws IOException {
        DurableFiles.replaceFile(copy, output -> {
            try (InputStream input = new BufferedInputStream(Files.newInputStream(original), 16 * PAGE_BYTES)) {
                long offset = startOffset - startOffset % PAGE_BYTES;
                input.skipNBytes(offset);
                for (byte[] page = input.readNBytes(PAGE_BYTES); page.length > 0; page = input.readNBytes(PAGE_BYTES)) {
                    ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);
                    record.putInt(0).putInt(page.length).putLong(offset).put(page);
                    output.write(record.putInt(0, computeChecksum(record)).array());
                    offset += page.length;
                }
            }
        });
    }

    boolean isCopyIntact() throws IOException {
        long pageCount = countIntactPages((_, _) -> true);
        return pageCount > 0 && pageCount * RECORD_BYTES == Files.size(copy);
    }

    /** Returns the offset in the original at which the intact pages end. */
    long findEndOffset() throws IOException {
        AtomicLong endOffset = new AtomicLong();
        var _ = countIntactPages((offset, page) -> {
            endOffset.set(offset + page.remaining());
            return true;
        });
        return endOffset.get();
    }

    /** Returns whether the copy has an intact page that the original lacks or contradicts. */
    boolean differsFromOriginal() throws IOException {
        if (Files.notExists(original)) {
            return countIntactPages((_, _) -> true) > 0;
        }
        try (PageFile file = new PageFile(original)) {
            PagePredicate isDifferent = (offset, page) ->
                    Files.size(original) < offset + page.remaining() || !file.hasContent(offset, page);
            return countIntactPages(isDifferent) > 0;
        }
    }

    /** Writes each intact page into the original, which must exist. */
    void restoreOriginal() throws IOException {
        try (PageFile file = new PageFile(original)) {
            var _ = countIntactPages((offset, page) -> {
                file.writeAt(offset, page);
                return true;
            });
            file.syncFile();
        }
    }

    private long countIntactPages(PagePredicate predicate) throws IOException {
        if (!exists()) {
            return 0;
        }
        long pageCount = 0;
        try (FileChannel channel = FileChannel.open(copy)) {
            for (long offset = 0, size = channel.size(); offset < size; offset += RECORD_BYTES) {
                ByteBuffer record = readBytes(channel, offset, RECORD_BYTES);
                if (record.remaining() == RECORD_BYTES && record.getInt() == computeChecksum(record)) {
                    ByteBuffer page = record.slice(HEADER_BYTES, record.getInt());
                    pageCount += predicate.test(record.getLong(), page) ? 1 : 0;
                }
            }
        }
        return pageCount;
    }

    /** Returns fewer than {@code length} bytes at the end of the file, and at a sector that the disk cannot read. */
    private static ByteBuffer readBytes(FileChannel channel, long offset, int length) {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        try {
            channel.read(buffer, offset);
            return buffer.flip();
        } catch (IOException _) {
            return buffer.limit(0);
        }
    }

    @SuppressWarnings("ByteBufferBackingArray")
    private static int computeChecksum(ByteBuffer record) {
        return Pages.computeChecksum(record.array(), Integer.BYTES);
    }
}
