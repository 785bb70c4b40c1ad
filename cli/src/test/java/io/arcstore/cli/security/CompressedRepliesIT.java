package io.arcstore.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.Addresses;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.model.compression.CompressedJson;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.protocol.DictionaryRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.RequestFrame;
import io.arcstore.protocol.wire.ResponseFrame;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every read of these tests is compared with the written text. The nodes replace their dictionaries about every 12 s. */
class CompressedRepliesIT {
    private static final int ROOT_COUNT = 1500;
    private static final int ORDER_COUNT = 8;
    private static final List<Subring> PAGE =
            List.of(Subring.ofDocument("orders/0"), Subring.of("orders").withDescendingOrder());

    @TempDir
    static Path directory;

    private static TestCluster cluster;
    private static ArcstoreClient client;
    private static final int[] REVISIONS = new int[ROOT_COUNT];

    private final Random random = new Random(1);

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.startWithEnvironment(
                Map.of("ARCSTORE_JAVA_OPTIONS", "-Darcstore.erasureSeconds=28"), directory, 3);
        client = cluster.connect();
        IntStream.range(0, ROOT_COUNT).parallel().forEach(CompressedRepliesIT::writeRoot);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void pagesStayCorrectAndCompressedThroughAReplacementOfTheDictionaryAndARestart() throws IOException {
        String token = cluster.getFile().token();
        waitForCompressedReads();
        List<Long> firstOffer = fetchOffer(token);

        TestCluster.waitUntil("n1 deletes its dictionaries", () -> {
            for (int count = 0; count < 20; count++) {
                int rootIndex = random.nextInt(ROOT_COUNT);
                REVISIONS[rootIndex]++;
                writeRoot(rootIndex);
            }
            checkPages(client);
            return Collections.disjoint(firstOffer, fetchOffer(token));
        });
        waitForCompressedReads();

        cluster.signalNode("n2", "KILL");
        checkPages(client);
        cluster.run("cluster", "start-node", "n2").requireSuccess();
        waitForCompressedReads();
    }

    @Test
    void tokenWithAPrefixIsOfferedNoDictionaryAndReadsTheSameRoots() throws IOException {
        String token = cluster.run("token", "create", "tenant", "--role=read", "--prefix=users")
                .requireSuccess()
                .strip();
        waitForCompressedReads();
        String rootToken = cluster.getFile().token();
        TestCluster.waitUntil(
                "n1 offers a dictionary", () -> !fetchOffer(rootToken).isEmpty());

        try (ArcstoreClient tenant = ArcstoreClient.connect(
                cluster.getFile().toClientOptions(directory, token).withReadTimeout(Duration.ofMinutes(1)))) {
            long compressedCount = waitUntilCountIsStable();
            checkPages(tenant);
            assertThat(countCompressedReads()).isEqualTo(compressedCount);
        }
        assertThat(fetchOffer(token)).isEmpty();
    }

    @Test
    void filtersAndWritesUseTheTextOfCompressedCachedDocuments() {
        waitForCompressedReads();
        for (int rootIndex = 0; rootIndex < 100; rootIndex++) {
            checkPage(client, rootIndex);
            String root = "users/" + rootIndex;
            Subring filtered =
                    Subring.of("orders").withWhere(FieldPredicate.of("/number", FieldPredicate.Operator.EQ, 3));
            assertThat(listTexts(client.read(root, List.of(filtered))
                            .subrings()
                            .getFirst()
                            .documents()))
                    .containsExactly(createOrder(rootIndex, 3));

            client.write(Operation.increment(root + "/orders/3", "/number", 0));
            checkPage(client, rootIndex);
        }
    }

    /** A read without a probe by the client needs the event loop, like a miss that finds no read memory. */
    @Test
    void missOnTheEventLoopStaysCompressed() throws IOException {
        String token = cluster.getFile().token();
        Queue<String> unreadCoordinates = new ArrayDeque<>();
        TestCluster.waitUntil("n1 answers the first read of a root with a compressed document", () -> {
            String coordinate = "unread/" + random.nextLong() + "/order";
            client.put(coordinate, createOrder(0, 0).getBytes(UTF_8));
            unreadCoordinates.add(coordinate);
            // The newest documents may not have reached the store, and are plain until then.
            return unreadCoordinates.size() > 20 && isReplyCompressed(token, unreadCoordinates.remove());
        });
    }

