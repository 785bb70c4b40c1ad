package io.arcstore.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The completed reads of a block device since the machine started. */
record DiskReads(long readCount, long byteCount) {
    private static final int SECTOR_BYTES = 512;

    /** Parses a Linux {@code stat} file, whose first field counts reads and whose third counts their sectors. */
    static DiskReads readFrom(Path statisticsFile) {
        try {
            String[] fields = Files.readString(statisticsFile).strip().split(" +", -1);
            return new DiskReads(Long.parseLong(fields[0]), Long.parseLong(fields[2]) * SECTOR_BYTES);
        } catch (IOException | NumberFormatException | IndexOutOfBoundsException failure) {
            throw new IllegalArgumentException(
                    "--disk-statistics " + statisticsFile + " is not the stat file of a block device: " + failure,
                    failure);
        }
    }
}
