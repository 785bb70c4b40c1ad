package io.arcstore.storage.api;

import io.arcstore.protocol.DiskSpace;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * The write-ahead log that all arcs of a node share: a sequence of opaque records. After a crash it holds a prefix of
 * what was appended that includes everything reported as durable. A write waits while the disk is full. Any other
 * failure of a write or sync stops the node.
 */
public interface LogStore {
    /** Receives the content of the log, oldest first. */
    interface ReplayListener {
        /** {@code address} identifies the record for {@link #readRecord}. */
        void onRecord(long address, byte[] record);

        /** Reports that an unknown number of durable records, between the previous one and the next, cannot be read. */
        default void onRecordsLost(String description) {
            throw new IllegalStateException(description);
        }
    }

    /** Passes the stored records to {@code listener}, holding one at a time. It is called once, before any append. */
    void replay(ReplayListener listener);

    /** Reads a replayed record again, on the calling thread. An address is valid until the first {@link #createMarker}. */
    byte[] readRecord(long address);

    /**
     * Passes every durable record that is readable to {@code visitor}, oldest first. They may include deleted ones. It blocks, and any
     * thread may call it after the replay.
     */
    void scanRecords(Consumer<byte[]> visitor) throws IOException;

    /**
     * Appends {@code records}, which are heap buffers that the caller no longer uses. Callbacks run in append order, once
     * these and all earlier records are durable.
     */
    void append(List<ByteBuf> records, Runnable onDurable);

    /**
     * Like {@link #append}, for records that no other node could supply. If they are damaged after {@code onDurable}, the replay
     * repairs them or reports their loss, also after an immediate power loss.
     */
    default void appendOnlyCopy(List<ByteBuf> records, Runnable onDurable) {
        append(records, onDurable);
    }

    /** Returns the disk space of the replayed records and of all that were written since, with padding. It never decreases. */
    long getWrittenBytes();

    /**
     * Returns a marker that separates the records appended so far from later ones.
     *
     * @param isPurge whether {@link #deleteBefore} must remove the earlier records from every file, instead of reusing the files
     */
    long createMarker(boolean isPurge);

    /** Deletes the records before {@code marker}. Until {@code onDeleted} has run, a replay may yield any suffix of them. */
    void deleteBefore(long marker, Runnable onDeleted);

    /** Returns {@code longCount} zeros in a temporary file, for recovered state that exceeds its share of the heap. */
    LongBuffer mapTemporaryFile(int longCount);

    TemporaryFile createTemporaryFile();

    /** Returns how many bytes the size of the disk allows between two checkpoints. */
    long getMaxCheckpointBytes();

    /** Returns a recent measurement of the disk that holds both stores. */
    DiskSpace getDiskSpace();
}
