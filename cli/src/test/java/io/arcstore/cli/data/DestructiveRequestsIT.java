package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ErrorCode;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends the requests that a small mistake produces. After each test, the root {@code users/1} must be unchanged. */
class DestructiveRequestsIT {
    private static final String ORDER = "users/1/orders/7";
    private static final String ORDER_PATH = "/v1/documents/" + ORDER;
    private static final String EMPTY_ID = "users/1/orders/";
    private static final String JSON_PATCH = " [{\"op\": \"replace\", \"path\": \"/total\", \"value\": 5}]";

    @TempDir
    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ArcstoreClient client;

    @AutoClose
    private static GatewayClient gateway;

    private static long orderVersion;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(directory.resolve("cluster"), 1);
        client = cluster.connect();
        gateway = new GatewayClient(cluster.getFile());
        orderVersion = client.put(ORDER, "{\"total\":1000}".getBytes(UTF_8));
    }

    @AfterEach
    void requireUnchangedRoot() {
        assertThat(client.readSubtree("users/1", 10, null).subrings().getFirst().documents())
                .map(Document::getVersion)
                .containsExactly(orderVersion);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PATCH  | Content-Type           | application/json-patch+json            | 415
            PATCH  | Content-Type           | Application/JSON-Patch+JSON; charset=x | 415
            PATCH  | Content-Type           | application/strategic-merge-patch+json | 415
            PATCH  | Content-Type           | application/scim+json                  | 415
            PUT    | Content-Type           | application/merge-patch+json           | 415
            PUT    | Content-Encoding       | gzip                                   | 415
            PUT    | Content-Range          | bytes 5-5/14                           | 400
            PATCH  | Content-Range          | bytes 5-5/14                           | 400
            DELETE | Range                  | bytes=0-1                              | 400
            DELETE | If-Unmodified-Since    | Sat, 29 Oct 1994 19:43:31 GMT          | 400
            PUT    | If-Range               | "1"                                    | 400
            PUT    | If-Version             | 1                                      | 400
            PUT    | If_Match               | "1"                                    | 400
            PUT    | IfNoneMatch            | *                                      | 400
            PUT    | ETag                   | "1"                                    | 400
            PUT    | If-Match               | ''                                     | 400
            PUT    | X-HTTP-Method-Override | PATCH                                  | 400
            """)
    void headerThatChangesTheMeaningOfAWriteIsNotIgnored(String method, String name, String value, int status) {
        requireRefusal(
                gateway.sendRequest(method, ORDER_PATH, method.equals("DELETE") ? "" : "9", name, value),
                status,
                "INVALID_REQUEST",
                name);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "application/merge-patch+json",
                "application/json; charset=UTF-8",
                "application/x-www-form-urlencoded",
                "text/plain;charset=UTF-8"
            })
    void mergePatchTakesTheDefaultMediaTypesOfClients(String mediaType) {
        gateway.fetchText("PUT", "/v1/documents/users%2F2%2fprofile", "{\"a\":1}");
        gateway.fetchText("PATCH", "/v1/documents/users/2/profile", " \n{\"b\":2}", "Content-Type", mediaType);
        assertThat(gateway.fetchText("GET", "/v1/documents/users%2F2%2Fprofile", ""))
                .isEqualTo("{\"a\":1,\"b\":2}");
    }

    @ParameterizedTest
    @ValueSource(strings = {JSON_PATCH, "[]", "null", "5", "\"{\\\"total\\\":5}\""})
    void patchThatIsNotAnObjectIsRefusedByEveryInterface(String json) {
        requireRefusal(gateway.sendRequest("PATCH", ORDER_PATH, json), 400, "INVALID_DOCUMENT", "not a JSON object");
        requireRefusal(sendBatch(formatOperation("patch", ORDER, ",\"document\":" + json)), 400, "INVALID_DOCUMENT");
        assertThatThrownBy(() -> client.patch(ORDER, json.getBytes(UTF_8)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_DOCUMENT);
        cluster.run("patch", ORDER, json).requireFailure(1, "INVALID_DOCUMENT", "not a JSON object");
    }

    /** Only the patch {@code 0}, directly before a put or delete of its coordinate, is the gateway's existence test. */
    @Test
    void patchThatOnlyResemblesTheExistenceTestIsRefused() {
        Operation existenceTest = Operation.patch(ORDER, "0".getBytes(UTF_8));
        byte[] json = "{}".getBytes(UTF_8);
        for (List<Operation> batch : List.of(
                List.of(existenceTest),
                List.of(existenceTest, Operation.patch(ORDER, json)),
                List.of(existenceTest, Operation.put(ORDER + "/item", json)),
                List.of(Operation.put(ORDER, json), existenceTest),
                List.of(Operation.patch(ORDER, "1".getBytes(UTF_8)), Operation.put(ORDER, json)),
                List.of(Operation.patch(ORDER, "[]".getBytes(UTF_8)), Operation.delete(ORDER)))) {
            assertThatThrownBy(() -> client.batch(batch))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_DOCUMENT);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET", "PUT", "PATCH", "DELETE"})
    void encodedIdDoesNotReachAnotherDocument(String method) {
        requireRefusal(
                gateway.sendRequest(method, "/v1/documents/users/1%2Forders%2F7", method.startsWith("P") ? "{}" : ""),
                400,
                "INVALID_COORDINATE");
    }

    @Test
    void writeWithAnEmptyIdIsRefusedByEveryInterface() throws IOException {
        for (String path : List.of("/v1/documents/" + EMPTY_ID, "/v1/documents/users%2F1%2Forders%2F")) {
            requireRefusal(gateway.sendRequest("DELETE", path + "?recursive=true", ""), 400, "INVALID_COORDINATE");
            requireRefusal(gateway.sendRequest("PUT", path, "1"), 400, "INVALID_COORDINATE");
            requireRefusal(gateway.sendRequest("PATCH", path, "1"), 400, "INVALID_COORDINATE");
        }
        requireRefusal(
                sendBatch(formatOperation("delete", EMPTY_ID, ",\"recursive\":true")), 400, "INVALID_COORDINATE");
        for (Operation operation : List.of(
                Operation.deleteSubtree(EMPTY_ID), Operation.check(EMPTY_ID).ifAbsent())) {
            assertThatThrownBy(() -> client.batch(List.of(Operation.delete(ORDER), operation)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_COORDINATE);
        }
        cluster.run("delete", "--recursive", EMPTY_ID).requireFailure(1, "INVALID_COORDINATE", "empty id");
        Path file = Files.writeString(
                directory.resolve("empty-id.jsonl"), formatRecord("users/4") + formatRecord(EMPTY_ID));
        cluster.run("import", file.toString()).requireFailure(1, "INVALID_COORDINATE", "line 2");
    }

    @Test
    void checkWithoutAConditionIsRefused() {
        requireRefusal(sendBatch(formatOperation("check", "users/1/billing", "")), 400, "INVALID_REQUEST", "condition");
        requireRefusal(
                sendBatch(formatOperation("check", "users/1/billing", ",\"if_absent\":false")), 400, "INVALID_REQUEST");
        assertThatThrownBy(() -> client.batch(List.of(Operation.check("users/1/billing"), Operation.delete(ORDER))))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"ifVersion\":1",
                "\"if_version\":null",
                "\"if_version\":\"\"",
                "\"if_absent\":true,\"if_absent\":false"
            })
    void malformedConditionDoesNotMakeABatchUnconditional(String fields) {
        requireRefusal(sendBatch(formatOperation("delete", ORDER, "," + fields)), 400, "INVALID_REQUEST");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Content-Length: 4\r\n\r\n12",
                "Transfer-Encoding: chunked\r\n\r\n2\r\n12\r\n",
                "Transfer-Encoding: gzip, chunked\r\n\r\n2\r\n12\r\n0\r\n\r\n"
            })
    void truncatedOrEncodedBodyIsNotStored(String headerAndBody) throws IOException {
        URI url = URI.create(cluster.getFile().gateway());
        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            socket.getOutputStream()
                    .write(("PUT " + ORDER_PATH + " HTTP/1.1\r\nAuthorization: Bearer "
                                    + cluster.getFile().token() + "\r\n" + headerAndBody)
                            .getBytes(UTF_8));
            socket.shutdownOutput();
            assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).startsWith("HTTP/1.1 400");
        }
    }

    @ParameterizedTest
    @CsvSource({"1,Unexpected data", "5,line 2: the gzip data is truncated", "30,line 2: the gzip data is truncated"})
    void importReportsATruncatedSecondGzipMember(int byteCount, String expectedMessage) throws IOException {
        Path file = Files.write(directory.resolve("members.jsonl.gz"), encodeGzip(formatRecord("users/5")));
        Files.write(file, Arrays.copyOf(encodeGzip(formatRecord("users/6")), byteCount), StandardOpenOption.APPEND);
        cluster.run("import", file.toString()).requireFailure(1, "IO_ERROR", expectedMessage);
    }

    @Test
    void argumentThatIsNotUtf8DoesNotReachTheCoordinateWithAReplacementCharacter() {
        client.put("users/M\uFFFDller", "1".getBytes(UTF_8));

        deleteWithOctalEscapes("users/M\\344ller").requireFailure(2, "is not valid UTF-8");
        assertThat(client.get("users/M\uFFFDller")).isPresent();
        deleteWithOctalEscapes("users/M\\357\\277\\275ller").requireSuccess();
        assertThat(client.get("users/M\uFFFDller")).isEmpty();
    }

    @Test
    void importStoresEveryGzipMember() throws IOException {
        Path file = Files.write(directory.resolve("members.jsonl.gz"), encodeGzip(formatRecord("users/7")));
        Files.write(file, encodeGzip(formatRecord("users/8")), StandardOpenOption.APPEND);
        assertThat(cluster.run("import", file.toString()).requireSuccess()).contains("2 records");
        assertThat(client.get("users/8")).isPresent();
    }

    @Test
    void importStoresNothingOfAGzipFileWithAWrongChecksum() throws IOException {
        byte[] content =
                encodeGzip(formatRecord(ORDER) + formatRecord("users/9").repeat(5000));
        content[new String(content, ISO_8859_1).indexOf("1000")] = '9';
        Path file = Files.write(directory.resolve("damaged.jsonl.gz"), content);
        cluster.run("import", file.toString()).requireFailure(1, "IO_ERROR", "corrupt");
    }

    /** Java cannot pass invalid bytes to a process, so a shell expands {@code coordinate}. */
    private static CommandResult deleteWithOctalEscapes(String coordinate) {
        ProcessBuilder builder = cluster.createBuilder(TestCluster.LAUNCHER, "delete");
        builder.command().addAll(0, List.of("sh", "-c", "exec \"$@\" \"$(printf \"$0\")\"", coordinate));
        return CommandResult.run(builder);
    }

    /** Sends a batch that deletes the order after {@code operation}. */
    private static HttpResponse<String> sendBatch(String operation) {
        return gateway.sendRequest(
                "POST",
                "/v1/batch",
                "{\"operations\":[" + operation + "," + formatOperation("delete", ORDER, "") + "]}");
    }

    private static String formatOperation(String kind, String coordinate, String otherFields) {
        return "{\"op\":\"" + kind + "\",\"coordinate\":\"" + coordinate + "\"" + otherFields + "}";
    }

    private static String formatRecord(String coordinate) {
        return "{\"coordinate\":\"" + coordinate + "\",\"document\":{\"total\":1000}}\n";
    }

    /** Returns one member whose blocks are not compressed. */
    private static byte[] encodeGzip(String text) throws IOException {
        ByteArrayOutputStream member = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(member) {
            {
                def.setLevel(Deflater.NO_COMPRESSION);
            }
        }) {
            output.write(text.getBytes(UTF_8));
        }
        return member.toByteArray();
    }

    private static void requireRefusal(HttpResponse<String> response, int expectedStatus, String... bodyParts) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
        assertThat(response.body()).contains(bodyParts);
    }
}