    private static boolean isReplyCompressed(String token, String coordinate) {
        Topology topology = client.fetchTopology();
        RootDepths rootDepths = topology.getSettings().rootDepths();
        Position position = PositionCodec.encode(Coordinate.parse(coordinate), rootDepths);
        Position root = PositionCodec.encode(Coordinate.parse(coordinate.replace("/order", "")), rootDepths);
        Arc arc = Objects.requireNonNull(topology.getArcIndex().findContaining(root));
        Response response = sendRequests(
                        token,
                        new Request.GetTopology(0),
                        new DictionaryRequest.AcceptDictionaries(1),
                        new Request.Read(arc.id(), arc.getEpoch(), root, List.of(Scan.ofDocument(position))))
                .response();
        return response instanceof Response.ReadResult result
                && CompressedJson.getDictionaryId(result.results()
                                .getFirst()
                                .documents()
                                .getFirst()
                                .json())
                        != EncodedDocument.PLAIN;
    }

    private void waitForCompressedReads() {
        long initialCount = countCompressedReads();
        TestCluster.waitUntil("the nodes send compressed pages", () -> {
            checkPages(client);
            return countCompressedReads() > initialCount + 300;
        });
    }

    /** Returns the count of compressed reads, once the nodes have served the hedged copies of earlier reads. */
    private static long waitUntilCountIsStable() {
        TestCluster.waitUntil("no compressed read is in progress", () -> {
            long previousCount = countCompressedReads();
            return countCompressedReads() == previousCount;
        });
        return countCompressedReads();
    }

    private void checkPages(ArcstoreClient reader) {
        random.ints(300, 0, ROOT_COUNT).parallel().forEach(rootIndex -> checkPage(reader, rootIndex));
    }

    private static void checkPage(ArcstoreClient reader, int rootIndex) {
        var subrings = reader.read("users/" + rootIndex, PAGE).subrings();
        List<String> orders = IntStream.range(0, ORDER_COUNT)
                .mapToObj(number -> createOrder(rootIndex, number))
                .toList();
        assertThat(listTexts(subrings.get(0).documents())).containsExactly(orders.getFirst());
        assertThat(listTexts(subrings.get(1).documents())).isEqualTo(orders.reversed());
    }

    private static List<String> listTexts(List<Document> documents) {
        return documents.stream()
                .map(document -> new String(document.getJson(), UTF_8))
                .toList();
    }

    private static long countCompressedReads() {
        return client.getStatus().nodes().stream()
                .mapToLong(node -> node.getCounters().getOrDefault("compressed_reads", 0L))
                .sum();
    }

    private static void writeRoot(int rootIndex) {
        client.batch(IntStream.range(0, ORDER_COUNT)
                .mapToObj(number -> Operation.put(
                        "users/" + rootIndex + "/orders/" + number,
                        createOrder(rootIndex, number).getBytes(UTF_8)))
                .toList());
    }

    private static String createOrder(int rootIndex, int number) {
        return new Random(Objects.hash(rootIndex, number, REVISIONS[rootIndex]))
                .ints(16, 0, 200)
                .mapToObj(item -> "{\"title\":\"Article " + Long.toHexString(new Random(item).nextLong())
                        + "\",\"category\":\"household\"}")
                .collect(Collectors.joining(",", "{\"number\":" + number + ",\"items\":[", "]}"));
    }

    /** Returns the hashes in the first response of n1 to a new connection. */
    private static List<Long> fetchOffer(String token) {
        return Objects.requireNonNullElse(
                sendRequests(token, new Request.GetTopology(0)).dictionaryHashes(), List.of());
    }

    /** Sends {@code requests} to n1 on a new connection, each after the previous response, and returns the last response. */
    private static ResponseFrame sendRequests(String token, Request... requests) {
        ByteBuf output = Unpooled.buffer();
        Frames.writeHello(new Hello.Client(token), output);
        try (Socket socket = new Socket()) {
            socket.connect(Addresses.resolveAddress(cluster.getNode("n1").address()));
            socket.getOutputStream().write(ByteBufUtil.getBytes(output));
            DataInputStream input = new DataInputStream(socket.getInputStream());
            input.skipNBytes(input.readInt());
            List<ResponseFrame> responses = new ArrayList<>();
            for (Request request : requests) {
                Frames.writeFrame(Frames.REQUEST, new RequestFrame(responses.size() + 1, request), output.clear());
                socket.getOutputStream().write(ByteBufUtil.getBytes(output));
                responses.add(Frames.RESPONSE.decode(input.readNBytes(input.readInt())));
            }
            return responses.getLast();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
