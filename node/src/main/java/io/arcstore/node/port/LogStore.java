package io.arcstore.node.port;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;

/**
 * The write-ahead log that all arcs of a node share: a sequence of opaque records. After a crash it holds a prefix of
 * what was appended that includes everything reported as durable. A failed write or sync stops the node.
 */
public interface LogStore {
    /** Passes each stored record to {@code consumer}, oldest first. It is called once, before any other method. */
    void replay(Consumer<byte[]> consumer);

    /**
     * Appends {@code records}, which are heap buffers that the caller no longer uses. Callbacks run in append order, once
     * these and all earlier records are durable.
     */
    void append(List<ByteBuf> records, Runnable onDurable);

    /** Returns a marker that separates the records appended so far from later ones. */
    long createMarker();

    /** Allows the deletion of the records before {@code marker}. A later replay may still yield a suffix of them. */
    void deleteBefore(long marker);

    /** Returns whether free disk space is below the reserve, so that the node should refuse new data. */
    boolean isDiskFull();
}
