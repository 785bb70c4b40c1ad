package io.arcstore.node.wal;

import io.arcstore.node.wal.SharedLog.LogRecord;
import io.arcstore.protocol.wire.Codec;
import io.netty.buffer.ByteBuf;

/** Encodes log records, and decodes those of data directory version 2 as well. */
public final class WalCodec {
    /** The generation of a replica whose creation was not logged, as in data directory version 2. */
    public static final long VERSION_2_GENERATION = 0;

    /** Encodes as a zero byte, with which no arc id starts. */
    private static final long ENVELOPE_MARKER = -1;

    private static final Codec<Envelope> CODEC = Codec.of(Envelope.class);
    private static final Codec<LogRecord> VERSION_2_CODEC = Codec.of(LogRecord.class);

    public record Envelope(long marker, WalRecord content) {}

    private WalCodec() {}

    public static ByteBuf encode(WalRecord record) {
        return CODEC.encodeShared(new Envelope(ENVELOPE_MARKER, record));
    }

    public static WalRecord decode(byte[] bytes) {
        if (bytes[0] == 0) {
            return CODEC.decode(bytes).content();
        }
        LogRecord record = VERSION_2_CODEC.decode(bytes);
        return new WalRecord.EntriesAppended(new ReplicaId(record.arcId(), VERSION_2_GENERATION), record.slice());
    }
}
