package io.arcstore.storage.documents;

import io.arcstore.model.Limits;
import io.arcstore.storage.common.RocksErrors;
import io.arcstore.storage.encoding.KeySpan;
import io.arcstore.storage.encoding.RecordCodec;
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

    /** The position of a key relative to a boundary. An accepted key can stand for the boundary. */
    private enum ProbeResult {
        BEFORE,
        AFTER,
        ACCEPTED
    }

    private interface Prober {
        ProbeResult probeKey(byte[] key) throws RocksDBException;
    }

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
            byte[] failureStart = findStartOfFailure(start);
            skippedSpans.add(new KeySpan(KeySpan.isBefore(failureStart, target) ? failureStart : start, target));
            // The search has moved the iterator.
            seekReadableKey(target);
            return;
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
        return isInSpan(target) ? attemptMove(() -> iterator.seek(target)) : null;
    }

    private @Nullable Failure attemptMove(Runnable move) throws RocksDBException {
        cancellationCheck.run();
        try {
            move.run();
            iterator.status();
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
     * Skips the absent keys from {@code start} that belong to the intact block before the damage. A forward seek fails there too, so
     * the marks of adjacent blocks on different replicas would otherwise overlap.
     */
    private byte[] findStartOfFailure(byte[] start) throws RocksDBException {
        return isProvenEmpty(start, start)
                ? findBoundary(start, probe -> isProvenEmpty(start, probe) ? ProbeResult.BEFORE : ProbeResult.AFTER)
                : start;
    }

    private boolean isProvenEmpty(byte[] firstKey, byte[] lastKey) throws RocksDBException {
        return isInSpan(lastKey)
                && attemptMove(() -> iterator.seekForPrev(lastKey)) == null
                && (!iterator.isValid() || KeySpan.isBefore(keyReader.apply(iterator), firstKey));
    }

    /**
     * Returns the successor of the greatest key whose seek has the {@code failure} of {@code start}. If the
     * next block is damaged too, any key in that one will do.
     */
    private byte[] findEndOfFailure(byte[] start, Failure failure) throws RocksDBException {
        return findBoundary(start, probe -> {
            Failure probeFailure = attemptSeek(probe);
            if (probeFailure != null && probeFailure.isBlockAfter(failure)) {
                return ProbeResult.ACCEPTED;
            }
            return failure.equals(probeFailure) ? ProbeResult.BEFORE : ProbeResult.AFTER;
        });
    }

    /** Returns the first key that is not before the boundary, found byte by byte. {@code start} must be before it. */
    private static byte[] findBoundary(byte[] start, Prober prober) throws RocksDBException {
        byte[] lowKey = start;
        for (int index = 0; index < MAX_PROBE_BYTES; index++) {
            int lowByte = index < lowKey.length ? Byte.toUnsignedInt(lowKey[index]) : -1;
            int highByte = 256;
            // The first probe settles each byte of a common prefix.
            for (int probeByte = lowByte + 1; lowByte + 1 < highByte; probeByte = (lowByte + highByte) / 2) {
                byte[] probe = Arrays.copyOf(lowKey, index + 1);
                probe[index] = (byte) probeByte;
                switch (prober.probeKey(probe)) {
                    case BEFORE -> {
                        lowByte = probeByte;
                        lowKey = probe;
                    }
                    case AFTER -> highByte = probeByte;
                    case ACCEPTED -> {
                        return probe;
                    }
                }
            }
            if (lowByte < 0) {
                return RecordCodec.getSuccessor(lowKey);
            }
        }
        return getPrefixEnd(lowKey);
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
