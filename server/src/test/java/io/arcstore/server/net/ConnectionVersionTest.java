package io.arcstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.AccessToken;
import io.arcstore.model.ClusterVersion;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Feature;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Role;
import io.arcstore.model.Since;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.CredentialResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionVersionTest {
    @Since(Feature.CHANGE_SETS)
    record NewRequest() {}

    private static final int NEW_VERSION = Feature.CHANGE_SETS.getFormatVersion();

    @Test
    void newerRequestIsRetriableOnlyDuringAFinalization() {
        assertThatThrownBy(() -> requireEnabled(NEW_VERSION - 1, NEW_VERSION - 1))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST);
        assertThatThrownBy(() -> requireEnabled(NEW_VERSION - 1, NEW_VERSION))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        assertThatCode(() -> requireEnabled(NEW_VERSION, NEW_VERSION)).doesNotThrowAnyException();
    }

    @Test
    void newerFieldOfAWriteNeedsTheFinalization() {
        Request.Write write =
                new Request.Write(1, 1, new RequestId(1, 1), 0, false, false, Position.MIN, List.of()).withDeadline(1);
        Request relayed = write.withUnreachableLeader("n1");
        int version = Feature.WRITE_RELAY.getFormatVersion();
        ClusterVersion pending = new ClusterVersion(version - 1, version - 1);

        assertThatCode(() -> ConnectionVersion.requireEnabled(write, pending)).doesNotThrowAnyException();
        assertThatThrownBy(() -> ConnectionVersion.requireEnabled(relayed, pending))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST);
        assertThatThrownBy(() -> ConnectionVersion.requireEnabled(relayed, new ClusterVersion(version - 1, version)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    @Test
    void provisionalNodeRefusesDocumentsOnlyToClientsThatIgnoreItsEpoch() {
        Request write = new Request.Write(1, 1, new RequestId(1, 1), 0, false, false, Position.MIN, List.of());
        Response response = new Response.Done();
        int version = Feature.PROVISIONAL_RECOVERY.getFormatVersion();
        ConnectionVersion refused = createConnectionVersion(version - 1, 5);

        assertThatThrownBy(() -> refused.checkRequest(write))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        assertThat(refused.filterResponse(write, response))
                .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);
        assertThatCode(() -> refused.checkRequest(new Request.GetNodeStatus())).doesNotThrowAnyException();
        for (ConnectionVersion served :
                List.of(createConnectionVersion(version, 5), createConnectionVersion(version - 1, 0))) {
            assertThatCode(() -> served.checkRequest(write)).doesNotThrowAnyException();
            assertThat(served.filterResponse(write, response)).isSameAs(response);
        }
    }

    @Test
    void olderBackupIsRefusedADocumentWithAnExpiryTime() {
        Request read = new BackupRequest.ReadCapturedArc(1, 1, 1, new Scan(Interval.ALL, false, 1, 1), List.of());
        int version = Feature.EXPIRY.getFormatVersion();
        Response expiring = createScanResult(1_900_000_000);
        Response permanent = createScanResult(ExpiryTimes.NEVER);

        assertThat(createConnectionVersion(version - 1, 0).filterResponse(read, expiring))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST);
        assertThat(createConnectionVersion(version - 1, 0).filterResponse(read, permanent))
                .isSameAs(permanent);
        assertThat(createConnectionVersion(version, 0).filterResponse(read, expiring))
                .isSameAs(expiring);
    }

    private static Response createScanResult(long expiresAt) {
        StoredDocument document = new StoredDocument(Position.MIN, 1, new byte[] {'1'}, expiresAt);
        return new Response.PartitionResult(1, List.of("n1"), List.of(new ScanResult(List.of(document), false)), null);
    }

    @Test
    void uniqueViolationIsAFinalInvalidRequestForAnOlderClient() {
        Response violation =
                new Response.ErrorResponse(ErrorCode.UNIQUE_VIOLATION, "duplicate", true, 1, 2, null, List.of());

        assertThat(createConnectionVersion(NEW_VERSION - 1, 0).downgradeResponse(violation))
                .isEqualTo(new Response.ErrorResponse(
                        ErrorCode.INVALID_REQUEST, "duplicate", true, 1, 2, null, List.of()));
    }

    @Test
    void olderGatewayGetsThePermissionsOnlyOfATokenWithoutExpiry() {
        ConnectionVersion older = createConnectionVersion(Feature.TOKEN_EXPIRY.getFormatVersion() - 1, 0);

        assertThat(older.downgradeResponse(createPermissions(1, 2)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
        assertThat(older.downgradeResponse(createPermissions(1, AccessToken.NO_TIME)))
                .isEqualTo(createPermissions(AccessToken.NO_TIME, AccessToken.NO_TIME));
    }

    private static Response createPermissions(long createdAtMillis, long expiresAtMillis) {
        return new CredentialResponse.Permissions(
                new AccessToken("shop", "", Role.READ, List.of(), false, createdAtMillis, expiresAtMillis));
    }

    private ConnectionVersion createConnectionVersion(int version, long provisionalEpoch) {
        NodeEndpoint node = (NodeEndpoint) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {NodeEndpoint.class},
                (_, method, _) -> method.getName().equals("getProvisionalEpoch") ? provisionalEpoch : null);
        return new ConnectionVersion(version, node);
    }

    private static void requireEnabled(int enabledVersion, int requiredVersion) {
        ConnectionVersion.requireEnabled(new NewRequest(), new ClusterVersion(enabledVersion, requiredVersion));
    }
}
