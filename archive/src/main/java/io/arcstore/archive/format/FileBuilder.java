package io.arcstore.archive.format;

import io.arcstore.archive.store.ObjectStore;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.protocol.ArchiveFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects the compressed blocks of one file in memory, and stores it with one call. One thread uses it. */
public final class FileBuilder<R> {
    /** The records of a block before compression. Restoring one root reads at least one block of each file that it needs. */
    private static final int BLOCK_BYTES = 256 << 10;

    private final ObjectStore store;
    private final BlockCodec blockCodec;
    private final RecordKind<R, ?> kind;
    private final String name;
    private final List<BlockIndex.Block> blocks = new ArrayList<>();
    private final List<R> openRecords = new ArrayList<>();
    private byte[] content = {};
    private int length;
    private int openBytes;
    private long recordCount;
    private long jsonBytes;
    private long lastVersion;

    FileBuilder(ObjectStore store, BlockCodec blockCodec, RecordKind<R, ?> kind, String name) {
        this.store = store;
        this.blockCodec = blockCodec;
        this.kind = kind;
        this.name = name;
    }

    /** Documents must come in the order of their positions, and changes in that of their root hashes. */
    public void addRecord(R record) throws IOException {
        openRecords.add(record);
        openBytes += kind.sizeGetter().applyAsInt(record);
        recordCount++;
        jsonBytes += kind.jsonLengthGetter().applyAsInt(record);
        lastVersion = Math.max(lastVersion, kind.versionGetter().applyAsLong(record));
        if (openBytes >= BLOCK_BYTES) {
            closeBlock(kind);
        }
    }

    /** Returns the size of the blocks that are complete. */
    public int getByteCount() {
        return length;
    }

    public long getJsonBytes() {
        return jsonBytes;
    }

    /** Stores the file, unless it has no record. The arguments are components of the result. */
    public ArchiveFile storeFile(Extent extent, long firstSecond, long endSecond) throws IOException {
        closeBlock(kind);
        int indexOffset = length;
        if (recordCount > 0) {
            appendBytes(blockCodec.encodeBlock(BlockIndex.CODEC, new BlockIndex(blocks), name, indexOffset));
            store.createObject(name, content, length);
        }
        return new ArchiveFile(
                name, extent, firstSecond, endSecond, length, indexOffset, recordCount, jsonBytes, lastVersion);
    }

    private <B> void closeBlock(RecordKind<R, B> typedKind) throws IOException {
        if (openRecords.isEmpty()) {
            return;
        }
        byte[] block = blockCodec.encodeBlock(
                typedKind.codec(), typedKind.blockFactory().apply(openRecords), name, length);
        Interval interval = new Interval(
                kind.intervalGetter().apply(openRecords.getFirst()).start(),
                kind.intervalGetter().apply(openRecords.getLast()).end());
        blocks.add(new BlockIndex.Block(interval, length, block.length));
        appendBytes(block);
        openRecords.clear();
        openBytes = 0;
    }

    private void appendBytes(byte[] bytes) {
        if (length + bytes.length > content.length) {
            content = Arrays.copyOf(content, Math.max(length + bytes.length, length + length / 2));
        }
        System.arraycopy(bytes, 0, content, length, bytes.length);
        length += bytes.length;
    }
}
