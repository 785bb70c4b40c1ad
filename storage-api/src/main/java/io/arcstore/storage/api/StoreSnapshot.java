package io.arcstore.storage.api;

/** A fixed state of the store, for reading a whole arc. Its reads yield to other reads and bypass the block cache. */
public interface StoreSnapshot extends StoreReader {
    /** Releases the snapshot once the reads already started have finished. */
    void close();
}
