package io.arcstore.bench.checkout;

import io.arcstore.bench.driver.Peer;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code arcstore bench checkout}. */
@Command(
        name = "checkout",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description = "Measures checkouts on a local cluster or on PostgreSQL, and leaves their orders there."
                + " Fails if a call fails, an item is oversold, or the stock and the orders differ.")
public final class CheckoutCommand implements Callable<Integer> {
    @Spec
    private @Nullable CommandSpec spec;

    @Option(names = "--directory", paramLabel = "D", description = "The directory of a local cluster.")
    private Path directory = ClusterFile.DEFAULT_DIRECTORY;

    @Option(names = "--peer", paramLabel = "D", description = "Measure the PostgreSQL of scripts/peers instead.")
    private @Nullable Path peerDirectory;

    @Option(names = "--cart", paramLabel = "NAME", description = "One of ${COMPLETION-CANDIDATES}.")
    private Cart cart = Cart.ONE_ITEM;

    @Option(names = "--buyers", paramLabel = "N", description = "Concurrent checkouts.")
    private int buyerCount = 100;

    @Option(names = "--stripes", paramLabel = "N", description = "Split the orders of the first seller into N stripes.")
    private int stripeCount;

    @Option(
            names = "--sold-out-rate",
            paramLabel = "R",
            description = "Further checkouts per second for a sold-out item of the first seller.")
    private int soldOutRate;

    @Option(names = "--seconds", paramLabel = "S", description = "The duration of the measurement.")
    private int seconds = 10;

    @Option(names = "--warmup", paramLabel = "S", description = "Seconds of checkouts before it.")
    private int warmupSeconds = 10;

    @Option(names = "--connections", paramLabel = "N", description = "The pool for PostgreSQL.")
    private int connectionCount = 8;

    @Option(names = "--commit-delay", paramLabel = "MICROS", description = "That setting of PostgreSQL.")
    private int commitDelayMicros;

    @Override
    public Integer call() throws IOException {
        if (Math.min(buyerCount, Math.min(seconds, connectionCount)) < 1
                || Math.min(Math.min(stripeCount, soldOutRate), Math.min(warmupSeconds, commitDelayMicros)) < 0) {
            throw new ParameterException(
                    Objects.requireNonNull(spec).commandLine(),
                    "--buyers, --seconds and --connections must be positive, and no other number negative");
        }
        try (Shop shop = openShop("sale" + System.currentTimeMillis())) {
            Sale sale = new Sale(shop, cart, buyerCount);
            if (stripeCount > 0 && shop instanceof ArcstoreShop arcstore) {
                arcstore.splitSeller(0, stripeCount);
            }
            sale.prepareSale();
            sale.measureCheckouts(Duration.ofSeconds(warmupSeconds), soldOutRate);
            Sale.Measurement result = sale.measureCheckouts(Duration.ofSeconds(seconds), soldOutRate);
            sale.checkInventory();
            System.out.printf(
                    Locale.ROOT,
                    "%-10s %-14s %-26s %6.0f checkouts/s, p50 %5.1f p99 %6.1f ms, CPU %5.0f us%n",
                    peerDirectory == null ? "arcstore" : "postgresql",
                    cart,
                    (peerDirectory == null ? stripeCount + " stripes" : connectionCount + " connections")
                            + (soldOutRate == 0 ? "" : ", " + soldOutRate + "/s fail"),
                    result.checkoutsPerSecond(),
                    result.p50Millis(),
                    result.p99Millis(),
                    result.cpuMicrosPerCheckout());
        }
        return ExitCode.OK;
    }

    private Shop openShop(String name) throws IOException {
        if (peerDirectory != null) {
            return new PostgresqlShop(Peer.readFrom(peerDirectory), name, connectionCount, commitDelayMicros);
        }
        ClusterFile cluster = ClusterFile.load(directory);
        return new ArcstoreShop(
                ArcstoreClient.connect(cluster.toClientOptions(directory, cluster.token())), cluster, name);
    }
}
