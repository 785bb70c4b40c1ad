package io.arcstore.node.snapshot;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts encoded write results into blocks of 1 KiB on average. A boundary depends only on the five longs before it, which is one
 * result. So two replicas have mostly equal blocks of their common results, although one has evicted older ones.
 */
final class ResultBlocks {
    private static final int SHIFT_BITS = Math.ceilDiv(Long.SIZE, 5);
    private static final int MEAN_BLOCK_LONGS = 128;

    private ResultBlocks() {}

    static List<SnapshotItem> splitResults(byte[] results) {
        List<SnapshotItem> blocks = new ArrayList<>();
        ByteBuffer buffer = ByteBuffer.wrap(results);
        long rollingHash = 0;
        int start = 0;
        while (buffer.remaining() >= Long.BYTES) {
            rollingHash = (rollingHash << SHIFT_BITS) + HashCommon.mix(buffer.getLong());
            if (Math.floorMod(HashCommon.murmurHash3(rollingHash), MEAN_BLOCK_LONGS) == 1) {
                blocks.add(new SnapshotItem.ResultBlock(Arrays.copyOfRange(results, start, buffer.position())));
                start = buffer.position();
            }
        }
        if (start < results.length) {
            blocks.add(new SnapshotItem.ResultBlock(Arrays.copyOfRange(results, start, results.length)));
        }
        return blocks;
    }
}
