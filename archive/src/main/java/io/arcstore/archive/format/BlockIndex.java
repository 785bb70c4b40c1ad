package io.arcstore.archive.format;

import io.arcstore.model.Interval;
import io.arcstore.protocol.wire.Codec;
import java.util.List;

/** The last block of a file, which lists the others. */
public record BlockIndex(List<Block> blocks) {
    static final Codec<BlockIndex> CODEC = Codec.of(BlockIndex.class);

    /** {@code interval} encloses what the records of the block affect. */
    public record Block(Interval interval, int offset, int length) {}
}
