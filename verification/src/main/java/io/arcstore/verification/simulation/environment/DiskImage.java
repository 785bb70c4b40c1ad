package io.arcstore.verification.simulation.environment;

import java.util.List;

/** The immutable content of a data directory. */
public final class DiskImage {
    public static final DiskImage EMPTY = new DiskImage(List.of(), new StoreContent());

    final List<byte[]> logRecords;
    final StoreContent storeContent;

    DiskImage(List<byte[]> logRecords, StoreContent storeContent) {
        this.logRecords = logRecords;
        this.storeContent = storeContent;
    }
}
