package io.arcstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.TestCluster;
import io.arcstore.cli.data.GatewayClient;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.ChangeFilter;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.FeedPage;
import io.arcstore.protocol.Response;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Feeds on real processes: the commands, the tokens on both protocols, the metric, and a consumer through a killed node. */
class FeedIT {
    @TempDir
    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ArcstoreClient client;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(directory, 3);
        client = cluster.connect();
    }

    /** The caller then has a cursor to repeat after a failure. */
    @Test
    @Timeout(120)
    void readFromNowReturnsItsCursorWithoutWaiting() {
        cluster.run("feed", "create", "baskets", "--prefix=baskets").requireSuccess();
        long waitMillis = TimeUnit.HOURS.toMillis(1);

        FeedPage first =
                client.readFeed(new ChangeRequest.ReadFeed("baskets", 0, ChangeRequest.ReadFeed.NOW, 10, waitMillis));
        client.put("baskets/1", "1".getBytes(UTF_8));

        assertThat(first.changes()).isEmpty();
        assertThat(client.readFeed(new ChangeRequest.ReadFeed("baskets", 0, first.cursor(), 10, waitMillis))
                        .changes())
                .hasSize(1);
        cluster.run("feed", "delete", "baskets").requireSuccess();
    }

    @Test
    void commandsCreateListTailAndDelete() {
        client.put("carts/1/old", "1".getBytes(UTF_8));
        cluster.run("feed", "create", "carts", "--prefix=carts", "--shards=3", "--retention=2h")
                .requireSuccess();
        IntStream.range(0, 20).forEach(id -> client.put("carts/" + id, "{\n}".getBytes(UTF_8)));
        client.put("others/1", "1".getBytes(UTF_8));

        assertThat(cluster.run("feed", "list").requireSuccess()).containsPattern("carts +carts +3 +2h +no +\\d{4}-");
        assertThat(cluster.run("feed", "tail", "carts", "--no-follow")
                        .requireSuccess()
                        .lines())
                .hasSize(20)
                .allMatch(line ->
                        line.matches("\\{\"type\":\"put\",\"coordinate\":\"carts/\\d+\",.*\"document\":\\{ }}"));
        assertThat(cluster.run("feed", "create", "carts", "--json").output()).contains("already exists");
        assertThat(cluster.run("feed", "create", "other", "--shards=0", "--json")
                        .output())
                .contains("expected 1 to 64");

        cluster.run("feed", "delete", "carts").requireSuccess();
        assertThat(cluster.run("feed", "tail", "carts", "--json").output()).contains("NOT_FOUND");
    }

    @Test
    void tokenReadsOnlyFeedsUnderItsPrefixes() throws Exception {
        cluster.run("feed", "create", "seller1", "--prefix=sellers/1/orders").requireSuccess();
        cluster.run("feed", "create", "sellers", "--prefix=sellers").requireSuccess();
        client.put("sellers/1/orders/1", "1".getBytes(UTF_8));
        String token = cluster.run("token", "create", "seller", "--role=read", "--prefix=sellers/1")
                .requireSuccess()
                .strip();
        String metricsToken = cluster.run("token", "create", "metrics", "--role=metrics")
                .requireSuccess()
                .strip();

        assertThat(sendRequest(cluster.getFile().gateway() + "/v1/feeds/seller1/read", "POST", token))
                .contains("sellers/1/orders/1");
        assertThat(sendRequest(cluster.getFile().gateway() + "/v1/feeds/seller1/read", "POST", metricsToken))
                .contains("FORBIDDEN");
        try (ArcstoreClient limited = ArcstoreClient.connect(
                cluster.getFile().toClientOptions(directory, token).withReadTimeout(Duration.ofMinutes(1)))) {
            assertThat(limited.followFeed("seller1", 0, null).iterator().next().findCoordinate())
                    .hasToString("sellers/1/orders/1");
            for (String name : List.of("sellers", "absent")) {
                assertThat(sendRequest(cluster.getFile().gateway() + "/v1/feeds/" + name + "/read", "POST", token))
                        .contains("FORBIDDEN");
                assertForbidden(() -> limited.readFeed(new ChangeRequest.ReadFeed(name, 0, null, 1, 0)));
            }
            assertForbidden(() -> limited.readFeed(
                    new ChangeRequest.ReadFeed("sellers", 0, null, 1, 0, List.of(Coordinate.parse("sellers")))));
            assertForbidden(() -> limited.callController(new ControllerRequest.DeleteFeed(1), Duration.ofMinutes(1))
                    .requireType(Response.class));
            assertThat(limited.fetchTopology().getCluster().getChangeConsumers().feeds())
                    .isEmpty();
        }
        assertForbidden(() -> client.callNode(
                        "n1",
                        new ChangeRequest.ReadChanges(ChangeFilter.ALL, List.of(), 0, 0, 0),
                        Duration.ofMinutes(1))
                .requireType(Response.class));
    }

    @Test
    void aWaitingReadGetsNoChangeFromAfterTheRevocationOfItsToken() throws Exception {
        cluster.run("feed", "create", "wallets", "--prefix=wallets").requireSuccess();
        String token = cluster.run("token", "create", "wallets", "--role=read")
                .requireSuccess()
                .strip();
        String cursor = client.readFeed(new ChangeRequest.ReadFeed("wallets", 0, ChangeRequest.ReadFeed.NOW, 10, 0))
                .cursor();
        String body = "{\"cursor\":\"" + cursor + "\",\"wait_seconds\":60}";
        List<String> urls = List.of(
                cluster.getFile().gateway(), "http://" + cluster.getNode("n1").address());
        try (ArcstoreClient limited = ArcstoreClient.connect(cluster.getFile().toClientOptions(directory, token));
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            CompletableFuture<FeedPage> nativeRead =
                    limited.readFeedAsync(new ChangeRequest.ReadFeed("wallets", 0, cursor, 10, 60_000));
            List<Future<Integer>> httpReads = urls.stream()
                    .map(url -> executor.submit(() -> getFeedStatus(url, token, body)))
                    .toList();

            cluster.run("token", "revoke", "wallets").requireSuccess();
            TestCluster.waitUntil(
                    "the gateway refuses the token", () -> getFeedStatus(urls.getFirst(), token, "{}") == 401);
            client.put("wallets/1", "1".getBytes(UTF_8));

            for (Future<Integer> read : httpReads) {
                assertThat(read.get()).isEqualTo(401);
            }
            assertThatThrownBy(nativeRead::join).cause().hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
        }
        cluster.run("feed", "delete", "wallets").requireSuccess();
    }

    @Test
    void consumerGetsEveryChangeThroughAKilledNode() throws Exception {
        cluster.run("feed", "create", "counters", "--prefix=counters").requireSuccess();
        Iterator<ChangeRecord> changes =
                client.followFeed("counters", 0, null).setPageSize(7).iterator();
        Set<String> written = new HashSet<>();
        Set<String> read = new HashSet<>();
        for (int round = 0; round < 2; round++) {
            for (int id = 0; id < 50; id++) {
                written.add("counters/" + id + "@" + client.put("counters/" + id, "1".getBytes(UTF_8)));
            }
            if (round == 0) {
                ChangeRecord first = changes.next();
                read.add(first.findCoordinate() + "@" + first.version());
                cluster.signalNode(findServingNode(), "KILL");
            }
        }
        IntStream.range(1, written.size())
                .mapToObj(_ -> changes.next())
                .forEach(change -> read.add(change.findCoordinate() + "@" + change.version()));

        assertThat(read).isEqualTo(written);
        cluster.run("cluster", "start").requireSuccess();
    }

    private static String findServingNode() throws Exception {
        for (ClusterFile.Node node : cluster.getFile().nodes()) {
            if (sendRequest(
                                    "http://" + node.address() + "/metrics",
                                    "GET",
                                    cluster.getFile().token())
                            .lines()
                            .filter(line -> line.matches(
                                    "arcstore_feed_(lag|retention)_seconds\\{feed=\"counters\",shard=\"0\"} .*"))
                            .count()
                    == 2) {
                return node.id();
            }
        }
        throw new AssertionError("no node reports the lag of the feed");
    }

    private static int getFeedStatus(String url, String token, String body) {
        try (GatewayClient http = new GatewayClient(url, token)) {
            return http.sendRequest("POST", "/v1/feeds/wallets/read", body).statusCode();
        }
    }

    private static void assertForbidden(Runnable call) {
        assertThatThrownBy(call::run).hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
    }

    private static String sendRequest(String url, String method, String token) throws Exception {
        try (HttpClient http =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(url))
                    .header("Authorization", "Bearer " + token)
                    .method(method, HttpRequest.BodyPublishers.noBody())
                    .build();
            return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
        }
    }
}
