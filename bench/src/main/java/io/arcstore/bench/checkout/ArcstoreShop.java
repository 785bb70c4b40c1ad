package io.arcstore.bench.checkout;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.bench.driver.ProcessCpu;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.routing.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A sale in a local cluster, under two collections of its own. Each checkout has an idempotency key. */
final class ArcstoreShop implements Shop {
    private static final byte[] ORDER = ORDER_JSON.getBytes(UTF_8);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final ArcstoreClient client;
    private final ClusterFile cluster;
    private final String sellers;
    private final String shoppers;

    ArcstoreShop(ArcstoreClient client, ClusterFile cluster, String name) {
        this.client = client;
        this.cluster = cluster;
        this.sellers = name + "-sellers";
        this.shoppers = name + "-shoppers";
    }

    /** Returns once the orders of the seller are spread over {@code stripeCount} partitions. */
    void splitSeller(int sellerId, int stripeCount) {
        ControllerRequest request = new ControllerRequest.SplitRoot(
                sellers + "/" + sellerId + "/orders", new ControllerRequest.Stripes(stripeCount));
        while (!client.callController(request, CALL_TIMEOUT)
                .requireType(ControllerResponse.SplitProgress.class)
                .isComplete()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    @Override
    public void addItems(List<Item> items, long stockCount) {
        byte[] json = ("{\"count\":" + stockCount + ",\"initial\":" + stockCount + "}").getBytes(UTF_8);
        client.batch(items.stream()
                .map(item -> Operation.put(getStockCoordinate(item), json))
                .toList());
    }

    @Override
    public CompletableFuture<Boolean> checkOut(long orderId, List<Item> items) {
        List<Operation> operations = new ArrayList<>();
        for (Item item : items) {
            operations.add(
                    Operation.increment(getStockCoordinate(item), "/count", -1).withMin(0));
            operations.add(Operation.put(sellers + "/" + item.sellerId() + "/orders/" + orderId, ORDER)
                    .ifAbsent());
        }
        operations.add(Operation.put(shoppers + "/" + orderId % SHOPPER_COUNT + "/orders/" + orderId, ORDER)
                .ifAbsent());
        operations.set(0, operations.getFirst().withIdempotencyKey("order-" + orderId));
        return client.executeTransactionAsync(operations).handle((_, failure) -> {
            if (failure == null
                    || (failure instanceof ArcstoreException refusal
                            && refusal.getCode() == ErrorCode.CONDITION_FAILED)) {
                return failure == null;
            }
            throw new CompletionException(failure);
        });
    }

    @Override
    public Inventory readInventory() {
        Map<Item, Long> soldCounts = new HashMap<>();
        AtomicLong sellerOrderCount = new AtomicLong();
        AtomicLong shopperOrderCount = new AtomicLong();
        client.export(sellers, document -> {
            String[] segments = document.getPath().split("/", -1);
            if (segments[2].equals("orders")) {
                sellerOrderCount.incrementAndGet();
                return;
            }
            JsonNode stock = JsonMapper.shared().readTree(document.getJson());
            long soldCount =
                    stock.required("initial").asLong() - stock.required("count").asLong();
            if (soldCount != 0) {
                soldCounts.put(new Item(Integer.parseInt(segments[1]), Integer.parseInt(segments[3])), soldCount);
            }
        });
        client.export(shoppers, _ -> shopperOrderCount.incrementAndGet());
        return new Inventory(soldCounts, sellerOrderCount.get(), shopperOrderCount.get());
    }

    @Override
    public Map<String, Long> getCpuNanos() {
        return ProcessCpu.getCpuNanos(cluster.nodes().stream().flatMap(node -> ProcessHandle.of(node.pid()).stream()));
    }

    @Override
    public void close() {
        client.close();
    }

    private String getStockCoordinate(Item item) {
        return sellers + "/" + item.sellerId() + "/stock/" + item.itemId();
    }
}
