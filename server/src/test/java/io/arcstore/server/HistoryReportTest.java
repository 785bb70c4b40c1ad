package io.arcstore.server;

import static io.arcstore.server.TestNode.TIMEOUT;
import static io.arcstore.server.TestNode.TOKEN;
import static io.arcstore.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.AccessToken;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.History;
import io.arcstore.model.Member;
import io.arcstore.model.Role;
import io.arcstore.model.TokenText;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ArcPosition;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.protocol.SignedPosition;
import io.arcstore.server.security.ClientAuthorizer;
import io.arcstore.server.security.NodeCredentials;
import io.arcstore.storage.log.SharedMemoryFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a client without the admin role can report about the history of the cluster. */
@Timeout(value = 120, unit = TimeUnit.SECONDS, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HistoryReportTest {
    private String clusterId;
    private TestNodes nodes;
    private List<Member> members;
    private ArcstoreClient writer;

    @TempDir
    Path directory;

    @BeforeEach
    void createCluster() throws Exception {
        nodes = new TestNodes(directory);
        members = TestNodes.createMembers(1);
        clusterId = nodes.getClusterId("current");
        nodes.createCluster("current", members, TOKEN);
        writer = nodes.connectClient(members, createToken("a"));
        writer.put("users/1", new byte[] {'1'});
    }

    @AfterEach
    void stopNodes() throws Exception {
        nodes.stopAll();
    }

    @Test
    void inventedHistoryIsRefusedAndLeavesNoEvidence() {
        History divergent = new History(1, List.of(new History.Recovery(1, 7, 1, Long.MAX_VALUE, true)));
        for (History history : List.of(divergent, new History(1000, List.of()))) {
            for (String signature : new String[] {null, "0".repeat(64)}) {
                assertThat(writer.callNode("n1", new Request.ReportHistory(clusterId, history, signature), TIMEOUT))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST);
            }
        }

        assertThat(describeEvidence()).isEmpty();
        assertThat(writer.get("users/1")).isPresent();
    }

    @Test
    void historyThatANodeHasSignedIsEvidenceAgainstAnOldDisk() throws Exception {
        Member member = members.getFirst();
        nodes.stopNode(member);
        nodes.copyDirectory("current", "copy");
        nodes.startNode("current", member, List.of(), TOKEN);
        createToken("b");
        writer.fetchTopology();
        nodes.stopNode(member);
        Files.deleteIfExists(new SharedMemoryFile(Path.of("/dev/shm"), member.id()).getFile(clusterId));

        nodes.startNode("copy", member, List.of(), TOKEN);

        waitUntil(() -> !describeEvidence().isEmpty());
        assertThat(describeEvidence())
                .anyMatch(reason ->
                        reason.contains("epoch " + writer.findTopology().getEpoch()));
    }

    @Test
    void signedHistoryIsAcceptedFromATokenWithPrefixes() {
        ArcstoreClient reporter = nodes.connectClient(members, createToken("b", Coordinate.parse("users/1")));
        SignedHistory signed = new ClientAuthorizer(
                        TOKEN, new NodeCredentials(List.of(TOKEN), null), reporter::findTopology)
                .signHistory();
        Request report = new Request.ReportHistory(clusterId, signed.history(), signed.signature());

        assertThat(reporter.callNode("n1", report, TIMEOUT)).isInstanceOf(Response.Done.class);
        Request superseded =
                new Request.ReportHistory(clusterId, signed.history(), signed.signature(), /* isSuperseded= */ true);
        assertThat(reporter.callNode("n1", superseded, TIMEOUT))
                .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
        Request altered = new Request.ReportHistory(clusterId, new History(1000, List.of()), signed.signature());
        assertThat(reporter.callNode("n1", altered, TIMEOUT)).hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
    }

    @Test
    void onlyASignedPositionIsAcceptedFromAClient() {
        ArcstoreClient writer = nodes.connectClient(members, createToken("c"));
        History history = writer.fetchTopology().getHistory();
        SignedPosition invented = new SignedPosition(
                new ArcPosition(1, 0, 0, 1, 1_000_000), history.epoch(), history.getRecoveryId(), "");
        SignedPosition signed = signPosition(writer, invented.withSignature("unsigned"));
        SignedPosition otherArc = new SignedPosition(
                new ArcPosition(2, 0, 0, 1, 1_000_000), history.epoch(), history.getRecoveryId(), signed.signature());

        for (Request report : List.of(
                new Request.ReportPosition(invented, /* isVerified= */ false),
                new Request.ReportPosition(otherArc, /* isVerified= */ false),
                new Request.ReportPosition(signed, /* isVerified= */ true))) {
            assertThat(writer.callNode("n1", report, TIMEOUT)).hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
        }
        writer.put("users/1", new byte[] {'1'});
        assertThat(describeEvidence()).isEmpty();

        TestNode.waitUntil(() -> {
            writer.callNode("n1", new Request.ReportPosition(signed, /* isVerified= */ false), TIMEOUT)
                    .requireType(Response.Done.class);
            return !describeEvidence().isEmpty();
        });
        assertThat(describeEvidence()).containsExactly("arc 1 lacks a write that it has acknowledged to a client");
    }

    /** The threads of a client share their positions, and can start on two clusters that have the same root token. */
    @Test
    void positionOfAnotherClusterIsRefusedAlsoWithTheRootToken() {
        ArcstoreClient administrator = nodes.connectClient(members, TOKEN);
        Topology topology = administrator.fetchTopology();
        SignedPosition foreign = new SignedPosition(
                new ArcPosition(1, 0, 0, 1, 1_000_000),
                topology.getEpoch(),
                topology.getHistory().getRecoveryId(),
                "0".repeat(64));

        assertThat(administrator.callNode("n1", new Request.ReportPosition(foreign, /* isVerified= */ false), TIMEOUT))
                .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);

        administrator.put("users/1", new byte[] {'1'});
        assertThat(describeEvidence()).isEmpty();
    }

    private static SignedPosition signPosition(ArcstoreClient client, SignedPosition position) {
        Response result = new ClientAuthorizer(TOKEN, new NodeCredentials(List.of(TOKEN), null), client::findTopology)
                .filterResponse(new Response.WriteResult(1, 1, 1).withPosition(position));
        return Objects.requireNonNull(
                result.requireType(Response.WriteResult.class).position());
    }

    private String createToken(String hexDigit, Coordinate... prefixes) {
        String secret = hexDigit.repeat(64);
        AccessToken token =
                new AccessToken(hexDigit, TokenText.computeDigest(secret), Role.WRITE, List.of(prefixes), false);
        Response response = nodes.getNode(members.getFirst())
                .getClient()
                .callController(new ControllerRequest.CreateToken(token), TIMEOUT);
        return TokenText.formatToken(
                response.requireType(ControllerResponse.Committed.class).epoch(), secret);
    }

    private List<String> describeEvidence() {
        Response.NodeStatus status = nodes.getNode(members.getFirst())
                .sendRequest(new Request.GetNodeStatus())
                .requireType(Response.NodeStatus.class);
        return status.stalenessEvidence().describeAgainst(status.epoch());
    }
}
