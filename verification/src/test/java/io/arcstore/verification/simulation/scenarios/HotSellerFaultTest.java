package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.NetworkConditions;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random checkouts, pages and other writes of a striped seller under faults, at rates at which pages read at snapshots and a busy decider groups
 * its steps. The general seeds rarely reach either. The history checker has the verdict.
 */
class HotSellerFaultTest extends TransactionScenario {

    private static final List<SubringQuery> PAGE =
            List.of(SubringQuery.ofDescendants(SELLER_ORDERS, 1, 3, true), SubringQuery.ofDocument(STOCK));
    private static final int FIRST_ORDER_ID = 1000;
    private static final int PHASE_COUNT = 6;
    private static final int STEPS_PER_PHASE = 60;

    private int nextOrderId = FIRST_ORDER_ID;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("arcstore.test.hot-seller-seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void historyIsLinearizable(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        client.put(STOCK, formatCounter(100_000)).awaitValue();
        client.put(SELLER_ORDERS + "/" + nextOrderId++, OLD_VALUE).awaitValue();
        operator.requestStripeSplit(SELLER_ORDERS, 2).awaitValue();
        cluster.runFor(SECOND);
        List<SimulatedClient> readers =
                List.of(createClientOf(cluster.getNodeIds().toArray(String[]::new)), client);
        cluster.getNetwork().setConditions(new NetworkConditions(MILLISECOND, 0, 0.01, 0.03, 30 * MILLISECOND));

        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            boolean isBusy = phase == 0 || random.nextBoolean();
            cluster.getNodes().forEach(node -> node.getProcess().getLoop().setUtilization(isBusy ? 0.6 : 0));
            double otherWriteShare = phase == 0 ? 0 : random.nextDouble(0.15);
            List<Reply<?>> replies = new ArrayList<>();
            int faultStep = phase == 0 ? -1 : random.nextInt(STEPS_PER_PHASE);
            for (int step = 0; step < STEPS_PER_PHASE; step++) {
                replies.add(sendWrite(random, random.nextDouble() < otherWriteShare ? random.nextInt(6) : -1));
                replies.add(readers.get(random.nextInt(readers.size())).read(PAGE));
                if (step == faultStep) {
                    injectFault(random);
                }
                // Bounds the concurrency for the checker.
                cluster.runFor(random.nextLong(6 * MILLISECOND));
                cluster.waitUntil("few calls are pending", () -> {
                    replies.removeIf(Reply::isDone);
                    return replies.size() < 12;
                });
            }
            healCluster();
            replies.forEach(Reply::awaitCompletion);
            if (phase == 0) {
                assertThat(sumCounters("snapshot_reads")).isGreaterThan(STEPS_PER_PHASE);
                assertThat(sumCounters("forwarded_step_groups")).isPositive();
            }
            cluster.awaitHealthy();
        }
        cluster.getNetwork().setConditions(NetworkConditions.HEALTHY);
    }

    /** A {@code kind} outside 0 to 5 is a checkout. */
    private Reply<?> sendWrite(RandomGenerator random, int kind) {
        int orderId = nextOrderId++;
        String recentOrder = SELLER_ORDERS + "/" + Math.max(FIRST_ORDER_ID, orderId - 1 - random.nextInt(12));
        String value = createValue(orderId);
        return switch (kind) {
            case 0 -> client.put(recentOrder, value);
            case 1 -> client.delete(recentOrder);
            case 2 -> client.put(SELLER_ORDERS + "/" + orderId, value);
            case 3 -> sendTransaction(Mutation.put(recentOrder, value), createIncrement(STOCK, -1));
            case 4 -> sendTransaction(Mutation.delete(recentOrder), createIncrement(STOCK, -1));
            case 5 ->
                sendTransaction(
                        Mutation.put(SELLER + "/billing", value),
                        Mutation.put(SELLER_ORDERS + "/" + orderId, value).withIfAbsent());
            default ->
                client.executeTransaction(
                        List.of(
                                Mutation.put(ORDERS + "/" + orderId, value).withIfAbsent(),
                                Mutation.put(SELLER_ORDERS + "/" + orderId, value)
                                        .withIfAbsent(),
                                createIncrement(STOCK, -1)),
                        "order-" + orderId);
        };
    }

    private void injectFault(RandomGenerator random) {
        Arc arc = inspector.getArc(random.nextBoolean() ? STOCK : SELLER_ORDERS + "/" + nextOrderId);
        String ownerId = arc.owners().get(random.nextInt(arc.owners().size()));
        SimulatedNode leader = cluster.getNode(Objects.requireNonNullElse(inspector.findLeader(arc.id()), ownerId));
        switch (random.nextInt(6)) {
            case 0 -> leader.kill();
            case 1 -> leader.cutPower();
            case 2 -> enableUntilHealed(leader::setPaused);
            case 3 -> isolateNodes(leader.getId());
            case 4 -> operator.requestLeader(arc.id(), ownerId);
            default -> operator.requestRangeSplit(SELLER + "/products/" + random.nextInt(1000));
        }
    }
}
