package io.arcstore.storage;

import io.arcstore.model.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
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

    /** A failing disk can return other bytes each time. */
    private static final Pattern CHECKSUM_VALUE = Pattern.compile("= [0-9]+");

    private final Supplier<I> iteratorFactory;
    private final Function<I, byte[]> keyReader;
    private final KeySpan span;
    private final Runnable cancellationCheck;
    private final List<KeySpan> skippedSpans = new ArrayList<>();
    private I iterator;
    private byte @Nullable [] key;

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
        for (String failure; (failure = attemptSeek(target)) != null; ) {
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

    /** Returns a description of the damaged block that a seek meets, or null if it succeeds or is outside the span. */
    private @Nullable String attemptSeek(byte[] target) throws RocksDBException {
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
            return CHECKSUM_VALUE
                    .matcher(String.valueOf(exception.getMessage()))
                    .replaceAll("");
        }
    }

    /** Returns the successor of the greatest key whose seek has the {@code failure} of {@code start}, found byte by byte. */
    private byte[] findEndOfFailure(byte[] start, String failure) throws RocksDBException {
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
                if (failure.equals(attemptSeek(probe))) {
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
