package io.arcstore.bench;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.bench.driver.Driver;
import io.arcstore.bench.driver.TransactionDriver;
import io.arcstore.bench.workload.Root;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckoutMixTest {
    private final StringWriter progress = new StringWriter();

    /** What the database does with every tenth checkout. */
    enum Fault {
        REFUSED,
        TIMED_OUT_BEFORE_COMMIT,
        TIMED_OUT_AFTER_COMMIT,
        STOCK_TAKEN_TWICE,
        STOCK_NOT_TAKEN,
        SHOPPER_ORDER_LOST,
        TIMED_OUT_WITHOUT_SHOPPER_ORDER,
        TIMED_OUT_WITHOUT_STOCK
    }

    @ParameterizedTest
    @CsvSource({"REFUSED", "TIMED_OUT_BEFORE_COMMIT", "TIMED_OUT_AFTER_COMMIT"})
    void failedCheckoutIsAnErrorButNoWrongAnswer(Fault fault) throws Exception {
        Report report = runBenchmark(new FaultyDriver(fault), "--top-seller-rate 1000");

        assertThat(report.wrongAnswerCount()).as("%s", progress).isZero();
        assertThat(report.measurement().errorCount()).isPositive();
        Map<String, Report.Latency> operations = report.measurement().operations();
        assertThat(operations.get("top_seller_order").count()).isBetween(900L, 1100L);
        assertThat(operations.get("top_seller_page").count()).isBetween(70L, 140L);
        assertThat(operations.get("checkout").count()).isPositive();
    }

    @ParameterizedTest
    @CsvSource({
        "STOCK_TAKEN_TWICE, items after a checkout",
        "STOCK_NOT_TAKEN, items after a checkout",
        "SHOPPER_ORDER_LOST, is missing",
        "TIMED_OUT_WITHOUT_SHOPPER_ORDER, unlike its copy in users/",
        "TIMED_OUT_WITHOUT_STOCK, items for"
    })
    void partialCheckoutIsAWrongAnswer(Fault fault, String message) throws Exception {
        assertThat(runBenchmark(new FaultyDriver(fault), "--verify all").wrongAnswerCount())
                .isPositive();
        assertThat(progress.toString()).contains(message);
    }

    @Test
    void shardsOfOneDatabaseWriteOnlyTheirOwnRoots() throws Exception {
        FaultyDriver driver = new FaultyDriver(Fault.REFUSED);
        for (String shard : List.of("0/2", "1/2")) {
            Set<Root> previousRoots = Set.copyOf(driver.checkoutRoots);
            driver.checkoutRoots.clear();

            Report report = runBenchmark(driver, "--verify all --shard " + shard);

            assertThat(report.wrongAnswerCount()).as("%s", progress).isZero();
            assertThat(driver.checkoutRoots).isNotEmpty().noneMatch(previousRoots::contains);
        }
    }

    @Test
    void databaseWithoutTransactionsIsRefused() {
        assertThatThrownBy(() -> runBenchmark(new MemoryDriver(), "--verify all"))
                .hasMessage("--mix transactions cannot measure memory");
    }

    private Report runBenchmark(Driver driver, String options) throws InterruptedException {
        var settings = BenchSettings.parse(
                ("--mix transactions --rate 3000 --duration 1 --warmup 0 --shoppers 40 " + options).split(" "));
        return new Benchmark(driver, settings, new PrintWriter(progress)).run();
    }

    private static final class FaultyDriver extends MemoryDriver implements TransactionDriver {
        private final Fault periodicFault;
        private final Map<Root, Long> stockCounts = new HashMap<>();
        private final Set<Root> checkoutRoots = new HashSet<>();
        private int checkoutCount;

        FaultyDriver(Fault periodicFault) {
            this.periodicFault = periodicFault;
        }

        @Override
        public synchronized CompletableFuture<?> setStock(Root seller, long count) {
            return completedFuture(stockCounts.put(seller, count));
        }

        @Override
        public synchronized CompletableFuture<Long> readStock(Root seller) {
            return completedFuture(stockCounts.get(seller));
        }

        @Override
        public synchronized CompletableFuture<Long> executeCheckout(Checkout checkout) {
            checkoutRoots.addAll(List.of(checkout.shopper(), checkout.seller()));
            if (++checkoutCount % 10 != 0) {
                return completedFuture(applyCheckout(checkout, 1, true));
            }
            return switch (periodicFault) {
                case REFUSED -> failedFuture(new RejectedExecutionException());
                case TIMED_OUT_BEFORE_COMMIT -> failedFuture(new TimeoutException());
                case TIMED_OUT_AFTER_COMMIT -> timeOut(applyCheckout(checkout, 1, true));
                case STOCK_TAKEN_TWICE -> completedFuture(applyCheckout(checkout, 2, true));
                case STOCK_NOT_TAKEN -> completedFuture(applyCheckout(checkout, 0, true));
                case SHOPPER_ORDER_LOST -> completedFuture(applyCheckout(checkout, 1, false));
                case TIMED_OUT_WITHOUT_SHOPPER_ORDER -> timeOut(applyCheckout(checkout, 1, false));
                case TIMED_OUT_WITHOUT_STOCK -> timeOut(applyCheckout(checkout, 0, true));
            };
        }

        private long applyCheckout(Checkout checkout, long itemCount, boolean storesShopperOrder) {
            var _ = putAll(checkout.seller(), List.of(checkout.sellerOrder()));
            if (storesShopperOrder) {
                var _ = checkout.deletesCart()
                        ? checkOut(checkout.shopper(), checkout.shopperOrder())
                        : putAll(checkout.shopper(), List.of(checkout.shopperOrder()));
            }
            return stockCounts.merge(checkout.seller(), -itemCount, Long::sum);
        }

        private static CompletableFuture<Long> timeOut(long remainingCount) {
            return failedFuture(new TimeoutException("no result with the stock " + remainingCount));
        }
    }
}
