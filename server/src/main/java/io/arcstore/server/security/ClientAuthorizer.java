package io.arcstore.server.security;

import io.arcstore.model.AccessToken;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Role;
import io.arcstore.model.TokenText;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.PieceRequest;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SurveyRequest;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides which requests one client connection may make. A revocation applies to open connections too. */
public final class ClientAuthorizer {
    private final String tokenText;
    private final boolean isRoot;
    private final Supplier<@Nullable Topology> topologySupplier;
    private AccessToken token = AccessToken.ROOT;
    private long resolvedEpoch = -1;

    /** Throws an {@link ArcstoreException} unless {@code tokenText} is valid now. */
    public ClientAuthorizer(String tokenText, String rootToken, Supplier<@Nullable Topology> topologySupplier) {
        this.tokenText = tokenText;
        this.isRoot = TokenText.isEqual(tokenText, rootToken);
        this.topologySupplier = topologySupplier;
        resolveToken();
    }

    /** Returns the current permissions, or throws if the token has been revoked. */
    public AccessToken resolveToken() {
        if (!isRoot) {
            Topology topology = topologySupplier.get();
            long epoch = topology == null ? 0 : topology.getCluster().updatedEpoch();
            if (epoch != resolvedEpoch) {
                token = TokenText.resolveToken(tokenText, topology);
                resolvedEpoch = epoch;
            }
        }
        return token;
    }

    /** Throws UNAUTHENTICATED or FORBIDDEN unless the client may make {@code request}. */
    public void checkRequest(Request request) {
        AccessToken current = resolveToken();
        switch (request) {
            case Request.Read read -> read.scans().forEach(scan -> current.requireInterval(scan.interval()));
            case Request.TentativeRead tentative -> checkRequest(tentative.read());
            case Request.Write write -> {
                current.requireRole(Role.WRITE);
                write.mutations().forEach(mutation -> current.requireInterval(mutation.getInterval()));
            }
            case Request.GetTopology _, Request.Probe _ -> current.requireRole(Role.READ);
            case Request.GetNodeStatus _, ControllerRequest.ConfirmTopology _, ControllerRequest.RankRoots _ ->
                current.requireClusterWide(Role.READ);
            case PieceRequest _,
                    RepairRequest _,
                    SurveyRequest _,
                    ControllerRequest.SubmitReports _,
                    Request.RelayReports _ ->
                throw new ArcstoreException(
                        ErrorCode.FORBIDDEN,
                        "only a node may send " + request.getClass().getSimpleName());
            default -> current.requireClusterWide(Role.ADMIN);
        }
    }

    /** Hides the other tokens from a client that is limited to prefixes. */
    public Response filterResponse(Response response) {
        if (token.prefixes().isEmpty()
                || !(response instanceof Response.TopologyResult(TopologyDelta delta))
                || delta.cluster() == null) {
            return response;
        }
        return new Response.TopologyResult(new TopologyDelta(
                delta.clusterId(),
                delta.baseEpoch(),
                delta.epoch(),
                delta.cluster().withoutTokens(),
                delta.placements()));
    }
}
