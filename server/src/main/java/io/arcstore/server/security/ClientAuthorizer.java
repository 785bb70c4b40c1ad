package io.arcstore.server.security;

import io.arcstore.model.AccessToken;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.CoordinatePattern;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.Role;
import io.arcstore.model.TokenText;
import io.arcstore.model.Topology;
import io.arcstore.node.read.ConfirmingVoter;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.protocol.CallReport;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.CredentialRequest;
import io.arcstore.protocol.DictionaryRequest;
import io.arcstore.protocol.FeedPage;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.RecoveryRequest;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.Selection;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.protocol.SignedPosition;
import io.arcstore.protocol.StatisticsRequest;
import io.arcstore.protocol.write.Operation;
import io.arcstore.protocol.write.Statement;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides which requests one client connection may make. A revocation or an expiry applies to open connections too. */
public final class ClientAuthorizer {

    private final String tokenText;
    private final NodeCredentials credentials;
    private final Supplier<@Nullable Topology> topologySupplier;
    private AccessToken token = AccessToken.ROOT;
    /** Null if the token has no prefixes. */
    private @Nullable PrefixScope scope;

    /** Whether the client has asked for the topology as a node does that joins. */
    private boolean isNodeClient;

    private long resolvedEpoch = -1;
    private long resolvedRevocationCount;

    /** Throws an {@link ArcstoreException} unless {@code tokenText} is valid now. */
    public ClientAuthorizer(
            String tokenText, NodeCredentials credentials, Supplier<@Nullable Topology> topologySupplier) {
        this.tokenText = tokenText;
        this.credentials = credentials;
        this.topologySupplier = topologySupplier;
        Topology topology = topologySupplier.get();
        // A client takes UNAUTHENTICATED for the final answer of its own cluster.
        if (topology != null && TokenText.isOfOtherCluster(tokenText, topology.getClusterId())) {
            throw new ArcstoreException(ErrorCode.UNAVAILABLE, "the node belongs to another cluster than the token");
        }
        resolveToken();
    }

