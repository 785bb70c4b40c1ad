package io.arcstore.storage.api;

import java.util.OptionalLong;

/** Records that are too many for the heap, and that no later process needs. The methods block, and never sync. */
public interface TemporaryFile extends AutoCloseable {
    /** Returns the address of the non-empty {@code record}, or none if the disk has refused it. */
    OptionalLong appendRecord(byte[] record);

    /** Throws {@link DamagedDataException} if the record at {@code address} is damaged or unreadable. */
    byte[] readRecord(long address);

    /** Frees the disk space. */
    @Override
    void close();
}
