package io.arcstore.cli.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.TokenText;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.Selection;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import io.arcstore.routing.ScanQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every coordinate that the limited tokens must not learn has the text {@code secret}. */
class LeaksIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int CHILD_COUNT = 40;

    @TempDir
    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ArcstoreClient root;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(directory.resolve("cluster"), 3, "--root-depth=secret-project=3");
        root = cluster.connect();
        for (String collection : List.of("tenants/b/customers", "sellers/7/customers")) {
            root.batch(IntStream.range(0, CHILD_COUNT)
                    .mapToObj(index -> createPut(collection + "/secret-" + index))
                    .toList());
            cluster.run("split", collection, "--at=secret-2", "--at=secret-3").requireSuccess();
        }
        cluster.run("split", "tenants/b/customers", "--stripes=2").requireSuccess();
    }

    @ParameterizedTest
    @ValueSource(strings = {"users", "tenants/a", "sellers/7/orders"})
    void noResponseNamesACoordinateOutsideThePrefix(String prefix) throws IOException {
        Position position = encodePath(prefix + "/1");
        List<Request> requests = new ArrayList<>(List.of(new Request.GetTopology(0), new Request.GetTopology(1)));
        for (Placement placement : root.fetchTopology().getPlacements()) {
            // The refusal of the stale epoch 0 has routes.
            requests.add(new Request.Read(
                    placement.arc().id(), 0, PositionCodec.truncate(position, 2), List.of(Scan.ofDocument(position))));
        }
        assertThat(collectResponses(root, requests.subList(0, 2))).contains("secret-2", "secret-project");
        assertThat(collectResponses(root, requests.subList(2, requests.size()))).contains("secret-2");

        requests.addAll(SampleRequests.createAll());
        try (ArcstoreClient client = connect(createToken("--prefix=" + prefix))) {
            String responses = collectResponses(client, requests);
            assertThat(responses).doesNotContain("secret", "customers");
            if (prefix.contains("/")) {
                assertThat(responses)
                        .doesNotContain(
                                new String(encodePath("tenants/b").bytes(), 0, Position.HASH_BYTES, ISO_8859_1));
            }
        }
    }

    @Test
    void locateIsLimitedToThePrefixes() throws IOException {
        String option =
                "--token-file=" + Files.writeString(directory.resolve("a.token"), createToken("--prefix=tenants/a"));
        CommandResult result = cluster.run("locate", "tenants/b", option);
        result.requireFailure(1, "FORBIDDEN");
        assertThat(result.toString()).doesNotContain("secret");
        assertThat(cluster.run("locate", "tenants/a", "--json", option).requireSuccess())
                .contains("\"id\":" + root.locate("tenants/a").arcs().getFirst().id() + ",");
    }

    @ParameterizedTest
    @ValueSource(strings = {"users", "users/1", "sellers/7/customers"})
    void locateUnderAPrefixNamesTheLeaders(String prefix) throws IOException {
        try (ArcstoreClient client = connect(createToken("--prefix=" + prefix))) {
            TestCluster.waitUntil(
                    "locate names a leader of each arc",
                    () -> client.locate(prefix).arcs().stream()
                            .allMatch(
                                    arc -> arc.leader() != null && arc.owners().contains(arc.leader())));
        }
    }

    @Test
    void revocationWithoutTheAdminRoleIsForbidden() throws IOException {
        cluster.run("token", "create", "leaked", "--role=write").requireSuccess();
        Path tokenFile = Files.writeString(directory.resolve("writer.token"), createToken());

        cluster.run("token", "revoke", "leaked", "--token-file=" + tokenFile).requireFailure(1, "FORBIDDEN");
    }

    @Test
    void nodeDoesNotRouteByAnotherRoot() throws IOException {
        Position other = encodePath("tenants/b/customers/secret-25");
        Arc arc = root.fetchTopology()
                .getArcIndex()
                .findOverlapping(Scan.ofDocument(other).interval())
                .getFirst();
        try (ArcstoreClient client = connect(createToken("--prefix=tenants/a"))) {
            for (List<Scan> scans : List.of(List.<Scan>of(), List.of(Scan.ofDocument(encodePath("tenants/a"))))) {
                assertThat(client.callNode("n1", new Request.Read(arc.id(), arc.getEpoch(), other, scans), TIMEOUT))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
            }
        }
    }

    @Test
    void prefixAboveTheRootDoesNotPermitItsSegmentsUnderTheHashOfAnotherRoot() throws IOException {
        Position own = encodePath("users/1");
        byte[] bytes = own.bytes().clone();
        System.arraycopy(encodePath("sellers/8").bytes(), 0, bytes, 0, Position.HASH_BYTES);
        Position foreign = new Position(bytes);
        Arc arc = root.fetchTopology()
                .getArcIndex()
                .findOverlapping(Scan.ofDocument(foreign).interval())
                .getFirst();

        try (ArcstoreClient client = connect(createToken("--prefix=users"))) {
            assertThat(client.callNode("n1", new Request.Probe(arc.id(), own), TIMEOUT))
                    .isInstanceOf(Response.ProbeResult.class);
            assertThat(client.get("users")).isEmpty();
            for (Request request : List.of(
                    new Request.Probe(arc.id(), foreign),
                    new Request.Read(arc.id(), arc.getEpoch(), foreign, List.of(Scan.ofDocument(foreign))))) {
                assertThat(client.callNode("n1", request, TIMEOUT))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
            }
        }
    }

    /** At its work limit, a scan with a depth or a count ends at a boundary that derives from any key of its interval. */
    @Test
    void prefixAboveTheRootScansAllRootsOnlyForDocumentsOfAnyDepth() throws IOException {
        Arc arc =
                root.fetchTopology().getArcIndex().findOverlapping(Interval.ALL).getFirst();
        Selection selection = Selection.ALL.withPattern("members/**");
        Scan scan = Scan.ofInterval(Interval.ALL);
        Position foreignPosition = PositionCodec.encode(
                Coordinate.parse("tenants/z/mail"),
                root.fetchTopology().getSettings().rootDepths());
        IntStream.range(0, 5).forEach(id -> root.put("members/" + id + "/cart", new byte[] {'1'}));
        root.put("members/1/profile", new byte[] {'1'});

        try (ArcstoreClient client = connect(createToken("--prefix=members"))) {
            assertThat(client.scan(ScanQuery.of("members/*/profile")))
                    .map(Document::getPath)
                    .containsExactly("members/1/profile");
            assertThat(client.scan(ScanQuery.of("members/**").withLimit(1))).hasSize(6);
            for (Scan refused : List.of(
                    scan.withSelection(Selection.ALL.withPattern("tenants/**")),
                    scan.withSelection(selection.withOutput(Selection.Output.COUNT)),
                    Scan.ofInterval(new Interval(foreignPosition, Position.MAX)).withSelection(selection),
                    Scan.ofInterval(new Interval(Position.MIN, foreignPosition)).withSelection(selection),
                    new Scan(Interval.ALL, false, 1, 4, selection))) {
                Request read = new Request.Read(arc.id(), arc.getEpoch(), null, List.of(refused));
                assertThat(client.callNode("n1", read, TIMEOUT))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
            }
        }
    }

    /** Its holder can construct a root with any hash. */
    @Test
    void probeWithAPrefixAboveTheRootDoesNotDependOnTheHash() throws IOException {
        Position written = encodePath("users/written");
        long arcId = root.fetchTopology()
                .getArcIndex()
                .findOverlapping(Scan.ofDocument(written).interval())
                .getFirst()
                .id();
        try (ArcstoreClient client = connect(createToken("--prefix=users"))) {
            ToLongFunction<Position> getRequiredIndex =
                    position -> client.callNode("n1", new Request.Probe(arcId, position), TIMEOUT)
                            .requireType(Response.ProbeResult.class)
                            .requiredIndex();
            client.put("users/written", new byte[] {'1'});

            assertThat(getRequiredIndex.applyAsLong(written))
                    .isLessThanOrEqualTo(getRequiredIndex.applyAsLong(encodePath("users/unwritten")));
        }
    }

    @Test
    void limitedClientsFollowTheSplitsOfTheirRoot() throws IOException {
        try (ArcstoreClient aboveRoot = connect(createToken("--prefix=shops"));
                ArcstoreClient collection = connect(createToken("--prefix=shops/1/orders"));
                ArcstoreClient child = connect(createToken("--prefix=shops/1/orders/500"))) {
            for (String layout : List.of("--at=10", "--stripes=3", "--at=5")) {
                assertThat(child.get("shops/1/orders/500")).isEmpty();
                cluster.run("split", "shops/1/orders", layout).requireSuccess();
                verifyWritesAndReads(child, "shops/1/orders/500", 0);
                verifyWritesAndReads(collection, "shops/1/orders", 0);
                verifyWritesAndReads(aboveRoot, "shops/1/orders", 3);
            }
            assertThat(collection.locate("shops/1/orders").arcs())
                    .hasSameSizeAs(root.locate("shops/1/orders").arcs())
                    .hasSize(6);
        }
    }

    @Test
    void onlyAnAdminSeesTheOtherTokens() throws IOException {
        String digest = TokenText.computeDigest(createToken("--prefix=private-prefix/1"));
        List<Request> requests = List.of(new Request.GetTopology(0), new ControllerRequest.ConfirmTopology(0));
        assertThat(collectResponses(root, requests)).contains(digest, "private-prefix");
        try (ArcstoreClient client = connect(createToken())) {
            assertThat(collectResponses(client, requests))
                    .contains("secret-2")
                    .doesNotContain(digest, "private-prefix");
            assertThat(collectResponses(client, SampleRequests.createAll())).doesNotContain(digest, "private-prefix");
        }
    }

    @Test
    void prefixWithAnEmptyIdIsRefused() {
        cluster.run("token", "create", "empty", "--role=read", "--prefix=tenants/")
                .requireFailure(1, "INVALID_COORDINATE");
    }

    /** Stores children of {@code parent} in one batch, reads and exports them, and deletes them. */
    private static void verifyWritesAndReads(ArcstoreClient client, String parent, int firstId) {
        List<String> paths = IntStream.range(firstId, CHILD_COUNT)
                .mapToObj(id -> parent + "/" + id)
                .toList();
        client.batch(paths.stream().map(LeaksIT::createPut).toList());
        assertThat(client.readSubtree(parent, 100, null).subrings().getFirst().documents())
                .map(Document::getPath)
                .isEqualTo(paths);
        List<String> exported = new ArrayList<>();
        client.export(parent, document -> exported.add(document.getPath()));
        assertThat(exported).isEqualTo(paths);
        client.deleteSubtree(parent);
    }

    /** Returns the encoded responses of every node, with one character per byte. */
    private static String collectResponses(ArcstoreClient client, List<Request> requests) throws IOException {
        StringBuilder responses = new StringBuilder();
        for (String address : cluster.getFile().seeds()) {
            for (Request request : requests) {
                responses.append(new String(
                        Codec.of(Response.class).encode(client.callNode(address, request, TIMEOUT)), ISO_8859_1));
            }
        }
        return responses.toString();
    }

    private static String createToken(String... options) {
        List<String> arguments =
                new ArrayList<>(List.of("token", "create", UUID.randomUUID().toString(), "--role=write"));
        arguments.addAll(List.of(options));
        return cluster.run(arguments.toArray(String[]::new)).requireSuccess().strip();
    }

    private static ArcstoreClient connect(String token) throws IOException {
        return ArcstoreClient.connect(cluster.getFile()
                .toClientOptions(cluster.getDirectory(), token)
                .withReadTimeout(TIMEOUT)
                .withWriteTimeout(TIMEOUT));
    }

    private static Operation createPut(String coordinate) {
        return Operation.put(coordinate, new byte[] {'1'});
    }

    private static Position encodePath(String path) {
        return PositionCodec.encode(Coordinate.parse(path), RootDepths.DEFAULT);
    }
}
