package io.arcstore.storage.log;

import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Moves the end of a segment to new blocks, with free space for that part alone.
 *
 * <ol>
 *   <li>The bytes are saved atomically as {@code SEGMENT.OFFSET.LENGTH.tail}.
 *   <li>The segment is truncated at their offset, gets them again, and is extended to its former length.
 *   <li>The saved file is deleted. A start that finds it repeats the second step.
 * </ol>
 */
final class SegmentTail {
    private SegmentTail() {}

    /** Keeps the last whole group of {@code reader} and the rest of the stripe at {@code endOffset}. Later bytes become zeros. */
    static void rewriteTail(SegmentReader reader, long endOffset, DataDisk disk) throws IOException {
        long startOffset = reader.getLastGroupOffset();
        long stripeEndOffset = endOffset + SegmentFormat.getOffset(SegmentFormat.STRIPE_BLOCKS);
        Path tail = Path.of(reader.file + "." + startOffset + "." + reader.fileBytes + ".tail");
        disk.runWithSpace(
                () -> DurableFiles.replaceFile(tail, output -> reader.copyRange(startOffset, stripeEndOffset, output)));
        finishRewrite(reader.file, disk);
    }

    /** Completes a rewrite of {@code lastSegment}, and deletes all saved tails. */
    static void finishRewrite(Path lastSegment, DataDisk disk) throws IOException {
        for (Path tail : DurableFiles.listFiles(lastSegment.resolveSibling("."), "*.segment.*.tail*")) {
            String name = tail.getFileName().toString();
            if (name.matches(lastSegment.getFileName() + "\\.[0-9]+\\.[0-9]+\\.tail")) {
                String[] parts = name.split("\\.", -1);
                disk.runWithSpace(
                        () -> appendTail(lastSegment, tail, Long.parseLong(parts[2]), Long.parseLong(parts[3])));
            }
            Files.delete(tail);
        }
    }

    private static void appendTail(Path segment, Path tail, long offset, long segmentBytes) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
            file.setLength(offset);
            file.getChannel().force(true);
            Files.copy(tail, Channels.newOutputStream(file.getChannel().position(offset)));
            file.setLength(segmentBytes);
            file.getChannel().force(true);
        }
    }
}
