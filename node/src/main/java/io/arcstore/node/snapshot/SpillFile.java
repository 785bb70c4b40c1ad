package io.arcstore.node.snapshot;

import io.arcstore.protocol.wire.Codec;
import io.arcstore.raft.LogSlice;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.UnreadableEntryException;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.ErasureDeadline;
import io.arcstore.storage.api.TemporaryFile;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Holds the commands of the oldest entries of one log, which a replica that is behind has yet to receive. */
final class SpillFile implements AutoCloseable {
    private static final int SLICE_BYTES = 256 << 10;
    private static final Codec<LogSlice> CODEC = Codec.of(LogSlice.class);

    /** The commands include the text of documents that have since been deleted. */
    private static final long MAX_AGE_NANOS = ErasureDeadline.DURATION.toNanos() / 2;

    private final TemporaryFile file;
    private final LongSupplier nanoClock;
    private final long creationNanos;
    private boolean hasFailed;
    private long byteCount;
    private long lastReadAddress;
    private @Nullable LogSlice lastReadSlice;

    SpillFile(TemporaryFile file, LongSupplier nanoClock) {
        this.file = file;
        this.nanoClock = nanoClock;
        creationNanos = nanoClock.getAsLong();
    }

    /** Returns false once the file is damaged, too old or has exhausted a quota, so that its entries must be compacted. */
    boolean isUsable() {
        return !hasFailed && nanoClock.getAsLong() - creationNanos < MAX_AGE_NANOS;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Moves the next slice of {@code log} to the file. Returns false if the disk refuses it, or if none ends by {@code appliedIndex}. */
    boolean spillSlice(RaftLog log, long appliedIndex) {
        long previousIndex = log.getSpilledIndex();
        if (previousIndex >= appliedIndex) {
            return false;
        }
        LogSlice slice =
                log.getSlice(previousIndex, Math.min(SLICE_BYTES, log.getByteCount(previousIndex, appliedIndex)));
        byte[] record = CODEC.encode(slice);
        OptionalLong address = file.appendRecord(record);
        if (address.isPresent()) {
            byteCount += record.length;
            log.spillCommands(slice, address.getAsLong(), this::readSlice);
        }
        hasFailed |= address.isEmpty();
        return address.isPresent();
    }

    @Override
    public void close() {
        file.close();
    }

    private LogSlice readSlice(long address) {
        if (lastReadSlice == null || address != lastReadAddress) {
            try {
                lastReadSlice = CODEC.decode(file.readRecord(address));
            } catch (DamagedDataException damage) {
                hasFailed = true;
                throw new UnreadableEntryException(damage);
            }
            lastReadAddress = address;
        }
        return lastReadSlice;
    }
}
