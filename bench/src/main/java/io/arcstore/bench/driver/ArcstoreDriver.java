package io.arcstore.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.bench.workload.Dataset;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.NodeReport;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Arcstore through Java clients, of which each request takes a random one. Closing the driver leaves them open. */
public final class ArcstoreDriver implements TransactionDriver {
    private static final String CPU_COUNTER = "cpu_nanos";
    private static final String ELECTION_COUNTER = "leaderships_gained";
    private static final String STOCK_FIELD = "/count";
    private static final Subring ORDERS = Subring.of("orders").withDescendingOrder();
    private static final List<Subring> PAGE = List.of(
            Subring.ofDocument(Keys.toPath(Keys.PROFILE)),
            Subring.ofDocument(Keys.toPath(Keys.BILLING)),
            ORDERS.withLimit(Keys.PAGE_ORDER_COUNT));

    private final List<ArcstoreClient> clients;
    private final @Nullable HttpPageReader gateway;
    private final String prefix;
    private final Supplier<Map<String, Long>> cpuNanos;

    /** {@code cpuNanos} supplies the result of {@link #getServerCpuNanos}. Pages use {@code gateway} unless it is null. */
    public ArcstoreDriver(
            List<ArcstoreClient> clients,
            @Nullable HttpPageReader gateway,
            Dataset dataset,
            Supplier<Map<String, Long>> cpuNanos) {
        this.gateway = gateway;
        this.clients = List.copyOf(clients);
        this.prefix = dataset.getName() + "_";
        this.cpuNanos = cpuNanos;
    }

    /** Returns the CPU time that each reachable node reports in its status, by node id. */
    public static Map<String, Long> fetchCpuNanos(ArcstoreClient client) {
        return fetchCounter(client, CPU_COUNTER).join();
    }

    /** Returns the counter {@code name} of each reachable node, by node id. */
    private static CompletableFuture<Map<String, Long>> fetchCounter(ArcstoreClient client, String name) {
        return client.getStatusAsync()
                .thenApply(status -> status.nodes())
                .exceptionally(_ -> List.of()) // An outage is measured through the requests; it must not end the run.
                .thenApply(nodes -> {
                    var values = new HashMap<String, Long>();
                    for (NodeReport node : nodes) {
                        Long value = node.getCounters().get(name);
                        if (value != null) {
                            values.put(node.member().id(), value);
                        }
                    }
                    return values;
                });
    }

    public ArcstoreClient getClient() {
        return clients.getFirst();
    }

    public String toCoordinate(Root root) {
        return prefix + root;
    }

    @Override
    public String getName() {
        return gateway == null ? "arcstore" : "arcstore-http";
    }

    @Override
    public CompletableFuture<Page> readPage(Root root) {
        if (gateway != null) {
            return gateway.readPage(prefix + root, PAGE);
        }
        return selectClient().readAsync(prefix + root, PAGE).thenApply(page -> {
            var documents = new ArrayList<Document>(Keys.PAGE_DOCUMENT_COUNT);
            page.subrings().forEach(subring -> addDocuments(subring, documents));
            return new Page(documents, page.nodes().size());
        });
    }

    @Override
    public CompletableFuture<List<Document>> readCart(Root root) {
        return readSubring(root, Subring.ofDocument(Keys.toPath(Keys.CART)), new ArrayList<>());
    }

    @Override
    public CompletableFuture<List<Document>> readOrders(Root root, long beforeId, int limit) {
        return readSubring(root, ORDERS.withBefore(Long.toString(beforeId)).withLimit(limit), new ArrayList<>());
    }

    @Override
    public CompletableFuture<?> write(Root root, Change change) {
        String coordinate = toCoordinate(root, change.key());
        return switch (change.kind()) {
            case INSERT, PUT -> selectClient().putAsync(coordinate, change.json());
            case PATCH -> selectClient().patchAsync(coordinate, change.json());
            case DELETE -> selectClient().deleteAsync(coordinate);
        };
    }

    @Override
    public CompletableFuture<?> checkOut(Root root, Document order) {
        return selectClient()
                .batchAsync(List.of(createPut(root, order), Operation.delete(toCoordinate(root, Keys.CART))));
    }

    @Override
    public CompletableFuture<?> putAll(Root root, List<Document> documents) {
        return selectClient()
                .batchAsync(documents.stream()
                        .map(document -> createPut(root, document))
                        .toList());
    }

    @Override
    public CompletableFuture<?> setStock(Root seller, long count) {
        return selectClient().putAsync(toCoordinate(seller, Keys.STOCK), ("{\"count\":" + count + "}").getBytes(UTF_8));
    }

    @Override
    public CompletableFuture<Long> readStock(Root seller) {
        return selectClient()
                .getAsync(toCoordinate(seller, Keys.STOCK))
                .thenApply(stock -> stock.map(document -> JsonMapper.shared()
                                .readTree(document.getJson())
                                .at(STOCK_FIELD)
                                .longValue(0))
                        .orElse(0L));
    }

    @Override
    public CompletableFuture<Long> executeCheckout(Checkout checkout) {
        List<Operation> operations = new ArrayList<>(4);
        operations.add(createPut(checkout.shopper(), checkout.shopperOrder())
                .ifAbsent()
                .withIdempotencyKey(Long.toString(checkout.shopperOrder().key())));
        operations.add(createPut(checkout.seller(), checkout.sellerOrder()).ifAbsent());
        int stockIndex = operations.size();
        operations.add(Operation.increment(toCoordinate(checkout.seller(), Keys.STOCK), STOCK_FIELD, -1)
                .withMin(0));
        if (checkout.deletesCart()) {
            operations.add(Operation.delete(toCoordinate(checkout.shopper(), Keys.CART)));
        }
        return selectClient()
                .executeTransactionAsync(operations)
                .thenApply(result -> result.getCounterValue(stockIndex).longValueExact());
    }

    @Override
    public boolean isRefusal(Throwable failure) {
        return failure instanceof ArcstoreException refusal && refusal.getCode() != ErrorCode.OUTCOME_UNKNOWN;
    }

    @Override
    public Map<String, Long> getServerCpuNanos() {
        return cpuNanos.get();
    }

    @Override
    public CompletableFuture<Map<String, Long>> fetchElectionCounts() {
        return fetchCounter(getClient(), ELECTION_COUNTER);
    }

    @Override
    public void close() {
        if (gateway != null) {
            gateway.close();
        }
    }

    private ArcstoreClient selectClient() {
        return clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
    }

    private String toCoordinate(Root root, long key) {
        return prefix + root + "/" + Keys.toPath(key);
    }

    private Operation createPut(Root root, Document document) {
        return Operation.put(toCoordinate(root, document.key()), document.json());
    }

    /** Follows the cursor when a reply reached its byte limit before the subring's limit. */
    private CompletableFuture<List<Document>> readSubring(Root root, Subring subring, List<Document> documents) {
        return selectClient().readAsync(prefix + root, List.of(subring)).thenCompose(page -> {
            SubringResult result = page.subrings().getFirst();
            addDocuments(result, documents);
            int remainingCount = subring.limit() - result.documents().size();
            return result.cursor() == null || remainingCount <= 0
                    ? CompletableFuture.completedFuture(documents)
                    : readSubring(root, subring.withLimit(remainingCount).withCursor(result.cursor()), documents);
        });
    }

    private static void addDocuments(SubringResult result, List<Document> documents) {
        for (var document : result.documents()) {
            documents.add(new Document(Keys.parseKey(document.getLastSegment()), document.getJson()));
        }
    }
}
