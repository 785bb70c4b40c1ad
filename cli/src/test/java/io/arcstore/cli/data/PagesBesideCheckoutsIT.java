package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ErrorCode;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reader whose token hides the partition of the stock, which is the primary of every checkout. */
class PagesBesideCheckoutsIT {
    private static final int CHECKOUT_COUNT = 300;
    private static final String SELLER = "sellers/9";
    private static final String ORDERS = SELLER + "/orders";
    private static final String STOCK = SELLER + "/stock/1";

    @Test
    void limitedTokenSeesEveryOrderThatTheStockHasCounted(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 3);
                ArcstoreClient client = cluster.connect()) {
            client.put(STOCK, "{\"sold\":0}".getBytes(UTF_8));
            client.put(ORDERS + "/0", "{}".getBytes(UTF_8));
            cluster.run("split", SELLER, "--at", "products", "--at", "terms").requireSuccess();
            cluster.run("split", ORDERS).requireSuccess();
            String token = cluster.run("token", "create", "orders", "--role=read", "--prefix=" + ORDERS)
                    .requireSuccess()
                    .strip();
            try (ArcstoreClient reader = ArcstoreClient.connect(
                    cluster.getFile().toClientOptions(directory, token).withReadTimeout(Duration.ofSeconds(60)))) {
                CompletableFuture<Void> sale =
                        CompletableFuture.runAsync(() -> sellItems(client), Thread::startVirtualThread);
                do {
                    int soldCount = readSoldCount(client);
                    assertThat(readLastOrderId(reader)).isGreaterThanOrEqualTo(soldCount);
                    assertThat(reader.get(ORDERS + "/" + readSoldCount(client))).isPresent();
                } while (!sale.isDone());
                sale.join();
                assertThatThrownBy(() -> reader.get(STOCK)).hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
            }
        }
    }

    private static void sellItems(ArcstoreClient client) {
        for (int orderId = 1; orderId <= CHECKOUT_COUNT; orderId++) {
            client.executeTransaction(List.of(
                    Operation.put(ORDERS + "/" + orderId, "{}".getBytes(UTF_8)),
                    Operation.increment(STOCK, "/sold", 1)));
        }
    }

    private static int readSoldCount(ArcstoreClient client) {
        return Integer.parseInt(new String(client.get(STOCK).orElseThrow().getJson(), UTF_8).replaceAll("\\D", ""));
    }

    private static int readLastOrderId(ArcstoreClient reader) {
        Document order = reader.read(
                        ORDERS, List.of(Subring.of("").withDescendingOrder().withLimit(1)))
                .subrings()
                .getFirst()
                .documents()
                .getFirst();
        return Integer.parseInt(order.getLastSegment());
    }
}
