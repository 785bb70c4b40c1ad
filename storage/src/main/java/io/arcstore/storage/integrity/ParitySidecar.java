package io.arcstore.storage.integrity;

import static io.arcstore.storage.common.Pages.PAGE_BYTES;

import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.common.PageFile;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A file of {@link ParityStripe}s that restores damaged pages of {@code table} exactly, without knowledge of its format. A crash
 * during a restoration leaves each page damaged or restored. See journal/table-parity.md.
 */
public record ParitySidecar(Path table, Path path) {
    /** Returns the disk space of large tables of {@code tableBytes} together with their sidecars. */
    public static long addSidecarBytes(long tableBytes) {
        return tableBytes + tableBytes * ParityStripe.MAX_SIDECAR_PAGES / ParityStripe.MAX_DATA_PAGES;
    }

    public boolean exists() {
        return Files.exists(path);
    }

    /**
     * Replaces the sidecar atomically. A sidecar of damaged bytes would hide the damage from {@link #matchesTable}, so unless the
     * table {@code isNew}, it must pass its own checksums after it was read.
     */
    public void writeSidecar(boolean isNew) throws IOException {
        DurableFiles.replaceFile(path, output -> {
            try (InputStream input = new BufferedInputStream(Files.newInputStream(table), 16 * PAGE_BYTES)) {
                for (ParityStripe stripe : listStripes(Files.size(table))) {
                    stripe.writeStripe(input, output);
                }
            }
            if (!isNew && !TableReader.passesChecksums(table)) {
                throw Files.exists(table)
                        ? new IOException("table " + table + " is damaged")
                        : new NoSuchFileException(table.toString());
            }
        });
    }

    /** Returns whether the sidecar is undamaged and belongs to the table, which must be intact. */
    public boolean isIntact() throws IOException {
        try (PageFile tableFile = new PageFile(table);
                PageFile sidecar = new PageFile(path)) {
            return listStripes(Files.size(table)).stream().allMatch(stripe -> stripe.isIntact(tableFile, sidecar));
        }
    }

    /** Returns whether the table still has the {@code tableBytes} from which the sidecar was computed. */
    public boolean matchesTable(long tableBytes, ReadPacer pacer) throws IOException, InterruptedException {
        try (PageFile tableFile = new PageFile(table);
                PageFile sidecar = new PageFile(path)) {
            for (ParityStripe stripe : listStripes(tableBytes)) {
                if (!stripe.matchesTable(tableFile, sidecar, pacer)) {
                    return false;
                }
            }
            return Files.size(table) == tableBytes;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Durably rewrites the damaged pages of the table that the parity determines, and returns their number. */
    int restorePages() throws IOException {
        try (PageFile tableFile = new PageFile(table);
                PageFile sidecar = new PageFile(path)) {
            int restoredCount = 0;
            for (ParityStripe stripe : listStripes(readTableBytes(sidecar))) {
                restoredCount += stripe.restorePages(tableFile, sidecar);
            }
            tableFile.syncFile();
            return restoredCount;
        }
    }

    /** Returns the recorded size of the table, which may be truncated, or 0 if no checksum page is intact. */
    private long readTableBytes(PageFile sidecar) throws IOException {
        for (long index = 0, pageCount = Files.size(path) / PAGE_BYTES; index < pageCount; index++) {
            long tableBytes = ParityStripe.decodeTableBytes(sidecar.readPage(index));
            if (tableBytes >= 0) {
                return tableBytes;
            }
        }
        return 0;
    }

    private List<ParityStripe> listStripes(long tableBytes) {
        int stripeCount = Math.toIntExact(Math.ceilDiv(tableBytes, ParityStripe.MAX_DATA_PAGES * PAGE_BYTES));
        return IntStream.range(0, stripeCount)
                .mapToObj(index -> new ParityStripe(TableFile.parseNumber(table), tableBytes, index))
                .toList();
    }
}
