package io.arcstore.bench;

import io.arcstore.bench.Report.Measurement;
import io.arcstore.bench.Report.SearchStep;
import io.arcstore.bench.driver.ArcstoreDriver;
import io.arcstore.bench.driver.Driver;
import io.arcstore.bench.workload.Mix;
import io.arcstore.bench.workload.Root;
import io.arcstore.client.ArcstoreClient;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** One run of the marketplace workload: the load, one trial or a rate search, and the final pass. */
public final class Benchmark {
    private static final double LATENCY_BUDGET_MS = 15;
    /** A rate fails above this write p99, or a database could serve pages cheaply by queueing the writes. */
    private static final double WRITE_BACKLOG_LIMIT_MS = 500;

    private final BenchSettings settings;
    private final PrintWriter progress;
    private final Marketplace marketplace;
    private final BulkRunner runner;
    private final SplittableRandom random;
    private final List<SearchStep> searchSteps = new ArrayList<>();

    Benchmark(Driver driver, BenchSettings settings, PrintWriter progress) {
        this.settings = settings;
        this.progress = new PrintWriter(progress, true);
        this.runner = new BulkRunner(this.progress);
        this.random = new SplittableRandom(settings.getScheduleSeed());
        this.marketplace = Marketplace.create(driver, settings, this.progress);
    }

    /**
     * Runs the workload through {@code client}, which stays open, and writes progress lines to {@code progress}.
     *
     * @throws BenchException if the load or the final pass fails
     */
    public static Report run(ArcstoreClient client, BenchSettings settings, PrintWriter progress)
            throws InterruptedException {
        var driver = new ArcstoreDriver(
                List.of(client), null, settings.getDataset(), () -> ArcstoreDriver.fetchCpuNanos(client));
        return new Benchmark(driver, settings, progress).run();
    }

    Report run() throws InterruptedException {
        var loader = new Loader(marketplace, settings.getShard(), runner);
        if (settings.skipsLoad) {
            loader.requireLoadedDataset();
        } else if (settings.interleavesLoad) {
            loader.loadDatasetInterleaved();
        } else {
            loader.loadDataset();
        }
        Checkouts checkouts = marketplace.checkouts();
        if (checkouts != null) {
            checkouts.loadStock(runner);
        }
        Measurement measurement = settings.findsMaxRate ? findMaxRate() : runTrial(settings.rate);
        long verifiedRootCount = new FinalPass(marketplace, runner).verifyRoots(selectRootsToVerify());
        if (checkouts != null) {
            checkouts.verifyStock(runner);
        }
        int maxRate = isWithinBudget(measurement) ? measurement.rate() : 0;
        return new Report(
                Report.FORMAT_VERSION,
                marketplace.driver().getName(),
                settings.seed,
                settings.shopperCount,
                marketplace.problems().getWrongAnswerCount(),
                verifiedRootCount,
                settings.findsMaxRate ? maxRate : null,
                measurement,
                searchSteps);
    }

    private Measurement runTrial(int rate) throws InterruptedException {
        return new Trial(marketplace, settings, rate, progress).run(random);
    }

    private Measurement findMaxRate() throws InterruptedException {
        var search = new RateSearch(settings.rate);
        Measurement latest = runTrial(settings.rate);
        Measurement best = latest;
        while (true) {
            boolean hasPassed = isWithinBudget(latest);
            searchSteps.add(new SearchStep(
                    latest.rate(),
                    hasPassed,
                    latest.pageP99Ms(),
                    latest.writeP99Ms(),
                    latest.errorCount(),
                    latest.usage()));
            progress.printf(
                    "rate %,d: %s budget, page p99 %.2f ms, write p99 %.2f ms, %,d errors%n",
                    latest.rate(),
                    hasPassed ? "within" : "over",
                    latest.pageP99Ms(),
                    latest.writeP99Ms(),
                    latest.errorCount());
            if (hasPassed || !isWithinBudget(best)) {
                best = latest;
            }
            OptionalInt nextRate = search.recordTrial(latest.rate(), hasPassed);
            if (nextRate.isEmpty()) {
                return best;
            }
            latest = runTrial(nextRate.getAsInt());
        }
    }

    private boolean isWithinBudget(Measurement measurement) {
        double writeLimitMs = settings.getMix() == Mix.WRITE_ONLY ? LATENCY_BUDGET_MS : WRITE_BACKLOG_LIMIT_MS;
        return measurement.errorCount() == 0
                && measurement.pageP99Ms() <= LATENCY_BUDGET_MS
                && measurement.writeP99Ms() <= writeLimitMs;
    }

    private Stream<Root> selectRootsToVerify() {
        Stream<Root> roots = marketplace.dataset().streamRoots(settings.getShard());
        return switch (settings.getVerification()) {
            case ALL -> roots;
            case WRITTEN -> roots.filter(marketplace.checker()::isWritten);
            case NONE -> Stream.empty();
        };
    }
}
