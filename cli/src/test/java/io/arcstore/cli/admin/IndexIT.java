package io.arcstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Index;
import io.arcstore.model.IndexDefinition;
import io.arcstore.routing.Document;
import io.arcstore.routing.IndexQuery;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Indexes on real processes: the commands, HTTP, the tokens on both protocols, and a split root. */
class IndexIT {
    @TempDir
    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ArcstoreClient client;

    @AutoClose
    private static final HttpClient HTTP =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(directory, 3);
        client = cluster.connect();
    }

    @Test
    void commandsCreateQueryListAndDelete() {
        putOrders("shops/1", 0, 30);
        cluster.run("index", "create", "shop", "--pattern=shops/*/orders/*", "--field=/status", "--field=/date")
                .requireSuccess();

        assertThat(cluster.run("index", "list").requireSuccess())
                .containsPattern("shop +shops/\\*/orders/\\* +root +/status /date +ready");
        assertThat(cluster.run(
                                "query",
                                "shop",
                                "--root=shops/1",
                                "--equals=[\"open\"]",
                                "--before=9",
                                "--order=desc",
                                "--limit=2",
                                "--field=/date")
                        .requireSuccess()
                        .lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("shops/1/orders/6").endsWith("{\"date\":6}}"),
                        line -> assertThat(line).contains("shops/1/orders/3"));
        assertThat(cluster.run("query", "shop", "--root=shops/1", "--equals=[\"open\"]", "--count")
                        .requireSuccess()
                        .strip())
                .isEqualTo("10");
        cluster.run("index", "create", "shop", "--pattern=shops/*", "--field=/a")
                .requireFailure(1, "another definition");
        cluster.run("index", "delete", "shop").requireSuccess();
        cluster.run("query", "shop", "--root=shops/1").requireFailure(1, "NOT_FOUND");
    }

    @Test
    void queryOfASplitRootFollowsItsCursorsInBothOrders() {
        putOrders("giants/1", 0, 1000);
        cluster.run("split", "giants/1/orders", "--at=300", "--at=600").requireSuccess();
        cluster.run("split", "giants/1/orders").requireSuccess();
        createIndex("giant", "giants/*/orders/*");
        putOrders("giants/1", 1000, 2000);
        client.deleteSubtree("giants/1/orders/3");
        List<String> openIds = IntStream.range(0, 2000)
                .filter(id -> id % 3 == 0 && id != 3)
                .mapToObj(String::valueOf)
                .toList();
        IndexQuery open = IndexQuery.of("giant", "giants/1").withEquals("open");

        assertThat(client.query(open.withLimit(50)))
                .map(Document::getLastSegment)
                .isEqualTo(openIds);
        assertThat(client.query(open.withLimit(300).withDescendingOrder()))
                .map(Document::getLastSegment)
                .isEqualTo(openIds.reversed());
        assertThat(client.count(IndexQuery.of("giant", "giants/1"))).isEqualTo(1999);
    }

    @Test
    void httpDefinesAndQueriesAnIndexAndNamesInvalidFields() throws Exception {
        String admin = cluster.getFile().token();
        putOrders("webs/1", 0, 7);
        String definition = "{\"pattern\":\"webs/*/orders/*\",\"scope\":\"root\",\"fields\":[\"/status\",\"/date\"]}";

        assertThat(sendRequest("PUT", "/v1/indexes/web", definition, admin))
                .startsWith("200 ")
                .contains("\"state\":");
        TestCluster.waitUntil(
                "the index is ready", () -> client.getIndex("web").index().getState() == Index.State.READY);

        assertThat(sendRequest("GET", "/v1/indexes/web", "", admin)).contains("\"state\":\"ready\"");
        assertThat(sendRequest("GET", "/v1/indexes", "", admin)).contains("\"name\":\"web\"");
        String query = "{\"index\":\"web\",\"root\":\"webs/1\",";
        assertThat(sendRequest(
                        "POST",
                        "/v1/query",
                        query + "\"equals\":[\"open\"],\"after\":0.5,\"select\":\"count\"}",
                        admin))
                .startsWith("200 ")
                .contains("\"count\":2");
        assertThat(sendRequest("POST", "/v1/query", query + "\"equals\":[[]]}", admin))
                .startsWith("400 ")
                .contains("equals[0]");
        assertThat(sendRequest("POST", "/v1/query", query + "\"equals\":[1,2],\"after\":1}", admin))
                .startsWith("400 ")
                .contains("after");
        assertThat(sendRequest("POST", "/v1/query", query + "\"cursor\":\"AAAAAAAAAA\"}", admin))
                .startsWith("400 ")
                .contains("cursor");
        assertThat(sendRequest("POST", "/v1/query", "{\"index\":\"web\"}", admin))
                .startsWith("400 ")
                .contains("root is required");
        assertThat(sendRequest("PUT", "/v1/indexes/other", "{\"pattern\":\"a/**/b\",\"fields\":[\"/a\"]}", admin))
                .startsWith("400 ")
                .contains("pattern");
        assertThat(sendRequest(
                        "PUT",
                        "/v1/documents/webs/1/orders/9",
                        "{\"date\":1,\"status\":\"" + "x".repeat(2000) + "\"}",
                        admin))
                .startsWith("413 ")
                .contains("index 'web'");
        assertThat(sendRequest("DELETE", "/v1/indexes/web", "", admin)).startsWith("200 ");
        assertThat(sendRequest("GET", "/v1/indexes/web", "", admin)).startsWith("404 ");
    }

    @Test
    void tokenQueriesOnlyWithinItsPrefixesAndDefinesNothing() throws Exception {
        putOrders("sellers/1", 0, 2);
        putOrders("sellers/2", 0, 2);
        createIndex("seller", "sellers/*/orders/*");
        createIndex("foreign", "tenants/secret/orders/*");
        String token = cluster.run("token", "create", "seller", "--role=write", "--prefix=sellers/1/orders")
                .requireSuccess()
                .strip();

        assertThat(sendRequest("POST", "/v1/query", "{\"index\":\"seller\",\"root\":\"sellers/1\"}", token))
                .contains("sellers/1/orders/1");
        assertThat(sendRequest("POST", "/v1/query", "{\"index\":\"seller\",\"root\":\"sellers/2\"}", token))
                .startsWith("403 ");
        assertThat(sendRequest("POST", "/v1/query", "{\"index\":\"foreign\",\"root\":\"sellers/1\"}", token))
                .startsWith("404 ")
                .doesNotContain("secret");
        assertThat(sendRequest("DELETE", "/v1/indexes/seller", "", token)).startsWith("403 ");
        try (ArcstoreClient limited = ArcstoreClient.connect(
                cluster.getFile().toClientOptions(directory, token).withReadTimeout(Duration.ofMinutes(1)))) {
            assertThat(limited.query(IndexQuery.of("seller", "sellers/1"))).hasSize(2);
            assertFailure(ErrorCode.FORBIDDEN, () -> limited.queryPage(IndexQuery.of("seller", "sellers/2")));
            assertFailure(ErrorCode.FORBIDDEN, () -> limited.deleteIndex("seller"));
            assertThat(limited.fetchTopology().getCluster().getIndexCatalog().listDefinitions())
                    .map(IndexDefinition::name)
                    .containsExactly("seller");
        }
    }

    @Test
    void uniqueIndexRefusesADuplicateByNameAndFindsItsDocument() throws Exception {
        String admin = cluster.getFile().token();
        client.put("people/1/profile", "{\"email\":\"a@example.com\"}".getBytes(UTF_8));
        cluster.run(
                        "index",
                        "create",
                        "email",
                        "--pattern=people/*/profile",
                        "--field=/email",
                        "--scope=global",
                        "--unique")
                .requireSuccess();
        String query = "{\"index\":\"email\",\"equals\":[\"a@example.com\"]";

        assertThat(sendRequest(
                        "POST",
                        "/v1/transaction",
                        "{\"operations\":[{\"op\":\"put\",\"coordinate\":\"people/3/cart\",\"document\":{}},"
                                + "{\"op\":\"put\",\"coordinate\":\"people/2/profile\",\"document\":{\"email\":\"a@example.com\"}}]}",
                        admin))
                .startsWith("409 ")
                .contains("\"error\":\"UNIQUE_VIOLATION\"", "\"index\":\"email\"", "\"operation_index\":1")
                .doesNotContain("people/1");
        assertThat(client.get("people/3/cart")).isEmpty();
        assertThat(sendRequest("POST", "/v1/query", query + "}", admin)).contains("people/1/profile");
        assertThat(sendRequest("POST", "/v1/query", query + ",\"root\":\"people/1\"}", admin))
                .startsWith("400 ")
                .contains("root");
        assertThat(cluster.run("query", "email", "--equals=[\"a@example.com\"]").requireSuccess())
                .contains("people/1/profile");
    }

    @Test
    void globalQueryFollowsItsCursorsWithinThePrefixesOfItsToken() throws Exception {
        IntStream.range(0, 20).forEach(id -> putOrders("stores/" + id, 0, 9));
        cluster.run("index", "create", "status", "--pattern=stores/*/orders/*", "--field=/status", "--scope=global")
                .requireSuccess();
        String token = cluster.run(
                        "token", "create", "store", "--role=read", "--prefix=stores/1", "--prefix=stores/7/orders/3")
                .requireSuccess()
                .strip();
        IndexQuery open = IndexQuery.ofGlobal("status", "open").withLimit(2);

        assertThat(client.query(open))
                .map(Document::getPath)
                .doesNotHaveDuplicates()
                .hasSize(60);
        assertThat(sendRequest(
                        "POST",
                        "/v1/query",
                        "{\"index\":\"status\",\"equals\":[\"open\"],\"select\":\"count\"}",
                        token))
                .contains("\"count\":4");
        try (ArcstoreClient limited = ArcstoreClient.connect(
                cluster.getFile().toClientOptions(directory, token).withReadTimeout(Duration.ofMinutes(1)))) {
            assertThat(limited.query(open))
                    .map(Document::getPath)
                    .containsExactlyInAnyOrder(
                            "stores/1/orders/0", "stores/1/orders/3", "stores/1/orders/6", "stores/7/orders/3");
        }
    }

    private static void createIndex(String name, String pattern) {
        cluster.run("index", "create", name, "--pattern", pattern, "--field=/status", "--field=/date")
                .requireSuccess();
    }

    /** Every third order is open. */
    private static void putOrders(String root, int firstId, int endId) {
        client.batch(IntStream.range(firstId, endId)
                .mapToObj(id -> Operation.put(
                        root + "/orders/" + id,
                        ("{\"status\":\"" + (id % 3 == 0 ? "open" : "paid") + "\",\"date\":" + id + "}")
                                .getBytes(UTF_8)))
                .toList());
    }

    private static void assertFailure(ErrorCode code, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        ArcstoreException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(code));
    }

    /** Returns the status and the body. */
    private static String sendRequest(String method, String path, String body, String token) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(cluster.getFile().gateway() + path))
                .header("Authorization", "Bearer " + token)
                .method(
                        method,
                        body.isEmpty()
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(body))
                .build();
        HttpResponse<String> response = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
        return response.statusCode() + " " + response.body();
    }
}
