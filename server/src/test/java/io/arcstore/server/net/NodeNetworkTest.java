package io.arcstore.server.net;

import static io.arcstore.server.TestNode.TIMEOUT;
import static io.arcstore.server.TestNode.TOKEN;
import static io.arcstore.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.client.Addresses;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Arc;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.Member;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Release;
import io.arcstore.model.RootDepths;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.HelloReply;
import io.arcstore.protocol.wire.RequestFrame;
import io.arcstore.protocol.wire.ResponseFrame;
import io.arcstore.routing.Operation;
import io.arcstore.server.TestNode;
import io.arcstore.server.http.DescriptorLimit;
import io.arcstore.server.security.NodeCredentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives one node in this process over raw sockets, with input that the client never sends. */
@Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeNetworkTest {
    private static final byte[] LARGE_DOCUMENT = createDocument(1 << 20);

    private final List<Socket> sockets = new ArrayList<>();
    String address;
    private TestNode node;
    ArcstoreClient client;
    private Member member;

    @BeforeEach
    void startNode(@TempDir Path directory) throws IOException {
        address = TestNode.findFreeAddress();
        member = new Member("n1", address, "z1", "m1", 1, false);
        node = new TestNode(member, directory, List.of());
        client = node.getClient();
    }

    @AfterEach
    void stopNode() throws Exception {
        closeSockets();
        node.stopNode();
    }

    @Test
    void aNodeIsHealthyAtOnceAndReadyOnlyWhenItVotes() throws IOException {
        assertThat(fetchHttp("/health")).startsWith("HTTP/1.1 200");
        assertThat(fetchHttp("/ready")).startsWith("HTTP/1.1 503");
        assertThat(fetchHttp("/v1/status")).startsWith("HTTP/1.1 503").contains("belongs to no cluster yet");

        initializeCluster();
        client.put("users/1", new byte[] {'1'});

        waitUntil(() -> fetchHttp("/ready").startsWith("HTTP/1.1 200"));
        waitUntil(() -> fetchHttp("/metrics").contains("\narcstore_documents 1.0\n"));
        assertThat(fetchHttp("/metrics")).contains("\narcstore_applied_writes_total 1.0\n", "jvm_memory_used_bytes");
    }

    @Test
    void everyMetricOfTheExampleAlertsExists() throws IOException {
        initializeCluster();
        client.put("users/1", new byte[] {'1'});
        client.callNode(address, new Request.Read(-1, 0, null, List.of()), TIMEOUT);

        List<String> names = Pattern.compile("arcstore_\\w+")
                .matcher(Files.readString(Path.of("../deploy/alerts.yml")))
                .results()
                .map(MatchResult::group)
                // FeedIT checks those that exist only after a read of a feed.
                .filter(name -> !name.contains("certificate") && !name.startsWith("arcstore_feed_"))
                // IncidentsIT checks those of a gateway, and ArchiveIT those of the coordinator of an archive.
                .filter(name -> !name.matches("arcstore_(cluster_.*|archive_(lag_seconds|failing|base_age_seconds))"))
                .toList();

        assertThat(fetchHttp("/metrics")).contains(names);
    }

    @Test
    void malformedFramesCloseOnlyTheirConnection() throws IOException {
        Socket oversizedHello = openSocket();
        sendBytes(oversizedHello, output -> output.writeInt(Frames.MAX_HELLO_BYTES + 1));
        Socket oversized = openSession();
        sendBytes(oversized, output -> output.writeInt(Frames.MAX_REQUEST_BYTES + 1));
        Socket negative = openSession();
        sendBytes(negative, output -> output.writeInt(-1));
        Socket undecodable = openSession();
        sendBytes(undecodable, output -> output.writeInt(Long.BYTES).writeLong(-1));
        Socket truncated = openSession();
        sendBytes(truncated, output -> output.writeInt(100).writeLong(1));
        truncated.shutdownOutput();

        for (Socket socket : List.of(oversizedHello, oversized, negative, undecodable, truncated)) {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(client.callNode(address, new Request.GetNodeStatus(), TIMEOUT))
                .isInstanceOf(Response.NodeStatus.class);
    }

    @Test
    void obsoleteProtocolVersionIsRefusedWithBothVersions() throws IOException {
        Socket socket = openSocket();
        sendBytes(socket, output -> output.writeInt(6).writeInt(Frames.MAGIC).writeShort(5));

        assertThat(readFrame(socket, Frames.HELLO_REPLY))
                .asString()
                .contains("INVALID_REQUEST", "protocol version is 5", "needs 6 or later", "upgrade the client");
    }

    @Test
    void peerOfAnotherClusterIsRefused() throws IOException {
        initializeCluster();

        assertThat(exchangeHellos(
                        openSocket(),
                        Release.CURRENT.formatVersion(),
                        new Hello.Peer(TOKEN, "n2", address, "n1", false, 0, "other")))
                .isEqualTo(new HelloReply.Refused(ErrorCode.UNAVAILABLE, "the node belongs to another cluster"));
    }

    @Test
    void peerThatExpectsAnotherNodeIsRefused() throws IOException {
        assertThat(exchangeHellos(new Hello.Peer(TOKEN, "n2", address, "n3", false, 0, null)))
                .isEqualTo(
                        new HelloReply.Refused(ErrorCode.INVALID_REQUEST, "the node at " + address + " is n1, not n3"));
    }

    /** UNAUTHENTICATED would end calls that the other owners can serve. */
    @Test
    void clientOfAnotherClusterIsRefusedAsUnavailableWhateverItsToken() throws IOException {
        assertThat(exchangeHellos(new Hello.Client("other-token", null, 0, "other")))
                .isEqualTo(new HelloReply.Refused(ErrorCode.UNAVAILABLE, "the node belongs to no cluster yet"));

        initializeCluster();

        for (String token : List.of(TOKEN, "other-token")) {
            assertThat(exchangeHellos(new Hello.Client(token, null, 0, "other")))
                    .isEqualTo(new HelloReply.Refused(ErrorCode.UNAVAILABLE, "the node belongs to another cluster"));
        }
    }

    @Test
    void announcementOfAnotherClusterWithTheSameRootTokenIsRefused() throws IOException {
        initializeCluster();
        NodeCredentials credentials = new NodeCredentials(List.of(TOKEN), null);
        String ownSignature = credentials.signAddress(client.fetchTopology().getClusterId(), address);

        assertThat(exchangeHellos(new Hello.Announcement(address, ownSignature)))
                .isInstanceOf(HelloReply.Accepted.class);
        assertThat(exchangeHellos(new Hello.Announcement(address, credentials.signAddress("other", address))))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void connectionUsesTheNewestVersionOfBothSidesUnlessANodeRequiresMore() throws IOException {
        int current = Release.CURRENT.formatVersion();

        assertThat(exchangeHellos(openSocket(), current + 1, new Hello.Client(TOKEN)))
                .isEqualTo(new HelloReply.Accepted("n1", current));
        assertThat(exchangeHellos(openSocket(), current + 1, createPeerHello(current)))
                .isEqualTo(new HelloReply.Accepted("n1", current));
        assertThat(exchangeHellos(openSocket(), current + 1, createPeerHello(current + 1)))
                .asString()
                .contains("Refused", "need " + (current + 1));
        assertThat(exchangeHellos(openSocket(), current - 1, createPeerHello(0)))
                .isEqualTo(new HelloReply.Accepted("n1", current - 1));
    }

    @Test
    void previousVersionCannotJoinAFinalizedCluster() throws IOException {
        initializeCluster();
        Socket socket = openSocket();
        Member added = new Member("n2", TestNode.findFreeAddress(), "z1", "m2", 1, false);
        int previous = Release.CURRENT.formatVersion() - 1;

        assertThat(exchangeHellos(openSocket(), previous, createPeerHello(0)))
                .asString()
                .contains("Refused", "protocol version is " + previous);
        assertThat(exchangeHellos(socket, previous, new Hello.Client(TOKEN)))
                .isEqualTo(new HelloReply.Accepted("n1", previous));
        assertThat(callNode(
                        socket,
                        new ControllerRequest.ChangeMembers(
                                new ControllerRequest.AddNodes(null, List.of(added)), false)))
                .asString()
                .contains("INVALID_REQUEST", "run release " + Release.CURRENT.version());
    }

    @Test
    void firstResponseHasTheClockBeforeAnyVersionIsEnabled() throws IOException {
        Socket socket = openSession();
        RequestFrame request = new RequestFrame(1, new Request.GetNodeStatus());
        sendBytes(socket, output -> Frames.writeFrame(Frames.REQUEST, request, output));

        assertThat(readFrame(socket, Frames.RESPONSE).clockMillis()).isPositive();
    }

    @Test
    void clientsAtTheConnectionLimitBlockNoHealthCheckCommandOrPeer() throws IOException {
        initializeCluster();
        int limit = DescriptorLimit.limitConnectionCount(
                MemoryBudget.ofHeap(256 << 20).getConnectionCount());
        Request probe = new Request.Probe(1, null, false);
        List<Socket> admitted = new ArrayList<>();
        List<Response> refusals = new ArrayList<>();
        long nextRefreshNanos = System.nanoTime();
        while (refusals.size() < limit / 4) {
            Socket socket = openSession();
            Response response = callNode(socket, probe);
            if (response instanceof Response.ProbeResult) {
                admitted.add(socket);
            } else {
                refusals.add(response);
            }
            // An admitted connection stays pinned only while it is used. Sequential round trips would take too long.
            if (System.nanoTime() - nextRefreshNanos >= 0) {
                for (Socket pinned : admitted) {
                    sendBytes(pinned, output -> Frames.writeFrame(Frames.REQUEST, new RequestFrame(1, probe), output));
                }
                for (Socket pinned : admitted) {
                    assertThat(readFrame(pinned, Frames.RESPONSE).response()).isInstanceOf(Response.ProbeResult.class);
                }
                nextRefreshNanos = System.nanoTime() + ConnectionSet.TICK_NANOS / 2;
            }
        }

        assertThat(admitted).hasSize(limit - limit / 8);
        assertThat(refusals).extracting("code").containsOnly(ErrorCode.OVERLOADED);
        assertThat(fetchHttp("/health")).startsWith("HTTP/1.1 200");
        assertThat(callNode(openSession(), new Request.GetNodeStatus())).isInstanceOf(Response.NodeStatus.class);
        assertThat(exchangeHellos(createPeerHello(0))).isInstanceOf(HelloReply.Accepted.class);
        assertThat(fetchHttp("/metrics"))
                .contains("\narcstore_connection_limit " + limit + ".0\n", "\narcstore_connections ");

        waitUntil(() -> fetchHttp("/metrics").contains("\narcstore_busy_connections 0.0\n"));
        assertThat(callNode(openSession(), probe))
                .as("a new client beside idle ones")
                .isInstanceOf(Response.ProbeResult.class);
    }

    @Test
    void aConnectionWithoutAHelloIsClosed() throws IOException {
        assertThat(openSocket().getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void largeRequestsBeyondTheBudgetAreRefusedBeforeTheirBodyWhileSmallOnesSucceed() throws Exception {
        initializeCluster();
        List<Socket> uploads = List.of(openSession(), openSession());
        for (Socket upload : uploads) {
            sendBytes(
                    upload,
                    output -> output.writeInt(Frames.MAX_REQUEST_BYTES).writeZero(Connection.FRAME_PREFIX_BYTES));
        }

        try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            ResponseFrame first = readers.invokeAny(uploads.stream()
                    .<Callable<ResponseFrame>>map(upload -> () -> readFrame(upload, Frames.RESPONSE))
                    .toList());
            assertThat(first.response()).hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
        }
        assertThat(client.put("users/1", new byte[] {'1'})).isPositive();

        for (Socket upload : uploads) {
            upload.close();
        }
        assertThat(client.get("users/1")).isPresent();
        assertThat(client.batch(Collections.nCopies(12, Operation.put("users/1", LARGE_DOCUMENT))))
                .isPositive();
    }

    /** An unsent reply of up to 1 MiB is in direct memory, and a larger one is on the heap. */
    @ParameterizedTest
    @ValueSource(ints = {1_040_000, 1 << 20})
    void aClientThatStopsReadingHoldsBoundedMemoryAndDoesNotBlockOthers(int documentBytes) throws IOException {
        initializeCluster();
        client.put("users/1", createDocument(documentBytes));
        Position position = PositionCodec.encode(Coordinate.parse("users/1"), RootDepths.DEFAULT);
        Request read = new Request.Read(
                client.locate("users/1").arcs().getFirst().id(), 1, position, List.of(Scan.ofDocument(position)));
        int readCount = 300;
        Socket stalled = openSession();

        sendBytes(
                stalled,
                output -> IntStream.range(0, readCount)
                        .forEach(callId -> Frames.writeFrame(Frames.REQUEST, new RequestFrame(callId, read), output)));

        // Unlike a client, a raw socket tells how many of the node's results were its own.
        Socket other = openSession();
        int otherResultCount = 50;
        for (int resultCount = 0; resultCount < otherResultCount; ) {
            resultCount += isResultOfRead(callNode(other, read)) ? 1 : 0;
            assertThat(((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT)
                            .metric()
                            .usedDirectMemory())
                    .isLessThan(readCount / 2L * documentBytes);
        }
        // The counter "reads" also has those that have started and wait for capacity, without a result.
        long producedResultCount = client.getStatus().nodes().getFirst().getReplicas().stream()
                .filter(replica -> replica.arc().id() != Arc.CONTROLLER_ID)
                .mapToLong(ReplicaStatus::readCount)
                .sum();
        for (int index = 0; index < readCount; index++) {
            var _ = isResultOfRead(readFrame(stalled, Frames.RESPONSE).response());
        }
        assertThat(producedResultCount - otherResultCount)
                .as("results produced before the stalled client read any")
                .isBetween(0L, readCount / 6L - 1);
    }

    /** Fails unless {@code response} is a result, or a refusal for lack of memory. */
    private static boolean isResultOfRead(Response response) {
        if (response instanceof Response.ReadResult) {
            return true;
        }
        assertThat(response).extracting("code").isIn(ErrorCode.OVERLOADED, ErrorCode.NO_READ_MEMORY);
        return false;
    }

    @Test
    void repliesThatAreSentInSlicesStayIntactAmongSmallOnes() {
        initializeCluster();
        List<byte[]> documents = IntStream.of(500_000, 1, 300_000, 100)
                .mapToObj(count ->
                        Arrays.toString(IntStream.range(0, count).toArray()).getBytes(StandardCharsets.UTF_8))
                .toList();
        documents.forEach(json -> client.put("users/" + json.length, json));

        var replies = documents.stream()
                .map(json -> client.getAsync("users/" + json.length))
                .toList();

        for (int index = 0; index < documents.size(); index++) {
            assertThat(Arrays.mismatch(replies.get(index).join().orElseThrow().getJson(), documents.get(index)))
                    .isEqualTo(-1);
        }
    }

    private static byte[] createDocument(int byteCount) {
        return ('"' + "x".repeat(byteCount - 2) + '"').getBytes(StandardCharsets.UTF_8);
    }

    @Test
    void aConnectionForSmallReadsRefusesALargeOneWhichTheClientRepeatsOnAnother() throws IOException {
        initializeCluster();
        byte[] json = ('"' + "x".repeat(300 << 10) + '"').getBytes(StandardCharsets.UTF_8);
        client.put("users/1", json);
        Position root = PositionCodec.encode(Coordinate.parse("users/1"), RootDepths.DEFAULT);
        Arc arc = client.fetchTopology().getArcIndex().findContaining(root);
        Socket socket = openSocket();
        exchangeHellos(socket, Release.CURRENT.formatVersion(), new Hello.Client(TOKEN, RequestClass.SMALL, 0, null));

        assertThat(callNode(socket, new Request.Read(arc.id(), arc.getEpoch(), root, List.of(Scan.ofDocument(root)))))
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE);
        assertThat(client.get("users/1").orElseThrow().getJson()).isEqualTo(json);
    }

    /** The node belongs to no cluster, so it would answer NOT_OWNER to a request that got as far as the queue. */
    @Test
    void requestWithTooManyOperationsIsRefusedBeforeItIsQueued() throws IOException {
        Position root = new Position(new byte[Long.BYTES]);
        List<Mutation> mutations = Collections.nCopies(
                Limits.MAX_BATCH_OPERATIONS + 1,
                new Mutation(Mutation.Kind.DELETE, root, new byte[0], Mutation.ANY_VERSION));

        assertThat(callNode(
                        openSession(), new Request.Write(1, 1, new RequestId(1, 1), 0, false, false, root, mutations)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE);
    }

    void initializeCluster() {
        ClusterSettings settings = new ClusterSettings(1, RootDepths.DEFAULT, 1 << 20, 1 << 30, 600_000);
        client.callNode(
                        address,
                        new Request.Initialize(
                                InitialPlacement.create(UUID.randomUUID().toString(), settings, List.of(member))),
                        TIMEOUT)
                .requireType(Response.Done.class);
    }

    String fetchHttp(String path) {
        try (Socket socket = openSocket()) {
            sendBytes(
                    socket,
                    output -> output.writeCharSequence(
                            "GET " + path + " HTTP/1.1\r\nAuthorization: Bearer " + TOKEN + "\r\n\r\n",
                            StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private Socket openSocket() throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.connect(Addresses.resolveAddress(address));
        return socket;
    }

    Socket openSession() throws IOException {
        Socket socket = openSocket();
        assertThat(exchangeHellos(socket, Release.CURRENT.formatVersion(), new Hello.Client(TOKEN)))
                .isInstanceOf(HelloReply.Accepted.class);
        return socket;
    }

    private Hello createPeerHello(int requiredVersion) {
        return new Hello.Peer(TOKEN, "n2", address, "n1", false, requiredVersion, null);
    }

    private HelloReply exchangeHellos(Hello hello) throws IOException {
        return exchangeHellos(openSocket(), Release.CURRENT.formatVersion(), hello);
    }

    private static HelloReply exchangeHellos(Socket socket, int version, Hello hello) throws IOException {
        sendBytes(socket, output -> {
            Frames.writeHello(hello, output);
            output.setShort(Frames.LENGTH_BYTES + Integer.BYTES, version);
        });
        return readFrame(socket, Frames.HELLO_REPLY);
    }

    static Response callNode(Socket socket, Request request) throws IOException {
        sendBytes(socket, output -> Frames.writeFrame(Frames.REQUEST, new RequestFrame(1, request), output));
        return readFrame(socket, Frames.RESPONSE).response();
    }

    private void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private static void sendBytes(Socket socket, Consumer<ByteBuf> writer) throws IOException {
        ByteBuf output = Unpooled.buffer();
        writer.accept(output);
        output.readBytes(socket.getOutputStream(), output.readableBytes());
    }

    private static <T> T readFrame(Socket socket, Codec<T> codec) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        return codec.decode(input.readNBytes(input.readInt()));
    }
}
