package io.arcstore.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Pre-rendered pieces of JSON: a product catalog, addresses, names and sentences of skewed pseudo-words. Documents
 * are concatenated from them, which is fast enough to regenerate every document that a page returns.
 */
final class Fragments {
    private static final int POOL_SIZE = 8192;
    private static final String CONSONANTS = "bcdfghklmnnprrssttvw";
    private static final String VOWELS = "aaeeeiioou";

    final byte[][] names;
    final byte[][] sentences;
    final byte[][] addresses;
    final byte[][] products;
    final byte[][] statuses = encode("placed", "paid", "packed", "shipped", "delivered", "delivered", "returned");
    final byte[][] currencies = encode("EUR", "EUR", "USD", "USD", "GBP", "SEK", "JPY");
    final byte[][] locales = encode("en-US", "en-GB", "de-DE", "fr-FR", "sv-SE", "ja-JP", "es-MX");
    final byte[][] paymentMethods = encode("credit_card", "debit_card", "wallet", "invoice", "bank_transfer");

    private final SplittableRandom random;
    private final String[] words;

    Fragments(long seed) {
        random = new SplittableRandom(seed);
        words = Stream.generate(this::createWord).limit(POOL_SIZE).toArray(String[]::new);
        names = createPool(() -> createWord() + " " + createWord());
        sentences = createPool(() -> createPhrase(5 + random.nextInt(8)) + ". ");
        addresses = createPool(() -> "{\"street\":\"" + random.nextInt(1, 400) + " " + createPhrase(2)
                + "\",\"city\":\"" + createPhrase(1) + "\",\"postal_code\":\"" + random.nextInt(10_000, 100_000)
                + "\",\"country\":\"" + words[random.nextInt(20)] + "\"}");
        products = createPool(() -> "{\"sku\":\"" + Long.toString(random.nextLong(1L << 50), 36) + "\",\"title\":\""
                + createPhrase(3 + random.nextInt(5)) + "\",\"category\":\"" + words[random.nextInt(60)]
                + "\",\"seller\":" + random.nextInt(3_000_000) + ",\"unit_price_cents\":"
                + (random.nextInt(200) * 100 + 99) + ",\"quantity\":");
    }

    private String createWord() {
        var word = new StringBuilder();
        for (int syllableCount = 2 + random.nextInt(3); syllableCount > 0; syllableCount--) {
            word.append(CONSONANTS.charAt(random.nextInt(CONSONANTS.length())));
            word.append(VOWELS.charAt(random.nextInt(VOWELS.length())));
        }
        return word.toString();
    }

    /** Draws words with a probability of about 1/rank, as in natural text. */
    private String createPhrase(int wordCount) {
        var phrase = new String[wordCount];
        Arrays.setAll(phrase, _ -> words[(int) StrictMath.pow(words.length, random.nextDouble()) - 1]);
        return String.join(" ", phrase);
    }

    private static byte[][] createPool(Supplier<String> factory) {
        return encode(Stream.generate(factory).limit(POOL_SIZE).toArray(String[]::new));
    }

    private static byte[][] encode(String... texts) {
        return Arrays.stream(texts).map(text -> text.getBytes(US_ASCII)).toArray(byte[][]::new);
    }
}
