package io.arcstore.storage.common;

import static io.arcstore.storage.common.Pages.PAGE_BYTES;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads and overwrites the pages of a file that may have bad sectors. It uses direct I/O where the file system allows it,
 * because the page cache hides damage on the disk, and fails a whole folio for one sector. One thread uses an instance.
 */
public final class PageFile implements AutoCloseable {
    private static final int READAHEAD_PAGES = 64;
    private static final OpenOption DIRECT = loadDirectOption();

    private final Path path;
    private final FileChannel channel;
    private final boolean isDirect;
    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer buffer =
            arena.allocate((long) READAHEAD_PAGES * PAGE_BYTES, PAGE_BYTES).asByteBuffer();

    /** The buffer holds the bytes from this page on, up to its position. */
    private long bufferedPageIndex;

    public PageFile(Path path) throws IOException {
        this.path = path;
        isDirect = supportsDirectReads();
        try {
            channel = openChannel(READ, isDirect);
        } catch (IOException exception) {
            arena.close();
            throw exception;
        }
    }

    /** Returns the page, padded with zeros, or null if it is unreadable or beyond the end of the file. */
    public byte @Nullable [] readPage(long pageIndex) {
        if (!isBuffered(pageIndex) && !fillBuffer(pageIndex, READAHEAD_PAGES) && !fillBuffer(pageIndex, 1)) {
            return null;
        }
        int offset = (int) (pageIndex - bufferedPageIndex) * PAGE_BYTES;
        byte[] page = new byte[PAGE_BYTES];
        buffer.get(offset, page, 0, Math.min(PAGE_BYTES, buffer.position() - offset));
        return page;
    }

    /** Returns whether the pages from the byte {@code offset} on are readable and hold {@code content}. */
    public boolean hasContent(long offset, ByteBuffer content) {
        for (int index = 0; index < content.remaining(); ) {
            byte[] page = readPage((offset + index) / PAGE_BYTES);
            int start = (int) ((offset + index) % PAGE_BYTES);
            int length = Math.min(PAGE_BYTES - start, content.remaining() - index);
            if (page == null
                    || !content.slice(content.position() + index, length)
                            .equals(ByteBuffer.wrap(page, start, length))) {
                return false;
            }
            index += length;
        }
        return true;
    }

    /** Overwrites up to a page at the byte {@code offset}, in place, so that open descriptors see it. */
    public void writeAt(long offset, ByteBuffer content) throws IOException {
        int length = content.remaining();
        try (FileChannel output = openChannel(WRITE, isDirect && length == PAGE_BYTES && offset % PAGE_BYTES == 0)) {
            try {
                writeFully(output, offset, content);
            } catch (IOException exception) {
                if (length == PAGE_BYTES || output.size() != offset + length || DataDisk.isOutOfSpace(exception)) {
                    throw exception;
                }
                // The kernel reads a page before it changes a part of it, unless the page is beyond the end.
                writeFully(output.truncate(offset), offset, content);
            }
        } catch (IOException exception) {
            throw new IOException(
                    "cannot rewrite offset " + offset + " of " + path + ": " + exception.getMessage(), exception);
        }
    }

    public void syncFile() throws IOException {
        channel.force(true);
    }

    @Override
    public void close() throws IOException {
        try (arena) {
            channel.close();
        }
    }

    /** Module jdk.unsupported exports the option, but naming it causes a compiler warning that no annotation suppresses. */
    private static OpenOption loadDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("direct I/O needs the module jdk.unsupported", exception);
        }
    }

    /** The JDK refuses a direct read that is not aligned to the block size. One beyond the end meets no bad sector. */
    private boolean supportsDirectReads() {
        try (FileChannel probe = openChannel(READ, true)) {
            long oddPageIndex = (probe.size() / PAGE_BYTES + 1) | 1;
            probe.read(buffer.slice(0, PAGE_BYTES), oddPageIndex * PAGE_BYTES);
            return true;
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    private FileChannel openChannel(OpenOption mode, boolean bypassesCache) throws IOException {
        return bypassesCache ? FileChannel.open(path, mode, DIRECT) : FileChannel.open(path, mode);
    }

    private boolean isBuffered(long pageIndex) {
        return pageIndex >= bufferedPageIndex && (pageIndex - bufferedPageIndex) * PAGE_BYTES < buffer.position();
    }

    private boolean fillBuffer(long pageIndex, int pageCount) {
        bufferedPageIndex = pageIndex;
        try {
            return channel.read(buffer.clear().limit(pageCount * PAGE_BYTES), pageIndex * PAGE_BYTES) > 0;
        } catch (IOException _) {
            return false;
        }
    }

    private void writeFully(FileChannel output, long offset, ByteBuffer content) throws IOException {
        ByteBuffer aligned = buffer.clear().slice().put(content.duplicate()).flip();
        while (aligned.hasRemaining()) {
            output.write(aligned, offset + aligned.position());
        }
    }
}
