package io.arcstore.storage.encoding;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.Random;

/**
 * Removes private text from the samples of a dictionary, which outlives them and so would break the erasure deadline. A string
 * or a number stays only if {@link #MIN_ROOT_COUNT} roots have it. In any other, each character is replaced by a random one
 * of its class, which keeps the frequencies that the entropy tables of the dictionary need.
 */
public final class SharedTokenFilter {
    public static final int MIN_ROOT_COUNT = 5;
    private static final int COUNT_BITS = 3;
    private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;

    /** Bounds the heap. Further tokens count as private. */
    private static final int SAMPLE_BYTES_PER_TOKEN = 32;

    private static final byte[] LETTERS_BY_FREQUENCY =
            "aaabccddeeeefghhiiijkllmnnnoooppqrrrssstttuuvwxyz".getBytes(US_ASCII);

    /** For the hash of each token, the index of the last root that has it, and then the number of such roots. */
    private final Long2IntOpenHashMap occurrences = new Long2IntOpenHashMap();

    private final Random random = new Random(1);

    private interface TokenConsumer {
        void accept(long hash, int start, int end);
    }

    private SharedTokenFilter() {}

    /** Changes the JSON texts of {@code roots} in place. No root may occur twice. */
    public static void scramblePrivateTokens(List<List<byte[]>> roots) {
        SharedTokenFilter filter = new SharedTokenFilter();
        long sampleBytes = roots.stream()
                .flatMap(List::stream)
                .mapToLong(json -> json.length)
                .sum();
        for (int rootIndex = 0; rootIndex < roots.size(); rootIndex++) {
            filter.countTokens(roots.get(rootIndex), rootIndex, sampleBytes / SAMPLE_BYTES_PER_TOKEN);
        }
        roots.forEach(root -> root.forEach(filter::scrambleDocument));
    }

    private void countTokens(List<byte[]> root, int rootIndex, long maxTokenCount) {
        for (byte[] json : root) {
            forEachToken(json, (hash, _, _) -> {
                int occurrence = occurrences.get(hash);
                if (occurrence == 0 ? occurrences.size() < maxTokenCount : occurrence >>> COUNT_BITS != rootIndex) {
                    occurrences.put(
                            hash, rootIndex << COUNT_BITS | Math.min(MIN_ROOT_COUNT, (occurrence & COUNT_MASK) + 1));
                }
            });
        }
    }

    private void scrambleDocument(byte[] json) {
        forEachToken(json, (hash, start, end) -> {
            if ((occurrences.get(hash) & COUNT_MASK) < MIN_ROOT_COUNT) {
                for (int index = start; index < end; index++) {
                    json[index] = drawReplacement(json[index]);
                }
            }
        });
    }

    private byte drawReplacement(byte character) {
        if (isDigit(character)) {
            return (byte) ('0' + random.nextInt(10));
        }
        if (character < 0) {
            return (byte) (0x80 + random.nextInt(0x80));
        }
        if (!Character.isLetter(character)) {
            return character;
        }
        byte letter = LETTERS_BY_FREQUENCY[random.nextInt(LETTERS_BY_FREQUENCY.length)];
        return Character.isUpperCase(character) ? (byte) Character.toUpperCase(letter) : letter;
    }

    private static void forEachToken(byte[] json, TokenConsumer consumer) {
        for (int start = 0; start < json.length; ) {
            int end = start + 1;
            if (json[start] == '"') {
                while (end < json.length && json[end] != '"') {
                    end += json[end] == '\\' ? 2 : 1;
                }
                end = Math.min(end + 1, json.length);
            } else if (isDigit(json[start])) {
                while (end < json.length && (isDigit(json[end]) || json[end] == '.')) {
                    end++;
                }
            } else {
                start = end;
                continue;
            }
            consumer.accept(Hashing.xxh3_64().hashBytesToLong(json, start, end - start), start, end);
            start = end;
        }
    }

    private static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }
}
