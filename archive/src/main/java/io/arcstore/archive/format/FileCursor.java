package io.arcstore.archive.format;

import io.arcstore.archive.store.ObjectStore;
import io.arcstore.model.Interval;
import io.arcstore.protocol.ArchiveFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the records of one file that can affect an interval. It fetches only their blocks, and holds no resource. One thread uses it. */
public final class FileCursor<R> {
    /** A file up to this size is fetched whole, which saves the round trip for its index. */
    private static final int SMALL_FILE_BYTES = 128 << 10;

    private static final int MAX_FETCH_BYTES = 2 << 20;

    private final ObjectStore store;
    private final BlockCodec blockCodec;
    private final RecordKind<R, ?> kind;
    private final ArchiveFile file;
    private final Interval interval;
    private @Nullable Deque<BlockIndex.Block> remainingBlocks;
    private byte[] fetched = {};
    private int fetchedOffset;

    FileCursor(ObjectStore store, BlockCodec blockCodec, RecordKind<R, ?> kind, ArchiveFile file, Interval interval) {
        this.store = store;
        this.blockCodec = blockCodec;
        this.kind = kind;
        this.file = file;
        this.interval = interval;
    }

    /** Returns the next records, about 256 KiB of them, or an empty list at the end. After an exception it can be called again. */
    public List<R> readNextRecords() throws IOException {
        if (remainingBlocks == null) {
            remainingBlocks = new ArrayDeque<>(listOverlappingBlocks());
        }
        List<R> records = List.of();
        while (records.isEmpty() && !remainingBlocks.isEmpty()) {
            BlockIndex.Block last = remainingBlocks.getLast();
            records = readBlock(kind, remainingBlocks.getFirst(), last.offset() + last.length());
            remainingBlocks.removeFirst();
        }
        return records;
    }

    private List<BlockIndex.Block> listOverlappingBlocks() throws IOException {
        if (!file.extent().interval().overlaps(interval)) {
            return List.of();
        }
        if (file.byteCount() <= SMALL_FILE_BYTES) {
            fetchRange(0, file.byteCount());
        }
        byte[] bytes = readBytes(file.indexOffset(), file.byteCount() - file.indexOffset(), file.byteCount());
        return blockCodec.decodeBlock(BlockIndex.CODEC, bytes, file.name(), file.indexOffset()).blocks().stream()
                .filter(block -> block.interval().overlaps(interval))
                .toList();
    }

    private <B> List<R> readBlock(RecordKind<R, B> typedKind, BlockIndex.Block block, int endOffset)
            throws IOException {
        byte[] bytes = readBytes(block.offset(), block.length(), endOffset);
        List<R> records = typedKind
                .recordsGetter()
                .apply(blockCodec.decodeBlock(typedKind.codec(), bytes, file.name(), block.offset()));
        return interval.encloses(block.interval())
                ? records
                : records.stream()
                        .filter(record -> kind.intervalGetter().apply(record).overlaps(interval))
                        .toList();
    }

    /** Reads ahead as far as {@code endOffset}. */
    private byte[] readBytes(int offset, int length, int endOffset) throws IOException {
        if (offset < fetchedOffset || offset + length > fetchedOffset + fetched.length) {
            fetchRange(offset, Math.max(length, Math.min(MAX_FETCH_BYTES, endOffset - offset)));
        }
        return Arrays.copyOfRange(fetched, offset - fetchedOffset, offset - fetchedOffset + length);
    }

    private void fetchRange(int offset, int length) throws IOException {
        byte[] bytes = store.readRange(file.name(), offset, length);
        if (bytes.length != length) {
            throw new DamagedArchiveException(file.name(), "it ends before byte " + (offset + length));
        }
        fetched = bytes;
        fetchedOffset = offset;
    }
}
