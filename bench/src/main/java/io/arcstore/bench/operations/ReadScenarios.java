package io.arcstore.bench.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.routing.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The rows of multi-gets, counts and scans. They write only below names that start with {@code prefix}, and keep their documents. */
record ReadScenarios(JavaApi java, CommandApi command, String prefix) {
    static final String IS_OPEN = "[{\"field\":\"/status\",\"op\":\"eq\",\"value\":\"open\"}]";

    private static final int ORDERS_PER_OPEN_ORDER = 10;
    private static final int ORDERS_PER_SCANNED_ROOT = 10;

    void addScenarios(Map<String, Supplier<Scenario>> scenarios) {
        for (int count : List.of(1, 10, 30, 1000)) {
            scenarios.put((count == 1 ? "single-get " : "multi-get ") + count, () -> createGet(count));
        }
        // A scan passes all roots, so the small one precedes the large data.
        scenarios.put("scan 10", () -> createScan(10));
        for (int count : List.of(10, 100_000, 1_000_000)) {
            scenarios.put("count " + count, () -> createCount(count));
        }
        scenarios.put("scan 1000000", () -> createScan(1_000_000));
    }

    private Scenario createGet(int count) {
        IntFunction<String> coordinateFactory = index -> prefix + "-products/" + index;
        List<String> coordinates =
                IntStream.range(0, count).mapToObj(coordinateFactory).toList();
        return createScenario(count, coordinateFactory, api -> {
            if (count == 1) {
                api.getDocument(coordinates.getFirst());
            } else {
                Scenarios.requireCount(api.getDocuments(coordinates), count);
            }
        });
    }

    private Scenario createCount(int count) {
        String orders = prefix + "-sellers/" + count + "/orders";
        return createScenario(
                count,
                index -> orders + "/" + index,
                api -> Scenarios.requireCount(api.countOpenOrders(orders), count / ORDERS_PER_OPEN_ORDER));
    }

    private Scenario createScan(int count) {
        String collection = prefix + "-users-" + count;
        return createScenario(
                count,
                index -> collection + "/" + index / ORDERS_PER_SCANNED_ROOT + "/" + index,
                api -> Scenarios.requireCount(api.scanDocuments(collection + "/*/*"), count));
    }

    private Scenario createScenario(int orderCount, IntFunction<String> coordinateFactory, Scenario.Step action) {
        if (java.client().get(coordinateFactory.apply(orderCount - 1)).isEmpty()) {
            try {
                command.importRecords(CommandApi.formatRecords(IntStream.range(0, orderCount)
                        .mapToObj(index -> Operation.put(coordinateFactory.apply(index), createOrder(index)))
                        .toList()));
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
        return new Scenario(false, Scenario.NO_STEP, action, Scenario.NO_STEP);
    }

    /** Returns about 330 bytes. */
    private static byte[] createOrder(int orderId) {
        RandomGenerator random = new SplittableRandom(orderId);
        StringJoiner items = new StringJoiner(",");
        for (int index = 0; index < 4; index++) {
            int sku = random.nextInt(4000);
            items.add("{\"sku\":\"" + sku + "\",\"title\":\"Product " + sku + "\",\"count\":" + random.nextInt(1, 13)
                    + ",\"price\":" + sku % 50 + ".95}");
        }
        return ("{\"id\":" + orderId + ",\"shopper\":\"" + random.nextInt(1_000_000) + "\",\"time\":"
                        + (1_700_000_000 + 7 * orderId) + ",\"status\":\""
                        + (orderId % ORDERS_PER_OPEN_ORDER == 0 ? "open" : "shipped") + "\",\"items\":[" + items + "]}")
                .getBytes(UTF_8);
    }
}
