package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.LatencySamples.formatPercentiles;
import static io.arcstore.verification.simulation.environment.EventQueue.MICROSECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.protocol.CounterValue;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Router;
import io.arcstore.routing.Subring;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.ClientProcess;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.NetworkConditions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Measures the pages and orders of a seller with four stripes on 12 nodes in three zones, while leaders of the stripes are slow or
 * lost. Times are simulated: they count network, disk and timer delays, and no CPU time. See journal/split-root-leaders.md.
 */
final class SplitRootMeasurement {
    private static final String SELLER = "sellers/7";
    private static final String ORDERS = SELLER + "/orders";
    private static final List<Subring> PAGE = List.of(
            Subring.ofDocument("profile"), Subring.of("orders").withLimit(10).withDescendingOrder());
    private static final int CLIENT_COUNT = 100;
    private static final int PHASE_SECONDS = 30;
    private static final int ROTATION_SECONDS = 3;
    private static final int SELLER_PAGE_RATE = 100;
    private static final int ORDER_RATE = 700;
    private static final int OTHER_WRITE_RATE = 300;
    private static final int REQUEST_RATE = 5000;
    private static final long PAGE_BUDGET_NANOS = 30 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final Environment environment;
    private final Consumer<String> output;
    private final List<ClientProcess> clients;
    private final List<Long> sellerPageNanos = new ArrayList<>();
    private final List<Long> orderNanos = new ArrayList<>();
    private final List<Long> otherPageNanos = new ArrayList<>();
    private final List<Long> otherWriteNanos = new ArrayList<>();
    private long nextOrderId;

    SplitRootMeasurement(long seed, Consumer<String> output) {
        this.environment = Environment.create(seed, null);
        this.cluster = SimulatedCluster.initialize(
                environment, ClusterConfig.of(12, ClusterConfig.PLANNED_ARCS).withZoneCount(3));
        this.output = output;
        this.clients = Stream.generate(() -> cluster.createClient().getProcess())
                .limit(CLIENT_COUNT)
                .toList();
    }

    void runPhases() {
        cluster.awaitHealthy();
        cluster.getNetwork().setConditions(new NetworkConditions(1800 * MICROSECOND, 0, 0, 0.02, 6 * MILLISECOND));
        runLoad(5);
        measurePhase("split", () -> {
            cluster.getOperator().requestStripeSplit(ORDERS, 4);
            runLoad(PHASE_SECONDS);
        });
        measurePhase("no fault", () -> runLoad(PHASE_SECONDS));
        for (SlowNodeFault fault : SlowNodeFault.values()) {
            measurePhase(
                    fault.name().toLowerCase(Locale.ROOT),
                    () -> runLoadWithFault(fault, List.of(getStripeLeader()), PHASE_SECONDS));
            runLoad(20);
        }
        measureZoneLoss();
        measurePhase(
                "rotating delay",
                () -> environment
                        .random()
                        .drawElements(cluster.getNodeIds(), PHASE_SECONDS / ROTATION_SECONDS)
                        .forEach(nodeId -> runLoadWithFault(SlowNodeFault.DELAY, List.of(nodeId), ROTATION_SECONDS)));
        runLoad(PHASE_SECONDS);
        measurePhase(
                "all starved", () -> runLoadWithFault(SlowNodeFault.STARVED_CPU, cluster.getNodeIds(), PHASE_SECONDS));
    }

    private void measureZoneLoss() {
        String zone = getZone(getStripeLeader());
        List<String> lostIds = cluster.getNodeIds().stream()
                .filter(nodeId -> getZone(nodeId).equals(zone))
                .toList();
        List<String> otherIds = Stream.concat(
                        cluster.getNodeIds().stream(), clients.stream().map(ClientProcess::getId))
                .filter(hostId -> !lostIds.contains(hostId))
                .toList();
        Runnable repair = cluster.getNetwork().partition(lostIds, otherIds, false);
        measurePhase("zone loss", () -> runLoad(PHASE_SECONDS));
        repair.run();
        measurePhase("zone return", () -> runLoad(PHASE_SECONDS));
    }

    private String getZone(String nodeId) {
        return Objects.requireNonNull(cluster.getTopology().findMember(nodeId)).zone();
    }

    private String getStripeLeader() {
        long arcId = cluster.getInspector().getArc(ORDERS + "/" + nextOrderId).id();
        return Objects.requireNonNull(cluster.getInspector().findLeader(arcId));
    }

    private void runLoadWithFault(SlowNodeFault fault, List<String> nodeIds, int seconds) {
        List<Runnable> repairs = nodeIds.stream()
                .map(nodeId -> fault.injectInto(cluster, nodeId, environment.random()))
                .toList();
        runLoad(seconds);
        repairs.forEach(Runnable::run);
    }

    private void runLoad(int seconds) {
        for (int count = 0; count < seconds * REQUEST_RATE; count++) {
            Router router = environment.random().drawElement(clients).getRouter();
            String shopper = "users/" + environment.random().nextInt(1_000_000);
            int draw = environment.random().nextInt(REQUEST_RATE);
            if (draw < SELLER_PAGE_RATE) {
                sendRead(router, SELLER, sellerPageNanos);
            } else if (draw < SELLER_PAGE_RATE + ORDER_RATE) {
                sendWrite(router, ORDERS + "/" + nextOrderId++, orderNanos);
            } else if (draw < SELLER_PAGE_RATE + ORDER_RATE + OTHER_WRITE_RATE) {
                sendWrite(router, shopper + "/profile", otherWriteNanos);
            } else {
                sendRead(router, shopper, otherPageNanos);
            }
            cluster.runFor(SECOND / REQUEST_RATE);
        }
    }

    private void sendRead(Router router, String root, List<Long> latenciesNanos) {
        router.read(root, PAGE, 5 * SECOND, createRecorder(latenciesNanos), _ -> countFailure());
    }

    private void sendWrite(Router router, String coordinate, List<Long> latenciesNanos) {
        Operation put = Operation.put(coordinate, "1".getBytes(StandardCharsets.UTF_8));
        router.write(List.of(put), 5 * SECOND, createRecorder(latenciesNanos)::accept, _ -> countFailure());
    }

    private void countFailure() {
        environment.coverage().increment("failed_calls");
    }

    private <T> Consumer<T> createRecorder(List<Long> latenciesNanos) {
        long startNanos = environment.events().getNanos();
        return _ -> latenciesNanos.add(environment.events().getNanos() - startNanos);
    }

    private void measurePhase(String name, Runnable phase) {
        List.of(sellerPageNanos, orderNanos, otherPageNanos, otherWriteNanos).forEach(List::clear);
        environment.events().renewEventLimit();
        long electionCount = countElections();
        phase.run();
        output.accept(String.format(
                Locale.ROOT,
                "%-14s seller pages %s, %3d above budget; orders %s; other pages %s, writes %s; %3d elections; %d failed calls so far",
                name,
                formatPercentiles(sellerPageNanos),
                sellerPageNanos.stream()
                        .filter(nanos -> nanos > PAGE_BUDGET_NANOS)
                        .count(),
                formatPercentiles(orderNanos),
                formatPercentiles(otherPageNanos),
                formatPercentiles(otherWriteNanos),
                countElections() - electionCount,
                environment.coverage().getCount("failed_calls")));
    }

    private long countElections() {
        return cluster.getNodes().stream()
                .flatMap(node -> node.getProcess().getStatus().counters().stream())
                .filter(counter -> counter.name().equals("leaderships_gained"))
                .mapToLong(CounterValue::value)
                .sum();
    }
}
