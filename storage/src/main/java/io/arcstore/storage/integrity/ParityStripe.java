package io.arcstore.storage.integrity;

import static io.arcstore.storage.common.Pages.PAGE_BYTES;

import io.arcstore.storage.common.PageFile;
import io.arcstore.storage.common.Pages;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ParitySidecar} for up to {@link #MAX_DATA_PAGES} adjacent pages of a table: a checksum page, the parity
 * pages, and the checksum page again. Data page {@code i} belongs to parity page {@code i % MAX_PARITY_PAGES}, so a run of that
 * many pages can be restored, and the parity of a small table is a copy of it. See docs/internals/formats.md.
 */
public record ParityStripe(long tableNumber, long tableBytes, int stripeIndex) {
    public static final int MAX_DATA_PAGES = 996;
    public static final int MAX_PARITY_PAGES = 20;
    static final int MAX_SIDECAR_PAGES = MAX_PARITY_PAGES + 2;

    private static final int VERSION = 1;

    // Offsets in a checksum page, which starts with its own checksum.
    private static final int VERSION_OFFSET = 4;
    private static final int TABLE_BYTES_OFFSET = 16;
    private static final int HEADER_BYTES = 32;

    /** Returns the size of the table that {@code page} names, or -1 unless it is an intact checksum page. */
    static long decodeTableBytes(byte @Nullable [] page) {
        return page != null && ByteBuffer.wrap(page).getInt() == Pages.computeChecksum(page, VERSION_OFFSET)
                ? ByteBuffer.wrap(page).getLong(TABLE_BYTES_OFFSET)
                : -1;
    }

    /** @param table positioned at the first page of this stripe */
    void writeStripe(InputStream table, OutputStream sidecar) throws IOException {
        byte[] checksumPage = createChecksumPage();
        ByteBuffer checksums = ByteBuffer.wrap(checksumPage).position(HEADER_BYTES);
        byte[][] parityPages = new byte[getParityPageCount()][PAGE_BYTES];
        byte[] page = new byte[PAGE_BYTES];
        for (int index = 0; index < getDataPageCount(); index++) {
            Arrays.fill(page, table.readNBytes(page, 0, PAGE_BYTES), PAGE_BYTES, (byte) 0);
            checksums.putInt(Pages.computeChecksum(page, 0));
            Pages.xorPage(parityPages[index % MAX_PARITY_PAGES], page, 0);
        }
        for (byte[] parityPage : parityPages) {
            checksums.putInt(Pages.computeChecksum(parityPage, 0));
        }
        checksums.putInt(0, Pages.computeChecksum(checksumPage, VERSION_OFFSET));
        sidecar.write(checksumPage);
        for (byte[] parityPage : parityPages) {
            sidecar.write(parityPage);
        }
        sidecar.write(checksumPage);
    }

    /** Rewrites each damaged page whose reconstruction has the recorded checksum, and returns their number. */
    int restorePages(PageFile table, PageFile sidecar) throws IOException {
        List<byte[]> checksumPages = readChecksumPages(sidecar);
        if (checksumPages.isEmpty()) {
            return 0;
        }
        byte[] checksumPage = checksumPages.getFirst();
        byte[][] intactSums = new byte[getParityPageCount()][PAGE_BYTES];
        List<Integer> damagedIndexes = new ArrayList<>();
        for (int index = 0; index < getDataPageCount(); index++) {
            byte[] page = table.readPage(getTablePageIndex(index));
            if (page != null && hasChecksum(page, checksumPage, index)) {
                Pages.xorPage(intactSums[index % MAX_PARITY_PAGES], page, 0);
            } else {
                damagedIndexes.add(index);
            }
        }
        int restoredCount = 0;
        for (int index : damagedIndexes) {
            byte[] page = readParityPage(sidecar, index % MAX_PARITY_PAGES);
            if (page != null) {
                Pages.xorPage(page, intactSums[index % MAX_PARITY_PAGES], 0);
                if (hasChecksum(page, checksumPage, index)) {
                    long pageIndex = getTablePageIndex(index);
                    int length = (int) Math.min(PAGE_BYTES, tableBytes - pageIndex * PAGE_BYTES);
                    table.writeAt(pageIndex * PAGE_BYTES, ByteBuffer.wrap(page, 0, length));
                    restoredCount++;
                }
            }
        }
        return restoredCount;
    }

    /** Returns whether each data page has its recorded checksum. {@code pacer} gets the size of each. */
    boolean matchesTable(PageFile table, PageFile sidecar, ReadPacer pacer) throws InterruptedException {
        List<byte[]> checksumPages = readChecksumPages(sidecar);
        for (int index = 0; index < getDataPageCount(); index++) {
            if (checksumPages.isEmpty()
                    || !hasChecksum(table.readPage(getTablePageIndex(index)), checksumPages.getFirst(), index)) {
                return false;
            }
            pacer.recordRead(PAGE_BYTES);
        }
        return true;
    }

    /** Returns whether every page of this part of the sidecar is intact, and describes the last data page of the stripe. */
    boolean isIntact(PageFile table, PageFile sidecar) {
        List<byte[]> checksumPages = readChecksumPages(sidecar);
        int lastIndex = getDataPageCount() - 1;
        return checksumPages.size() == 2
                && hasChecksum(table.readPage(getTablePageIndex(lastIndex)), checksumPages.getFirst(), lastIndex)
                && IntStream.range(0, getParityPageCount())
                        .allMatch(index -> hasChecksum(
                                readParityPage(sidecar, index), checksumPages.getFirst(), lastIndex + 1 + index));
    }

    /** Returns the intact checksum pages that name this table and stripe. */
    private List<byte[]> readChecksumPages(PageFile sidecar) {
        byte[] expected = createChecksumPage();
        List<byte[]> pages = new ArrayList<>();
        for (int index : List.of(0, 1 + getParityPageCount())) {
            byte[] page = sidecar.readPage((long) stripeIndex * MAX_SIDECAR_PAGES + index);
            if (page != null
                    && decodeTableBytes(page) == tableBytes
                    && Arrays.equals(page, VERSION_OFFSET, HEADER_BYTES, expected, VERSION_OFFSET, HEADER_BYTES)) {
                pages.add(page);
            }
        }
        return pages;
    }

    private byte @Nullable [] readParityPage(PageFile sidecar, int index) {
        return sidecar.readPage((long) stripeIndex * MAX_SIDECAR_PAGES + 1 + index);
    }

    private byte[] createChecksumPage() {
        byte[] page = new byte[PAGE_BYTES];
        ByteBuffer header = ByteBuffer.wrap(page).position(VERSION_OFFSET);
        header.putInt(VERSION).putLong(tableNumber).putLong(tableBytes).putLong(stripeIndex);
        return page;
    }

    private static boolean hasChecksum(byte @Nullable [] page, byte[] checksumPage, int index) {
        return page != null
                && Pages.computeChecksum(page, 0)
                        == ByteBuffer.wrap(checksumPage).getInt(HEADER_BYTES + index * Integer.BYTES);
    }

    private long getTablePageIndex(int index) {
        return (long) stripeIndex * MAX_DATA_PAGES + index;
    }

    private int getDataPageCount() {
        return (int) Math.min(MAX_DATA_PAGES, Math.ceilDiv(tableBytes, PAGE_BYTES) - getTablePageIndex(0));
    }

    private int getParityPageCount() {
        return Math.min(MAX_PARITY_PAGES, getDataPageCount());
    }
}
