package io.arcstore.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.routing.Operation;
import io.arcstore.server.TestNode;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Repeats every test of the network while the connections of clients keep moving between I/O threads and the loop of the node. */
class IoThreadNetworkTest extends NodeNetworkTest {
    private static final int CLIENT_COUNT = 8;

    @BeforeAll
    static void cycleThreadCounts() {
        System.setProperty(IoThreadPool.TEST_COUNTS_PROPERTY, "3,1,2,0");
    }

    @AfterAll
    static void restorePolicy() {
        System.clearProperty(IoThreadPool.TEST_COUNTS_PROPERTY);
    }

    /** A raw socket retries nothing, so each request must get its own answer although its connection moves. */
    @Test
    void movingConnectionsLoseNoResponseAndReadNoPartOfABatch() throws Exception {
        initializeCluster();
        writeBatch(0);
        Position root = encodePosition("users/1");
        Arc arc = client.fetchTopology().getArcIndex().findContaining(root);
        Request read = new Request.Read(
                arc.id(),
                arc.getEpoch(),
                root,
                List.of(Scan.ofDocument(encodePosition("users/1/a")), Scan.ofDocument(encodePosition("users/1/b"))));
        AtomicInteger acknowledgedValue = new AtomicInteger();
        AtomicBoolean isWriting = new AtomicBoolean(true);

        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<?>> readers = new ArrayList<>();
            for (int index = 0; index < CLIENT_COUNT; index++) {
                Socket socket = openSession();
                socket.setSoTimeout(60_000);
                readers.add(threads.submit(() -> {
                    while (isWriting.get()) {
                        int minValue = acknowledgedValue.get();
                        List<Integer> values =
                                callNode(socket, read).requireType(Response.ReadResult.class).results().stream()
                                        .map(result -> Integer.valueOf(new String(
                                                result.documents().getFirst().json(), UTF_8)))
                                        .toList();
                        assertThat(values.getFirst())
                                .isEqualTo(values.getLast())
                                .isGreaterThanOrEqualTo(minValue);
                    }
                    return true;
                }));
            }
            try {
                // Three whole cycles of the thread counts.
                for (int idleCount = 0; idleCount < 3; idleCount++) {
                    writeUntil(acknowledgedValue, "arcstore_io_threads 0.0");
                    writeUntil(acknowledgedValue, "arcstore_io_threads 3.0");
                }
            } finally {
                isWriting.set(false);
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
        }

        assertThat(client.getStatus().nodes().getFirst().getCounters().get("published_reads"))
                .isPositive();
        assertThat(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
                .filteredOn(thread -> thread.getThreadName().startsWith("arcstore-io"))
                .hasSize(3);
    }

    /** The JDK repeats no PUT, so a connection that a move closes fails the test. */
    @Test
    void movingHttpConnectionsLoseNoResponse() throws Exception {
        initializeCluster();
        AtomicBoolean isRunning = new AtomicBoolean(true);
        AtomicInteger acknowledgedValue = new AtomicInteger();
        try (ExecutorService threads = Executors.newCachedThreadPool();
                HttpClient http = HttpClient.newBuilder()
                        .proxy(HttpClient.Builder.NO_PROXY)
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            List<Future<?>> callers = new ArrayList<>();
            for (int index = 0; index < CLIENT_COUNT; index++) {
                HttpRequest.Builder request = HttpRequest.newBuilder(
                                URI.create("http://" + address + "/v1/documents/callers/" + index))
                        .header("Authorization", "Bearer " + TestNode.TOKEN);
                callers.add(threads.submit(() -> {
                    for (int value = 0; isRunning.get(); value++) {
                        HttpResponse<String> written = http.send(
                                request.PUT(HttpRequest.BodyPublishers.ofString(Integer.toString(value)))
                                        .build(),
                                HttpResponse.BodyHandlers.ofString());
                        assertThat(written.statusCode()).as(written::body).isEqualTo(200);
                        assertThat(http.send(request.GET().build(), HttpResponse.BodyHandlers.ofString())
                                        .body())
                                .isEqualTo(Integer.toString(value));
                    }
                    return true;
                }));
            }
            try {
                for (int idleCount = 0; idleCount < 3; idleCount++) {
                    writeUntil(acknowledgedValue, "arcstore_io_threads 0.0");
                    writeUntil(acknowledgedValue, "arcstore_io_threads 3.0");
                }
            } finally {
                isRunning.set(false);
            }
            for (Future<?> caller : callers) {
                caller.get();
            }
        }
    }

    private void writeUntil(AtomicInteger acknowledgedValue, String metricLine) {
        do {
            for (int count = 0; count < 5; count++) {
                writeBatch(acknowledgedValue.get() + 1);
                acknowledgedValue.incrementAndGet();
            }
        } while (!fetchHttp("/metrics").contains(metricLine));
    }

    private void writeBatch(int value) {
        byte[] json = Integer.toString(value).getBytes(UTF_8);
        client.batch(List.of(Operation.put("users/1/a", json), Operation.put("users/1/b", json)));
    }

    private static Position encodePosition(String coordinate) {
        return PositionCodec.encode(Coordinate.parse(coordinate), RootDepths.DEFAULT);
    }
}
