package io.arcstore.storage.log;

import static io.arcstore.storage.log.SegmentFormat.BLOCK_BYTES;

import io.arcstore.storage.api.LogStore.ReplayListener;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads format version 1, which has a checksum for each group header and record, and no parity. */
final class SegmentReaderV1 extends SegmentReader {
    private static final int GROUP_HEADER_BYTES = 20;
    private static final int RECORD_HEADER_BYTES = 8;
    private static final long INVALID = -1;

    SegmentReaderV1(Path file, SegmentHeader header) throws IOException {
        super(file, header);
    }

    @Override
    boolean isKnownDurable(long endOffset) {
        return false;
    }

    /** A bad sector fails {@link #replayGroups}, because this version has no parity. */
    @Override
    boolean isEndUnreadable(long endOffset) {
        return false;
    }

    @Override
    long replayGroups(ReplayListener listener) throws IOException {
        long endOffset = BLOCK_BYTES;
        for (long offset = endOffset; offset < fileBytes; offset = Math.max(endOffset, offset + BLOCK_BYTES)) {
            long payloadBytes = readPayloadLength(offset);
            if (payloadBytes == INVALID) {
                continue;
            }
            if (offset > endOffset) {
                listener.onRecordsLost(describeDamage(endOffset));
                endOffset = offset;
            }
            long payloadOffset = offset + GROUP_HEADER_BYTES;
            if (readRecords(payloadOffset, payloadBytes, (_, _) -> {})
                    && readRecords(payloadOffset, payloadBytes, listener)) {
                endOffset = Math.ceilDiv(payloadOffset + payloadBytes, BLOCK_BYTES) * BLOCK_BYTES;
            }
        }
        return endOffset;
    }

    @Override
    byte[] readRecord(long offset) throws IOException {
        byte[] record = findRecord(offset, fileBytes);
        if (record == null) {
            throw new IOException(describeDamage(offset));
        }
        return record;
    }

    /** Passes on the records of a group up to the first invalid one, and returns whether all are valid. */
    private boolean readRecords(long payloadOffset, long payloadBytes, ReplayListener listener) throws IOException {
        for (long offset = payloadOffset; offset < payloadOffset + payloadBytes; ) {
            byte[] record = findRecord(offset, payloadOffset + payloadBytes);
            if (record == null) {
                return false;
            }
            listener.onRecord(offset, record);
            offset += RECORD_HEADER_BYTES + record.length;
        }
        return true;
    }

    private byte @Nullable [] findRecord(long offset, long limitOffset) throws IOException {
        ByteBuffer recordHeader = readBytes(offset, RECORD_HEADER_BYTES);
        int length = recordHeader.getInt();
        if (length < 0
                || length > Math.min(SegmentFormat.MAX_RECORD_BYTES, limitOffset - offset - RECORD_HEADER_BYTES)) {
            return null;
        }
        byte[] record = readBytes(offset + RECORD_HEADER_BYTES, length).array();
        return recordHeader.getInt() == computeChecksum(offset, length, record) ? record : null;
    }

    private long readPayloadLength(long groupOffset) throws IOException {
        ByteBuffer groupHeader = readBytes(groupOffset, GROUP_HEADER_BYTES);
        long salt = groupHeader.getLong();
        long payloadBytes = groupHeader.getLong();
        return salt == header.salt() && groupHeader.getInt() == computeChecksum(groupOffset, payloadBytes, new byte[0])
                ? payloadBytes
                : INVALID;
    }

    private int computeChecksum(long offset, long length, byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(header.salt())
                .putLong(offset)
                .putLong(length)
                .array());
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