    /** Returns the current permissions, or throws if the token has been revoked or has expired. */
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
        return token.requireUnexpired(System::currentTimeMillis);
    }

    /** Throws UNAUTHENTICATED or FORBIDDEN unless the client may make {@code request}. */
    public void checkRequest(Request request) {
        AccessToken current = resolveToken();
        current.requireRole(Role.READ);
        switch (request) {
            case Request.Read read -> requireReadScope(read);
            case Request.TentativeRead tentative -> checkRequest(tentative.read());
            case Request.Write write when write.isRestore() -> current.requireClusterWide(Role.ADMIN);
            case Request.Write write -> {
                List<Statement> statements = write.listStatements();
                boolean isRead = Operation.isReadRequest(
                        statements.stream().map(Statement::operation).toList(),
                        write.id().key() != null);
                current.requireRole(isRead ? Role.READ : Role.WRITE);
                requireWriteScope(write, statements);
            }
            case Request.Probe probe -> {
                if (probe.position() != null) {
                    requireScope(null, List.of(probe.position()), position -> new Interval(position, position));
                }
            }
            case ChangeRequest.ReadFeed read -> read.permittedPrefixes().forEach(current::requireSubtree);
            case Request.LookUp lookUp -> lookUp.permittedPrefixes().forEach(current::requireSubtree);
            case Request.ExpireBulkWrites _ -> current.requireClusterWide(Role.WRITE);
            case Request.GetTopology get -> isNodeClient |= get.includesSecrets() && credentials.isRootToken(tokenText);
            case Request.CancelRead _, CallReport _, CredentialRequest.ResolveToken _ -> {}
            case Request.GetNodeStatus _,
                    DictionaryRequest _,
                    ControllerRequest.ConfirmTopology _,
                    ControllerRequest.RankRoots _,
                    ControllerRequest.ListIndexes _ -> current.requireClusterWide(Role.READ);
            case Request.ReportHistory report when report.isSuperseded() -> current.requireClusterWide(Role.ADMIN);
            case Request.ReportHistory report when credentials.isSignedReport(report) -> {}
            case Request.ReportHistory report -> {
                current.requireClusterWide(Role.WRITE);
                if (current.role() != Role.ADMIN) {
                    throw new ArcstoreException(
                            ErrorCode.INVALID_REQUEST,
                            "no node of this cluster has signed the reported history of epoch "
                                    + report.history().epoch());
                }
            }
            case Request.ReportPosition report -> {
                // Only the signature names the cluster of the position, so no role replaces it.
                if (report.isVerified() || !isSigned(report.write())) {
                    throw new ArcstoreException(
                            ErrorCode.FORBIDDEN,
                            "a client may report only an unverified position that this cluster has signed");
                }
            }
            case PartitionRequest _,
                    CommitRequest _,
                    RepairRequest _,
                    RecoveryRequest _,
                    StatisticsRequest _,
                    ChangeRequest.ReadChanges _,
                    ArchiveRequest.Task _,
                    ControllerRequest.ConfirmArchive _,
                    ControllerRequest.StartFeed _,
                    Request.GetIndexProgress _,
                    ControllerRequest.SubmitReports _,
                    Request.RelayReports _ ->
                throw new ArcstoreException(
                        ErrorCode.FORBIDDEN,
                        "only a node may send " + request.getClass().getSimpleName());
            default -> current.requireClusterWide(Role.ADMIN);
        }
    }

    public String getTokenName() {
        return token.name();
    }

    /** Returns whether the token may read every root, as of the last request. */
    public boolean mayReadAllRoots() {
        return token.prefixes().isEmpty() && token.role() != Role.METRICS;
    }

    /** Returns a form of the permitted {@code request} whose answer tells nothing of one foreign root. */
    public Request filterRequest(Request request) {
        if (request instanceof ChangeRequest.ReadFeed read) {
            return read.restrictTo(token);
        }
        if (request instanceof Request.LookUp lookUp) {
            return lookUp.restrictTo(token);
        }
        return request instanceof Request.Probe probe
                        && probe.position() != null
                        && scope != null
                        && scope.permitsAnyHash()
                ? new Request.Probe(probe.arcId(), ConfirmingVoter.ANY_ROOT, probe.isLeaderQuery())
                : request;
    }

    /** Returns {@code response} without what the token may not learn, and with the signature of its position. */
    public Response filterResponse(Response response) {
        if (response instanceof FeedPage) {
            // The read has waited for changes, which can be written after the token has ended.
            try {
                resolveToken();
            } catch (ArcstoreException refusal) {
                return Response.ErrorResponse.of(refusal.getCode(), String.valueOf(refusal.getMessage()));
            }
        }
        if (response instanceof Response.WriteResult result && result.position() != null) {
            String clusterId = Objects.requireNonNull(topologySupplier.get()).getClusterId();
            return result.withPosition(credentials.signPosition(clusterId, result.position()))
                    .withPartPositions(
                            result.partPositions().isEmpty()
                                    ? List.of()
                                    : result.partPositions().stream()
                                            .map(position -> credentials.signPosition(clusterId, position))
                                            .toList());
        }
        if (token.role() != Role.ADMIN) {
            return ResponseFilter.redactResponse(response, scope);
        }
        return isNodeClient ? response : ResponseFilter.removeSecrets(response);
    }

    /** Returns the history of the node for the client, or null before the node belongs to a cluster. */
    public @Nullable SignedHistory signHistory() {
        Topology topology = topologySupplier.get();
        return topology == null ? null : credentials.signHistory(topology);
    }

    public boolean isSignedReport(Request.ReportHistory report) {
        return credentials.isSignedReport(report);
    }

    private boolean isSigned(SignedPosition position) {
        Topology topology = topologySupplier.get();
        return topology != null && credentials.isSignedPosition(topology.getClusterId(), position);
    }

    /** The roots below a prefix above the root depth lie in no interval, so there the pattern of a scan limits what it selects. */
    private void requireReadScope(Request.Read read) {
        String pattern = scope != null && read.root() == null && read.scans().size() == 1
                ? findLimitingPattern(read.scans().getFirst())
                : null;
        if (scope == null
                || pattern == null
                || !scope.permitsInAllRoots(CoordinatePattern.parse(pattern))
                || !scope.permitsScanBound(read.scans().getFirst().interval().start())
                || !scope.permitsScanBound(read.scans().getFirst().interval().end())) {
            requireScope(read.root(), read.scans(), Scan::getDocumentInterval);
        }
    }

    /** Returns null for a count or a limited depth, whose suspension boundary can derive from a key outside the pattern. */
    private static @Nullable String findLimitingPattern(Scan scan) {
        Selection selection = scan.getSelection();
        return selection.output() == Selection.Output.DOCUMENTS
                        && scan.maxSegmentCount() >= Limits.MAX_COORDINATE_SEGMENTS
                ? selection.pattern()
                : null;
    }

    /** The statements of a transaction can lie in any roots, of which it names one. */
    private void requireWriteScope(Request.Write write, List<Statement> statements) {
        boolean namesOwnRoot = write.transaction() != null
                && statements.stream()
                        .anyMatch(statement -> statement.position().startsWith(write.root()));
        requireScope(namesOwnRoot ? null : write.root(), statements, Statement::getInterval);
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
