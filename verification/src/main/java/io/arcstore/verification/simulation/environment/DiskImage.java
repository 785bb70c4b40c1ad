package io.arcstore.verification.simulation.environment;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The immutable content of a data directory. */
public final class DiskImage {
    public static final DiskImage EMPTY = new DiskImage(List.of(), new StoreContent());

    static final byte[] LOST_RECORD = {-1};

    /** A record that was lost to damage is {@link #LOST_RECORD}. */
    final List<byte[]> logRecords;

    final StoreContent storeContent;

    DiskImage(List<byte[]> logRecords, StoreContent storeContent) {
        this.logRecords = logRecords;
        this.storeContent = storeContent;
    }

    public int getLogRecordCount() {
        return logRecords.size();
    }

    /** Returns the intact log records, with one character for each byte. */
    public String formatLog() {
        return logRecords.stream()
                .map(record -> new String(record, StandardCharsets.ISO_8859_1))
                .collect(Collectors.joining());
    }

    /** Returns a copy in which the log records from {@code startIndex} to before {@code endIndex} are damaged beyond repair. */
    public DiskImage withLostLogRecords(int startIndex, int endIndex) {
        List<byte[]> records = new ArrayList<>(logRecords);
        Collections.fill(records.subList(startIndex, endIndex), LOST_RECORD);
        return new DiskImage(records, storeContent);
    }

    /** Returns a copy without the files of imports, which a start of release 0.3.1 deletes. */
    DiskImage withoutImportFiles() {
        StoreContent content = storeContent.copyWithDamage();
        content.preparedImports.clear();
        return new DiskImage(logRecords, content);
    }

    public DiskImage withMappedLogRecords(UnaryOperator<byte[]> mapper) {
        return new DiskImage(logRecords.stream().map(mapper).toList(), storeContent);
    }
}
