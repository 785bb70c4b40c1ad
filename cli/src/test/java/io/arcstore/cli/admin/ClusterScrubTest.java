package io.arcstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that does not answer counts neither as verified nor as a node without saved files. */
class ClusterScrubTest {
    private static final String FAULTY_ID = "n3";
    private static final List<Member> MEMBERS = createMembers("n1", "n2", FAULTY_ID);

    private final List<Object> faultyNodeRequests = new CopyOnWriteArrayList<>();
    private final ArcstoreClient client = (ArcstoreClient) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ArcstoreClient.class}, this::answerCall);
    private List<String> faultyIds = List.of(FAULTY_ID);
    private boolean isFaultyNodeReachable = true;
    private Class<?> failingRequestType = Void.class;
    private List<Member> statusMembers = MEMBERS;
    private List<Member> latestMembers = MEMBERS;
    private ErrorCode errorCode = ErrorCode.UNAVAILABLE;

    @Test
    void verifiedNodesAllowASingleCopy() {
        assertThatCode(() -> checkLowering(3, 1)).doesNotThrowAnyException();
    }

    @Test
    void unreachableNodePreventsASingleCopyAndGetsNoRequest() {
        isFaultyNodeReachable = false;
        failingRequestType = ScrubRequest.class;

        assertThatThrownBy(() -> checkLowering(3, 1)).hasMessageContaining("node n3");
        assertThat(faultyNodeRequests).isEmpty();
    }

    @Test
    void refusalSuggestsNoRemovalThatWouldLeaveTooFewNodes() {
        isFaultyNodeReachable = false;

        assertThatThrownBy(() -> checkLowering(3, 1))
                .hasMessageContaining("empty data directory")
                .hasMessageNotContaining("remove");
    }

    /** A node that has restarted reports its damaged replicas only after a repair pass. */
    @ParameterizedTest
    @ValueSource(classes = {ScrubRequest.VerifyFiles.class, ScrubRequest.RepairDamage.class})
    void failedStepPreventsASingleCopy(Class<?> requestType) {
        failingRequestType = requestType;

        assertThatThrownBy(() -> checkLowering(3, 1)).hasMessageContaining("node n3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportOfSavedFilesNamesANodeThatHasNotListedItsFiles(boolean isReachable) {
        isFaultyNodeReachable = isReachable;
        failingRequestType = ScrubRequest.class;

        assertThat(SavedFileReport.collectFiles(client, createTopology(MEMBERS)).formatLines())
                .contains(FAULTY_ID)
                .doesNotContain("n2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportOfSavedFilesNamesANodeWhoseRemovalHasCompleted(boolean isRemovedBeforeStatus) {
        latestMembers = MEMBERS.subList(0, 2);
        statusMembers = isRemovedBeforeStatus ? latestMembers : MEMBERS;
        failingRequestType = ScrubRequest.class;
        errorCode = ErrorCode.INVALID_REQUEST;

        assertThat(SavedFileReport.collectFiles(client, createTopology(MEMBERS)).unlistedNodeIds())
                .containsExactly(FAULTY_ID);
    }

    @Test
    void threeOfFiveCopiesMustIncludeAVerifiedOne() {
        statusMembers = createMembers("n1", "n2", "n3", "n4", "n5");
        failingRequestType = ScrubRequest.RepairDamage.class;
        faultyIds = List.of("n1", "n2");
        assertThatCode(() -> checkLowering(5, 3)).doesNotThrowAnyException();

        faultyIds = List.of("n1", "n2", "n3");
        assertThatThrownBy(() -> checkLowering(5, 3)).hasMessageContaining("damaged or unverified");
    }

    @Test
    void unchangedOrInvalidFactorStartsNoVerification() {
        checkLowering(3, 3);
        assertThatThrownBy(() -> checkLowering(3, 2)).hasMessageContaining("expected 1, 3 or 5");

        assertThat(faultyNodeRequests).isEmpty();
    }

    private void checkLowering(int currentFactor, int newFactor) {
        ClusterSettings settings = ClusterSettings.DEFAULT.withReplicationFactor(currentFactor);
        new ClusterScrub(client)
                .requireReadableFiles(
                        Topology.create(InitialPlacement.create("test", settings, statusMembers)), newFactor);
    }

    private static List<Member> createMembers(String... nodeIds) {
        return Stream.of(nodeIds)
                .map(nodeId -> new Member(nodeId, nodeId + ":1", "z1", nodeId, 1, false))
                .toList();
    }

    private static Topology createTopology(List<Member> members) {
        ClusterSettings settings =
                members.size() < 3 ? ClusterSettings.DEFAULT.withReplicationFactor(1) : ClusterSettings.DEFAULT;
        return Topology.create(InitialPlacement.create("test", settings, members));
    }

    private Object answerCall(Object proxy, Method method, Object[] arguments) throws Throwable {
        return switch (method.getName()) {
            case "getStatus" ->
                new ClusterStatus(
                        createTopology(statusMembers),
                        statusMembers.stream().map(this::createReport).toList());
            case "fetchTopology" -> createTopology(latestMembers);
            case "callNodeAsync" -> CompletableFuture.completedFuture(answerRequest(arguments[0], arguments[1]));
            default -> InvocationHandler.invokeDefault(proxy, method, arguments);
        };
    }

    private NodeReport createReport(Member member) {
        return new NodeReport(
                member,
                isFaultyNodeReachable || !faultyIds.contains(member.id())
                        ? new Response.NodeStatus(member.id(), "test", 1, 0, List.of(), List.of(), null, 0, null, null)
                        : null);
    }

    private Response answerRequest(Object nodeId, Object request) {
        if (faultyIds.contains((String) nodeId)) {
            faultyNodeRequests.add(request);
            if (failingRequestType.isInstance(request)) {
                return Response.ErrorResponse.of(errorCode, "the request failed");
            }
        }
        return switch (request) {
            case ScrubRequest.VerifyFiles _ -> new RepairResponse.FileVerification(0);
            case ScrubRequest.ListSavedFiles _ -> new RepairResponse.SavedFileList(List.of());
            default -> new Response.Done();
        };
    }
}
