package io.arcstore.server.security;

import io.arcstore.model.AccessToken;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Role;
import io.arcstore.model.Topology;
import io.arcstore.node.read.ConfirmingVoter;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.CredentialRequest;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.protocol.StatisticsRequest;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides which requests one client connection may make. A revocation applies to open connections too. */
public final class ClientAuthorizer {
    private static final int SIGNED_HISTORY_VERSION = 6;

    private final String tokenText;
    private final NodeCredentials credentials;
    private final Supplier<@Nullable Topology> topologySupplier;
    private AccessToken token = AccessToken.ROOT;
    /** Null if the token has no prefixes. */
    private @Nullable PrefixScope scope;

    private long resolvedEpoch = -1;
    private long resolvedRevocationCount;

    /** Throws an {@link ArcstoreException} unless {@code tokenText} is valid now. */
    public ClientAuthorizer(
            String tokenText, NodeCredentials credentials, Supplier<@Nullable Topology> topologySupplier) {
        this.tokenText = tokenText;
        this.credentials = credentials;
        this.topologySupplier = topologySupplier;
        resolveToken();
    }

    /** Returns the current permissions, or throws if the token has been revoked. */
    public AccessToken resolveToken() {
        Topology topology = topologySupplier.get();
        long epoch = topology == null ? 0 : topology.getCluster().updatedEpoch();
        long revocationCount = credentials.getRevocationCount();
        if (epoch != resolvedEpoch || revocationCount != resolvedRevocationCount) {
            token = credentials.resolveToken(tokenText, topology);
            if (topology != null && !token.prefixes().isEmpty()) {
                scope = new PrefixScope(token.prefixes(), topology.getSettings().rootDepths());
            }
            resolvedEpoch = epoch;
            resolvedRevocationCount = revocationCount;
        }
        return token;
    }

    /** Throws UNAUTHENTICATED or FORBIDDEN unless the client may make {@code request}. */
    public void checkRequest(Request request) {
        AccessToken current = resolveToken();
        current.requireRole(Role.READ);
        switch (request) {
            case Request.Read read -> requireScope(read.root(), read.scans(), Scan::interval);
            case Request.TentativeRead tentative -> checkRequest(tentative.read());
            case Request.Write write -> {
                current.requireRole(Role.WRITE);
                requireScope(write.root(), write.mutations(), Mutation::getInterval);
            }
            case Request.Probe probe -> {
                if (probe.position() != null) {
                    requireScope(null, List.of(probe.position()), position -> new Interval(position, position));
                }
            }
            case Request.CancelRead _, Request.GetTopology _, CredentialRequest.ResolveToken _ -> {}
            case Request.GetNodeStatus _, ControllerRequest.ConfirmTopology _, ControllerRequest.RankRoots _ ->
                current.requireClusterWide(Role.READ);
            case Request.ReportHistory report when report.isSuperseded() -> current.requireClusterWide(Role.ADMIN);
            case Request.ReportHistory report when credentials.isSignedReport(report) -> {}
            case Request.ReportHistory report -> {
                current.requireClusterWide(Role.WRITE);
                if (current.role() != Role.ADMIN && !needsNoSignature(report)) {
                    throw new ArcstoreException(
                            ErrorCode.INVALID_REQUEST,
                            "no node of this cluster has signed the reported history of epoch "
                                    + report.history().epoch());
                }
            }
            case PartitionRequest _,
                    RepairRequest _,
                    StatisticsRequest _,
                    ControllerRequest.SubmitReports _,
                    Request.RelayReports _ ->
                throw new ArcstoreException(
                        ErrorCode.FORBIDDEN,
                        "only a node may send " + request.getClass().getSimpleName());
            default -> current.requireClusterWide(Role.ADMIN);
        }
    }

    /** Returns a form of the permitted {@code request} whose answer tells nothing of one foreign root. */
    public Request filterRequest(Request request) {
        return request instanceof Request.Probe probe
                        && probe.position() != null
                        && scope != null
                        && scope.permitsAnyHash()
                ? new Request.Probe(probe.arcId(), ConfirmingVoter.ANY_ROOT, probe.isLeaderQuery())
                : request;
    }

    /** Returns {@code response} without what the token may not learn. */
    public Response filterResponse(Response response) {
        return token.role() == Role.ADMIN ? response : ResponseFilter.redactResponse(response, scope);
    }

    /** Returns the history of the node for the client, or null before the node belongs to a cluster. */
    public @Nullable SignedHistory signHistory() {
        Topology topology = topologySupplier.get();
        return topology == null ? null : credentials.signHistory(topology);
    }

    /** Older releases have no signatures. Until the finalization their reports can delay a recovery, but stop no node that serves. */
    private boolean needsNoSignature(Request.ReportHistory report) {
        Topology topology = topologySupplier.get();
        return report.signature() == null
                && topology != null
                && topology.getCluster().getVersion().enabled() < SIGNED_HISTORY_VERSION
                && !report.history().divergesFrom(topology.getHistory());
    }

    /** A node routes by {@code root}, so an unrelated one would let the client probe for the boundaries of arcs. */
    private <T> void requireScope(@Nullable Position root, List<T> items, Function<T, Interval> getInterval) {
        if (scope == null) {
            return;
        }
        if (items.isEmpty()) {
            throw token.createPrefixRefusal();
        }
        for (T item : items) {
            Interval interval = getInterval.apply(item);
            if (!scope.permitsAccess(interval)
                    || (root != null && !interval.start().startsWith(root))) {
                throw token.createPrefixRefusal();
            }
        }
    }
}
