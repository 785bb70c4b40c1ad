package io.arcstore.bench;

import picocli.CommandLine.Option;

/** The options of the {@link GiantSellerScenario}. Not modified after parsing. */
final class GiantSellerSettings {
    @Option(
            names = "--giant-seller",
            paramLabel = "ORDERS",
            description =
                    "Grow the top seller by this many orders under traffic, check how it splits, then delete them.")
    int orderCount;

    @Option(names = "--growth-rate", paramLabel = "R", description = "With --giant-seller: new orders per second.")
    int ordersPerSecond = 10_500;

    void validate() {
        BenchSettings.requireRange("--giant-seller", orderCount, 0, 100_000_000);
        BenchSettings.requireRange("--growth-rate", ordersPerSecond, 1, BenchSettings.MAX_RATE);
    }
}
