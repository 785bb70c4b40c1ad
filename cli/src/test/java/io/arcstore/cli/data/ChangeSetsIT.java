package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Increments, gets and conditions on fields against real processes. */
class ChangeSetsIT {
    private static final int BUYER_COUNT = 100;
    private static final int STOCK_COUNT = 6000;

    private final PurchasePacer pacer = new PurchasePacer(BUYER_COUNT);

    @TempDir
    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ArcstoreClient client;

    @AutoClose
    private static GatewayClient gateway;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(directory, 3);
        client = cluster.connect();
        gateway = new GatewayClient(cluster.getFile());
    }

    @Test
    void batchRouteReturnsOneResultForEachOperation() {
        long stockVersion = client.put("sellers/7/stock/a", "{\"count\": 12, \"status\": \"valid\"}".getBytes(UTF_8));
        String operations = """
                {"op": "get", "coordinate": "sellers/7/stock/a"},
                {"op": "increment", "coordinate": "sellers/7/stock/a", "field": "/count", "by": -7, "min": 0},
                {"op": "check", "coordinate": "sellers/7/stock/a", "if": [{"field": "/status", "op": "eq", "value": "valid"}]},
                {"op": "increment", "coordinate": "sellers/7/sales", "field": "/eur/total", "by": 9007199254740993.10, "create_if_absent": true},
                {"op": "put", "coordinate": "sellers/7/orders/1", "document": {}},
                {"op": "get", "coordinate": "sellers/7/missing"}""";

        String body = postBatch(operations, "Idempotency-Key", "first").body();

        assertThat(body).isEqualTo("""
                {"version":"NEW","results":[{"version":"OLD","document":{"count": 12, "status": "valid"}},{"version":"NEW","value":5},{},\
                {"version":"NEW","value":9007199254740993.10},{"version":"NEW"},{}]}""".replace("OLD", Long.toString(stockVersion)).replace(
                "NEW", Long.toString(client.get("sellers/7/sales").orElseThrow().getVersion())));
        assertThat(postBatch(operations, "Idempotency-Key", "first").body()).isEqualTo(body);
        HttpResponse<String> soldOut = postBatch(operations);
        assertThat(soldOut.statusCode()).isEqualTo(412);
        assertThat(soldOut.body()).contains("would have -2 at '/count', below min 0", "\"operation_index\":1");
    }

    @Test
    void transactionRouteAndCommandSpanRoots() throws IOException {
        client.put("sellers/8/stock", "{\"count\":1}".getBytes(UTF_8));
        String checkout = """
                {"operations": [
                  {"op": "put", "coordinate": "users/SHOPPER/orders/1", "document": {}},
                  {"op": "increment", "coordinate": "sellers/8/stock", "field": "/count", "by": -1, "min": 0}]}""";

        HttpResponse<String> first = gateway.sendRequest("POST", "/v1/transaction", checkout.replace("SHOPPER", "11"));
        HttpResponse<String> second = gateway.sendRequest("POST", "/v1/transaction", checkout.replace("SHOPPER", "12"));

        assertThat(first.body()).contains("\"value\":0");
        assertThat(second.statusCode()).isEqualTo(412);
        assertThat(second.body()).contains("\"operation_index\":1");
        Path gets = Files.writeString(directory.resolve("gets.json"), """
                {"operations": [{"op": "get", "coordinate": "users/11/orders/1"}, {"op": "get", "coordinate": "users/12/orders/1"}]}""");
        assertThat(cluster.run("transaction", gets.toString()).requireSuccess().strip())
                .endsWith("\"document\":{}},{}]}");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "\"op\":\"increment\",\"field\":\"n\",\"by\":1 | field 'n' is not a JSON Pointer",
                "\"op\":\"increment\",\"field\":\"/n\" | lacks the field 'by'",
                "\"op\":\"increment\",\"field\":\"/n\",\"by\":\"1\" | 'operations/0/by' must be a number",
                "\"op\":\"increment\",\"field\":\"/n\",\"by\":1e999999999999 | by must be a number with at most",
                "\"op\":\"delete\",\"min\":0 | which only 'increment' takes",
                "\"op\":\"delete\",\"if_exists\":true,\"if_absent\":true | has both if_exists and if_absent",
                "\"op\":\"check\",\"if\":[] | has no condition"
            })
    void badOperationIsRefusedByName(String fields, String expectedMessage) {
        HttpResponse<String> response = postBatch("{\"coordinate\":\"users/2/a\"," + fields + "}");

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains(expectedMessage);
    }

    @Test
    void commandLineIncrementsAndRunsBatches() throws IOException {
        assertThat(cluster.run("increment", "users/3/wallet", "/eur", "--by", "0.10", "--create-if-absent")
                        .requireSuccess()
                        .strip())
                .isEqualTo("0.10");
        cluster.run("increment", "users/3/wallet", "/eur", "--by", "-1", "--min", "0")
                .requireFailure(1, "below min 0");
        cluster.run("put", "users/3/other", "{}", "--if-exists").requireFailure(1, "expected a document");
        Path file = Files.writeString(
                directory.resolve("batch.json"),
                "{\"operations\":[{\"op\":\"get\",\"coordinate\":\"users/3/wallet\"}]}");

        assertThat(cluster.run("batch", file.toString()).requireSuccess()).contains("\"document\":{\"eur\":0.10}");
    }

    @Test
    void largestDocumentsArePatchedIncrementedAndReturned() {
        String text = "x".repeat(Limits.MAX_DOCUMENT_BYTES - 100);
        client.put("users/4/large", ("{\"text\":\"" + text + "\"}").getBytes(UTF_8));
        client.patch("users/4/large", "{\"n\":1}".getBytes(UTF_8));

        WriteResult result = client.executeBatch(List.of(
                Operation.increment("users/4/large", "/n", 1)
                        .ifField(FieldPredicate.of("/text", FieldPredicate.Operator.GT, "x")),
                Operation.get("users/4/large")));

        assertThat(new String(result.findDocument(1).orElseThrow().json(), UTF_8).replace(text, ""))
                .isEqualTo("{\"text\":\"\",\"n\":2}");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void concurrentBuyersSellEachItemOnceThroughAKilledLeader() throws IOException {
        String stock = "sellers/9/stock";
        client.put(stock, ("{\"count\":" + STOCK_COUNT + "}").getBytes(UTF_8));
        String leaderId = TestCluster.waitForLeader(client, stock);
        Queue<Integer> remainingCounts = new ConcurrentLinkedQueue<>();
        List<CompletableFuture<Void>> buyers = Stream.generate(() -> buyUntilSoldOut(stock, remainingCounts))
                .limit(BUYER_COUNT)
                .toList();
        TestCluster.waitUntil("the sale has begun", () -> remainingCounts.size() > BUYER_COUNT);

        cluster.signalNode(leaderId, "KILL");
        int soldBeforeFailoverCount = remainingCounts.size();
        pacer.reportKill();
        buyers.forEach(CompletableFuture::join);

        assertThat(soldBeforeFailoverCount).isLessThan(STOCK_COUNT);
        assertThat(remainingCounts.stream().sorted().toList())
                .isEqualTo(IntStream.range(0, STOCK_COUNT).boxed().toList());
        assertThat(client.read("sellers/9", List.of(Subring.ofSubtree("orders").withLimit(2 * STOCK_COUNT)))
                        .subrings()
                        .getFirst()
                        .documents())
                .hasSize(STOCK_COUNT);
    }

    private CompletableFuture<Void> buyUntilSoldOut(String stock, Queue<Integer> remainingCounts) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        while (true) {
                            WriteResult result = client.executeBatch(List.of(
                                    Operation.increment(stock, "/count", -1).withMin(0),
                                    Operation.put("sellers/9/orders/" + UUID.randomUUID(), "{}".getBytes(UTF_8))
                                            .ifAbsent()));
                            remainingCounts.add(result.getCounterValue(0).intValueExact());
                            pacer.waitForNextPurchase(result.getCounterValue(0).intValueExact());
                        }
                    } catch (ArcstoreException failure) {
                        assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(ErrorCode.CONDITION_FAILED);
                        assertThat(failure.getOperationIndex()).hasValue(0);
                    }
                },
                Thread::startVirtualThread);
    }

    private static HttpResponse<String> postBatch(String operations, String... headers) {
        return gateway.sendRequest("POST", "/v1/batch", "{\"operations\":[" + operations + "]}", headers);
    }
}
