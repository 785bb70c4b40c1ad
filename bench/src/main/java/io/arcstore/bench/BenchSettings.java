package io.arcstore.bench;

import io.arcstore.bench.workload.Dataset;
import io.arcstore.bench.workload.Mix;
import io.arcstore.bench.workload.Shard;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options of a run that apply to every database. Not modified after parsing. */
public final class BenchSettings {
    /** Which roots the final pass reads back. */
    enum Verification {
        WRITTEN,
        ALL,
        NONE
    }

    static final int MAX_RATE = 10_000_000;

    private static final int MAX_TOP_SELLER_RATE = 50_000;
    private static final int MAX_SECONDS = 86_400;

    @Option(
            names = "--rate",
            paramLabel = "R",
            description = "Page reads per second over all shards; writes per second with --mix write-only.")
    int rate = 5000;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Length of the measurement.")
    int durationSeconds = 30;

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "Traffic before the measurement.")
    int warmupSeconds = 10;

    @Option(names = "--window", paramLabel = "SECONDS", description = "Length of a latency window.")
    int windowSeconds = 10;

    @Option(names = "--shoppers", paramLabel = "N", description = "Shoppers; there are 3 sellers for every 40.")
    int shopperCount = 20_000;

    @Option(names = "--seed", paramLabel = "S", description = "Determines the documents and the request schedule.")
    long seed = 1;

    @Option(names = "--schedule-seed", paramLabel = "S", description = "Replaces --seed for the request schedule.")
    private @Nullable Long scheduleSeed;

    @Option(names = "--mix", paramLabel = "MIX", description = "marketplace, transactions, read-only or write-only.")
    private String mix = "marketplace";

    @Option(
            names = "--top-seller-share",
            paramLabel = "FRACTION",
            description = "The top seller's share of writes and of seller pages.")
    double topSellerShare = 0.3;

    @Option(
            names = "--top-seller-rate",
            paramLabel = "R",
            description =
                    "Instead of a share, give the top seller R orders per second and their share of pages, beside --rate.")
    int topSellerRate;

    @Option(names = "--top-seller-orders", paramLabel = "N", description = "Preloaded orders of the top seller.")
    int topSellerOrderCount = 1000;

    @Option(names = "--order-ids", paramLabel = "ORDER", description = "The top seller's ids: increasing or random.")
    private String orderIds = "increasing";

    @Option(names = "--small-documents", description = "Reduce every document to about 100 bytes.")
    private boolean hasSmallDocuments;

    @Option(
            names = "--window-log",
            paramLabel = "FILE",
            description = "Append each window's histograms, for 'bench merge'.")
    @Nullable
    Path windowLogFile;

    @Option(names = "--shard", paramLabel = "I/N", description = "Use only the roots whose index modulo N is I.")
    private String shard = "0/1";

    @Option(
            names = "--interleaved-load",
            description = "Load each order by itself, among the orders of all other roots.")
    boolean interleavesLoad;

    @Option(
            names = "--disk-statistics",
            paramLabel = "FILE",
            description = "Report the reads in a Linux block device's statistics, such as /sys/block/sda/stat.")
    @Nullable
    Path diskStatisticsFile;

    @Option(names = "--skip-load", description = "Use the data that an earlier run with this seed loaded.")
    boolean skipsLoad;

    @Option(names = "--verify", paramLabel = "ROOTS", description = "Roots to read back: written, all or none.")
    private String verification = "written";

    @Option(
            names = "--find-max-rate",
            description = "Starting at --rate, search for the highest rate with p99 <= 15 ms and no error.")
    boolean findsMaxRate;

    /**
     * Parses the options of {@code arcstore bench}, such as {@code "--rate", "2000"}; the others keep their defaults.
     *
     * @throws IllegalArgumentException if a value is out of range
     */
    public static BenchSettings parse(String... arguments) {
        BenchSettings settings = CommandLine.populateCommand(new BenchSettings(), arguments);
        settings.validate();
        return settings;
    }

    void validate() {
        requireRange("--rate", rate, 1, MAX_RATE);
        requireRange("--duration", durationSeconds, 1, MAX_SECONDS);
        requireRange("--warmup", warmupSeconds, 0, MAX_SECONDS);
        requireRange("--window", windowSeconds, 1, MAX_SECONDS);
        requireRange("--shoppers", shopperCount, getShard().count(), 1_000_000_000);
        requireRange("--top-seller-share", topSellerShare, 0, 1);
        requireRange("--top-seller-orders", topSellerOrderCount, 0, 100_000_000);
        if (findsMaxRate && getShard().count() > 1) {
            throw new IllegalArgumentException("--find-max-rate cannot be combined with --shard " + shard);
        }
        requireRange("--top-seller-rate", topSellerRate, 0, MAX_TOP_SELLER_RATE);
        if (topSellerRate > 0 && getMix() == Mix.READ_ONLY) {
            throw new IllegalArgumentException("--top-seller-rate cannot be combined with --mix read-only");
        }
        if (getMix() == Mix.TRANSACTIONS
                && getDataset().getSellerCount() <= getShard().count()) {
            throw new IllegalArgumentException("--mix transactions with --shard " + shard + " needs more than "
                    + getShard().count() + " sellers; raise --shoppers");
        }
        getDataset();
        getVerification();
        var _ = sampleDiskReads();
    }

    /** Returns the settings of another trial on the same data, without a warm-up. */
    BenchSettings deriveTrial(int trialSeconds, Mix trialMix, double trialTopSellerShare) {
        var derived = new BenchSettings();
        derived.durationSeconds = trialSeconds;
        derived.warmupSeconds = 0;
        derived.windowSeconds = windowSeconds;
        derived.shard = shard;
        derived.windowLogFile = windowLogFile;
        derived.mix = toChoice(trialMix);
        derived.topSellerShare = trialTopSellerShare;
        return derived;
    }

    Dataset getDataset() {
        boolean hasRandomOrderIds = parseChoice("--order-ids", orderIds, OrderIds.class) == OrderIds.RANDOM;
        return new Dataset(seed, shopperCount, topSellerOrderCount, hasRandomOrderIds, hasSmallDocuments);
    }

    long getScheduleSeed() {
        return scheduleSeed == null ? seed : scheduleSeed;
    }

    Optional<DiskReads> sampleDiskReads() {
        return Optional.ofNullable(diskStatisticsFile).map(DiskReads::readFrom);
    }

    Mix getMix() {
        return parseChoice("--mix", mix, Mix.class);
    }

    Shard getShard() {
        return Shard.parse(shard);
    }

    Verification getVerification() {
        return parseChoice("--verify", verification, Verification.class);
    }

    /** Returns the constant whose name is {@code value} in upper case with underscores. */
    static <E extends Enum<E>> E parseChoice(String option, String value, Class<E> type) {
        var names = Arrays.stream(type.getEnumConstants())
                .map(BenchSettings::toChoice)
                .toList();
        if (!names.contains(value)) {
            throw new IllegalArgumentException(option + " must be one of " + names + ", got " + value);
        }
        return type.getEnumConstants()[names.indexOf(value)];
    }

    private static String toChoice(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    static void requireRange(String option, Number value, int minimum, int maximum) {
        if (!(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
            throw new IllegalArgumentException(option + " must be " + minimum + " to " + maximum + ", got " + value);
        }
    }

    private enum OrderIds {
        INCREASING,
        RANDOM
    }
}
