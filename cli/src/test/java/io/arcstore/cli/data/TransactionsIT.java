package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkouts over a seller and many shoppers, against real processes. */
class TransactionsIT {
    private static final int BUYER_COUNT = 100;
    private static final int STOCK_COUNT = 4000;
    private static final String SELLER = "sellers/9";
    private static final String STOCK = SELLER + "/stock";

    private final PurchasePacer pacer = new PurchasePacer(BUYER_COUNT);

    private final Queue<Integer> remainingCounts = new ConcurrentLinkedQueue<>();

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private ArcstoreClient client;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = TestCluster.start(directory, 3);
        client = cluster.connect();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyCheckoutIsWholeThroughAKilledDecider(boolean isSellerSplit) throws IOException {
        client.put(STOCK, ("{\"count\":" + STOCK_COUNT + "}").getBytes(UTF_8));
        if (isSellerSplit) {
            client.put(SELLER + "/orders/0", "{}".getBytes(UTF_8));
            cluster.run("split", SELLER + "/orders").requireSuccess();
            client.delete(SELLER + "/orders/0");
        }
        String leaderId = TestCluster.waitForLeader(client, STOCK);
        List<CompletableFuture<Integer>> buyers = IntStream.range(0, BUYER_COUNT)
                .mapToObj(buyerId ->
                        CompletableFuture.supplyAsync(() -> buyUntilSoldOut(buyerId), Thread::startVirtualThread))
                .toList();
        TestCluster.waitUntil("the sale has begun", () -> remainingCounts.size() > BUYER_COUNT);

        cluster.signalNode(leaderId, "KILL");
        int soldBeforeFailoverCount = remainingCounts.size();
        pacer.reportKill();

        for (int buyerId = 0; buyerId < BUYER_COUNT; buyerId++) {
            int purchaseCount = buyers.get(buyerId).join();
            assertThat(listOrders("users/" + buyerId)).hasSize(purchaseCount);
        }
        assertThat(soldBeforeFailoverCount).isLessThan(STOCK_COUNT);
        assertThat(remainingCounts.stream().sorted().toList())
                .isEqualTo(IntStream.range(0, STOCK_COUNT).boxed().toList());
        assertThat(listOrders(SELLER)).hasSize(STOCK_COUNT);
    }

    @Test
    void tokenNeedsEveryPrefixAndTheWriteRoleOnlyForAWrite() throws IOException {
        byte[] json = "{}".getBytes(UTF_8);
        try (ArcstoreClient writer = connectWithToken("writer", "--role=write", "--prefix=users");
                ArcstoreClient reader = connectWithToken("reader", "--role=read")) {
            writer.executeTransaction(List.of(Operation.put("users/1/a", json), Operation.put("users/2/a", json)));

            assertThatThrownBy(() ->
                            writer.executeTransaction(List.of(Operation.delete("users/1/a"), Operation.get(STOCK))))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
            assertThatThrownBy(() ->
                            reader.executeTransaction(List.of(Operation.get(STOCK), Operation.delete("users/1/a"))))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
            assertThatThrownBy(() -> reader.batch(
                            List.of(Operation.check("users/1/absent").ifAbsent())))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
            assertThat(reader.executeTransaction(List.of(Operation.get(STOCK), Operation.get("users/1/a")))
                            .findDocument(1))
                    .isPresent();
        }
    }

    private ArcstoreClient connectWithToken(String... arguments) throws IOException {
        String[] command = Stream.concat(Stream.of("token", "create"), Stream.of(arguments))
                .toArray(String[]::new);
        String token = cluster.run(command).requireSuccess().strip();
        return ArcstoreClient.connect(cluster.getFile()
                .toClientOptions(directory, token)
                .withReadTimeout(Duration.ofSeconds(60))
                .withWriteTimeout(Duration.ofSeconds(60)));
    }

    /** Returns the number of purchases. */
    private int buyUntilSoldOut(int buyerId) {
        for (int purchaseCount = 0; ; purchaseCount++) {
            String orderId = buyerId + "-" + purchaseCount;
            try {
                WriteResult result = client.executeTransaction(List.of(
                        Operation.put("users/" + buyerId + "/orders/" + orderId, "{}".getBytes(UTF_8))
                                .ifAbsent()
                                .withIdempotencyKey(orderId),
                        Operation.put(SELLER + "/orders/" + orderId, "{}".getBytes(UTF_8))
                                .ifAbsent(),
                        Operation.increment(STOCK, "/count", -1).withMin(0)));
                remainingCounts.add(result.getCounterValue(2).intValueExact());
                pacer.waitForNextPurchase(result.getCounterValue(2).intValueExact());
            } catch (ArcstoreException failure) {
                assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(ErrorCode.CONDITION_FAILED);
                assertThat(failure.getOperationIndex()).hasValue(2);
                return purchaseCount;
            }
        }
    }

    private List<?> listOrders(String root) {
        return client.read(root, List.of(Subring.ofSubtree("orders").withLimit(2 * STOCK_COUNT)))
                .subrings()
                .getFirst()
                .documents();
    }
}
