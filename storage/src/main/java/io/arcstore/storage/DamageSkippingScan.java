package io.arcstore.storage;

import io.arcstore.model.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractRocksIterator;
import org.rocksdb.RocksDBException;

/**
 * Visits the keys of a span in ascending order, and continues after each damaged block. RocksDB does not say which keys
 * such a block covers, but every seek into it fails with the same message, so a binary search finds its end.
 */
final class DamageSkippingScan<I extends AbstractRocksIterator<?>> implements AutoCloseable {
    /** Longer than any document key. */
    private static final int MAX_PROBE_BYTES = 2 * Limits.MAX_COORDINATE_BYTES;

    private static final Pattern BLOCK_LOCATION = Pattern.compile("offset ([0-9]+) (?:size|len) ([0-9]+)");
    private static final int BLOCK_TRAILER_BYTES = 5;

    private final Supplier<I> iteratorFactory;
    private final Function<I, byte[]> keyReader;
    private final KeySpan span;
    private final Runnable cancellationCheck;
    private final List<KeySpan> skippedSpans = new ArrayList<>();
    private final Set<String> failedTableNames = new HashSet<>();
    private I iterator;
    private byte @Nullable [] key;

    /** The bytes that a seek could not read. {@code source} has the table or, if the offsets are unknown, the message. */
    private record Failure(String source, long startOffset, long endOffset) {
        static Failure parseFailure(RocksDBException exception) {
            String message = String.valueOf(exception.getMessage());
            Matcher location = BLOCK_LOCATION.matcher(message);
            if (!location.find()) {
                return new Failure(message, 0, 0);
            }
            long offset = Long.parseLong(location.group(1));
            return new Failure(
                    RocksErrors.findTableNames(exception).toString(),
                    offset,
                    offset + Long.parseLong(location.group(2)));
        }

        boolean isBlockAfter(Failure other) {
            return source.equals(other.source)
                    && startOffset > other.startOffset
                    && startOffset <= other.endOffset + BLOCK_TRAILER_BYTES;
        }
    }

    /** @param cancellationCheck runs at each step, and may throw */
    DamageSkippingScan(
            Supplier<I> iteratorFactory, Function<I, byte[]> keyReader, KeySpan span, Runnable cancellationCheck) {
        this.iteratorFactory = iteratorFactory;
        this.keyReader = keyReader;
        this.span = span;
        this.cancellationCheck = cancellationCheck;
        iterator = iteratorFactory.get();
    }

    void seekToFirst() throws RocksDBException {
        seekReadableKey(span.start());
    }

    /** Returns an iterator at {@link #getKey}. */
    I getIterator() {
        return iterator;
    }

    /** Returns the current key, or null at the end. */
    byte @Nullable [] getKey() {
        return key;
    }

    /** Returns the unreadable spans before the current key, in ascending order. */
    List<KeySpan> getSkippedSpans() {
        return skippedSpans;
    }

    Set<String> getFailedTableNames() {
        return failedTableNames;
    }

    void advance() throws RocksDBException {
        cancellationCheck.run();
        if (key != null) {
            iterator.next();
            if (iterator.isValid()) {
                readKey();
            } else {
                seekReadableKey(RecordCodec.getSuccessor(key));
            }
        }
    }

    @Override
    public void close() {
        iterator.close();
    }

    private void seekReadableKey(byte[] start) throws RocksDBException {
        byte[] target = start;
        for (Failure failure; (failure = attemptSeek(target)) != null; ) {
            target = findEndOfFailure(target, failure);
        }
        if (!Arrays.equals(target, start)) {
            skippedSpans.add(new KeySpan(start, target));
        }
        key = null;
        if (isInSpan(target) && iterator.isValid()) {
            readKey();
        }
    }

    private void readKey() {
        byte[] found = keyReader.apply(iterator);
        key = isInSpan(found) ? found : null;
    }

    private boolean isInSpan(byte[] candidate) {
        return KeySpan.isBefore(candidate, span.end());
    }

    /** Returns the damaged block that a seek meets, or null if it succeeds or is outside the span. */
    private @Nullable Failure attemptSeek(byte[] target) throws RocksDBException {
        cancellationCheck.run();
        try {
            if (isInSpan(target)) {
                iterator.seek(target);
                iterator.status();
            }
            return null;
        } catch (RocksDBException exception) {
            RocksErrors.throwUnlessDamage(exception);
            // A failed iterator can repeat its error in an intact block.
            iterator.close();
            iterator = iteratorFactory.get();
            failedTableNames.addAll(RocksErrors.findTableNames(exception));
            return Failure.parseFailure(exception);
        }
    }

    /**
     * Returns the successor of the greatest key whose seek has the {@code failure} of {@code start}, found byte by byte. If the
     * next block is damaged too, any key in that one will do.
     */
    private byte[] findEndOfFailure(byte[] start, Failure failure) throws RocksDBException {
        byte[] failingKey = start;
        for (int index = 0; index < MAX_PROBE_BYTES; index++) {
            int failingByte = index < failingKey.length ? Byte.toUnsignedInt(failingKey[index]) : -1;
            int passingByte = 256;
            // The first probe settles each byte of a common prefix.
            for (int probeByte = failingByte + 1;
                    failingByte + 1 < passingByte;
                    probeByte = (failingByte + passingByte) / 2) {
                byte[] probe = Arrays.copyOf(failingKey, index + 1);
                probe[index] = (byte) probeByte;
                Failure probeFailure = attemptSeek(probe);
                if (probeFailure != null && probeFailure.isBlockAfter(failure)) {
                    return probe;
                }
                if (failure.equals(probeFailure)) {
                    failingByte = probeByte;
                    failingKey = probe;
                } else {
                    passingByte = probeByte;
                }
            }
            if (failingByte < 0) {
                return RecordCodec.getSuccessor(failingKey);
            }
        }
        return getPrefixEnd(failingKey);
    }

    /** Returns the smallest key above all that start with {@code prefix}. */
    private static byte[] getPrefixEnd(byte[] prefix) {
        int length = prefix.length;
        while (prefix[length - 1] == (byte) 0xFF) {
            length--;
        }
        byte[] end = Arrays.copyOf(prefix, length);
        end[length - 1]++;
        return end;
    }
}
