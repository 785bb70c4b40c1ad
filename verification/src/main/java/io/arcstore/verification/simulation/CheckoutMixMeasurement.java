package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.LatencySamples.formatPercentiles;
import static io.arcstore.verification.simulation.environment.EventQueue.MICROSECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.routing.Operation;
import io.arcstore.routing.Router;
import io.arcstore.routing.Subring;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.EventLoop;
import io.arcstore.verification.simulation.environment.NetworkConditions;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the pages and checkouts of a seller with four stripes on 12 nodes. Times are simulated: they count network, disk and timer
 * delays, and no CPU time. See journal/checkout-speed.md.
 */
final class CheckoutMixMeasurement {
    private static final String SELLER = "sellers/7";
    private static final String ORDERS = SELLER + "/orders";
    private static final byte[] ORDER = "1".getBytes(UTF_8);
    private static final List<Subring> PAGE = List.of(
            Subring.ofDocument("profile"), Subring.of("orders").withLimit(10).withDescendingOrder());
    private static final int CLIENT_COUNT = 24;
    private static final int ITEM_COUNT = 100;
    private static final int CHECKOUT_RATE = 5000;
    private static final int CHECKOUTS_PER_PAGE = 10;
    private static final int MEASUREMENT_SECONDS = 2;
    private static final long TIMEOUT_NANOS = 5 * SECOND;

    private static final List<String> COUNTERS = List.of(
            "snapshot_reads",
            "snapshot_read_conflicts",
            "partition_validations",
            "cross_arc_reads",
            "forwarded_steps",
            "leaderships_gained",
            "transaction_restarts");

    private final Environment environment;
    private final SimulatedCluster cluster;
    private final List<Router> routers;
    private final List<Long> pageNanos = new ArrayList<>();
    private final List<Long> checkoutNanos = new ArrayList<>();
    private final boolean isNoisy;
    private long nextOrderId;
    private int failureCount;

    CheckoutMixMeasurement(long seed, boolean isNoisy) {
        this.isNoisy = isNoisy;
        this.environment = Environment.create(seed, null);
        this.cluster = SimulatedCluster.initialize(environment, ClusterConfig.of(12, ClusterConfig.PLANNED_ARCS));
        this.routers = Stream.generate(() -> cluster.createClient().getProcess().getRouter())
                .limit(CLIENT_COUNT)
                .toList();
    }

    /** Returns one line of results for a mean round trip of about {@code roundTripMicros}. */
    String measureLatencies(long roundTripMicros) {
        cluster.awaitHealthy();
        cluster.createClient().put(SELLER + "/profile", "1").awaitValue();
        runLoad(100, 2);
        cluster.getOperator().requestStripeSplit(ORDERS, 4);
        cluster.getNetwork().setConditions(new NetworkConditions(roundTripMicros * MICROSECOND, 0, 0, 0, 0));
        runLoad(100, 20);
        if (isNoisy) {
            cluster.getNetwork()
                    .setConditions(new NetworkConditions(roundTripMicros * MICROSECOND, 0, 0, 0.05, 30 * MILLISECOND));
            for (SimulatedNode node : cluster.getNodes()) {
                node.getProcess().getDisk().setMaxLatency(20 * MILLISECOND);
                node.getProcess().getLoop().setUtilization(0.6);
                stallRepeatedly(node.getProcess().getLoop());
            }
        }
        runLoad(CHECKOUT_RATE, isNoisy ? 3 : 1);
        pageNanos.clear();
        checkoutNanos.clear();
        failureCount = 0;
        List<Long> initialCounts = COUNTERS.stream().map(this::sumCounter).toList();
        runLoad(CHECKOUT_RATE, MEASUREMENT_SECONDS);
        return String.format(
                Locale.ROOT,
                "round trip %.1f ms: seller pages %s; checkouts %s, %d per second; %d failed calls; %s",
                roundTripMicros / 1000.0,
                formatPercentiles(pageNanos),
                formatPercentiles(checkoutNanos),
                checkoutNanos.size() / MEASUREMENT_SECONDS,
                failureCount,
                IntStream.range(0, COUNTERS.size())
                        .mapToObj(index -> COUNTERS.get(index) + " "
                                + (sumCounter(COUNTERS.get(index)) - initialCounts.get(index)))
                        .collect(Collectors.joining(", ")));
    }

    /** Withholds about half of the time in short stalls, and adds one of 300 ms every 10 s. */
    private void stallRepeatedly(EventLoop loop) {
        long stallNanos = environment.random().nextInt(1000) == 0
                ? 300 * MILLISECOND
                : environment.random().nextLong(0, 10 * MILLISECOND);
        loop.stallFor(stallNanos);
        environment
                .events()
                .schedule(stallNanos + environment.random().nextLong(0, 10 * MILLISECOND), () -> stallRepeatedly(loop));
    }

    private long sumCounter(String name) {
        return cluster.getNodeIds().stream()
                .flatMap(nodeId -> cluster.getNode(nodeId).getProcess().getStatus().counters().stream())
                .filter(counter -> counter.name().equals(name))
                .mapToLong(counter -> counter.value())
                .sum();
    }

    private void runLoad(int checkoutRate, int seconds) {
        environment.events().renewEventLimit();
        for (int index = 0; index < seconds * checkoutRate; index++) {
            sendCheckout();
            if (environment.random().nextInt(CHECKOUTS_PER_PAGE) == 0) {
                drawRouter().read(SELLER, PAGE, TIMEOUT_NANOS, createRecorder(pageNanos), _ -> failureCount++);
            }
            cluster.runFor(SECOND / checkoutRate);
        }
    }

    private void sendCheckout() {
        long orderId = nextOrderId++;
        String shopper = "users/" + environment.random().nextInt(1_000_000);
        String stock = SELLER + "/items/" + environment.random().nextInt(ITEM_COUNT);
        List<Operation> operations = List.of(
                Operation.put(shopper + "/orders/" + orderId, ORDER).ifAbsent().withIdempotencyKey("order-" + orderId),
                Operation.put(ORDERS + "/" + orderId, ORDER).ifAbsent(),
                Operation.increment(stock, "/stock", -1).createIfAbsent());
        drawRouter().executeTransaction(operations, TIMEOUT_NANOS, createRecorder(checkoutNanos), _ -> failureCount++);
    }

    private Router drawRouter() {
        return environment.random().drawElement(routers);
    }

    private <T> Consumer<T> createRecorder(List<Long> latenciesNanos) {
        long startNanos = environment.events().getNanos();
        return _ -> latenciesNanos.add(environment.events().getNanos() - startNanos);
    }
}
