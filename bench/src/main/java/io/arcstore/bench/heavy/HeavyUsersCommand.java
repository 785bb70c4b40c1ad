package io.arcstore.bench.heavy;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code arcstore bench heavy-users}. */
@Command(
        name = "heavy-users",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Measures shoppers' pages beside each heavy user of the same Java client or gateway, on a local"
                + " cluster. Leaves about 200 MB of documents in it. Fails if a page fails or p99 exceeds 15 ms.")
public final class HeavyUsersCommand implements Callable<Integer> {
    private static final double PAGE_BUDGET_MILLIS = 15;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** How long the pages continue after a heavy user has stopped, because its work may remain in the nodes. */
    private static final int TAIL_SECONDS = 2;

    @Option(names = "--directory", paramLabel = "D", description = "The directory of a local cluster.")
    private Path directory = ClusterFile.DEFAULT_DIRECTORY;

    @Option(names = "--users", split = ",", paramLabel = "NAME", description = "The heavy users, one at a time.")
    private List<HeavyUser> users = List.of(HeavyUser.values());

    @Option(names = "--interfaces", split = ",", paramLabel = "NAME", description = "The interfaces to measure.")
    private List<ApiKind> apiKinds = List.of(ApiKind.values());

    @Option(names = "--rate", paramLabel = "R", description = "Pages per second.")
    private int pageRate = 1000;

    @Option(names = "--seconds", paramLabel = "S", description = "How long each heavy user runs.")
    private int seconds = 20;

    @Option(names = "--warmup", paramLabel = "S", description = "Seconds of pages before the first row.")
    private int warmupSeconds = 30;

    private enum ApiKind {
        JAVA,
        HTTP
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterFile cluster = ClusterFile.load(directory);
        boolean isWithinBudget = true;
        try (ArcstoreClient client = ArcstoreClient.connect(cluster.toClientOptions(directory, cluster.token()))) {
            ShopperLoad shoppers = new ShopperLoad(client);
            users.forEach(user -> user.loadDocuments(client));
            for (ApiKind kind : apiKinds) {
                try (HttpTarget http = new HttpTarget(URI.create(cluster.gateway()), cluster.token())) {
                    Target target = kind == ApiKind.HTTP ? http : new JavaTarget(client);
                    shoppers.sendRequests(target, pageRate, warmupSeconds, new Outcomes(), new Outcomes());
                    for (HeavyUser user : users) {
                        if (user != HeavyUser.STALLED_READ || kind == ApiKind.HTTP) {
                            isWithinBudget &= measurePages(shoppers, user, kind, target);
                        }
                    }
                }
            }
        }
        return isWithinBudget ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    /** Prints one row, and returns whether the pages were within their budget. */
    private boolean measurePages(ShopperLoad shoppers, HeavyUser user, ApiKind kind, Target target)
            throws InterruptedException {
        Outcomes pages = new Outcomes();
        Outcomes writes = new Outcomes();
        Outcomes heavyRequests = new Outcomes();
        long startNanos = System.nanoTime();
        long endNanos = startNanos + TimeUnit.SECONDS.toNanos(seconds);
        List<Thread> threads = new ArrayList<>();
        for (int index = 0; index < user.threadCount; index++) {
            int threadIndex = index;
            threads.add(Thread.ofPlatform().start(() -> {
                while (System.nanoTime() - endNanos < 0) {
                    if (!heavyRequests.recordRequest(System.nanoTime(), () -> user.sendRequest(target, threadIndex))) {
                        LockSupport.parkNanos(RETRY_DELAY_NANOS);
                    }
                }
            }));
        }
        shoppers.sendRequests(target, pageRate, seconds + TAIL_SECONDS, pages, writes);
        for (Thread thread : threads) {
            if (user == HeavyUser.STALLED_READ) {
                thread.interrupt();
            }
            thread.join();
        }
        System.out.printf(
                Locale.ROOT,
                "%-12s %-4s  pages p50 %5.1f p99 %6.1f p99.9 %6.1f ms, failed %s;  writes p99 %6.1f ms, failed %s;"
                        + "  heavy %.1f/s, p50 %.0f ms, failed %s%n",
                user,
                kind,
                pages.getPercentileMillis(50),
                pages.getPercentileMillis(99),
                pages.getPercentileMillis(99.9),
                pages.getFailureCounts(),
                writes.getPercentileMillis(99),
                writes.getFailureCounts(),
                heavyRequests.getSuccessCount() * 1e9 / (System.nanoTime() - startNanos),
                heavyRequests.getPercentileMillis(50),
                heavyRequests.getFailureCounts());
        return pages.getFailureCounts().isEmpty() && pages.getPercentileMillis(99) <= PAGE_BUDGET_MILLIS;
    }
}
