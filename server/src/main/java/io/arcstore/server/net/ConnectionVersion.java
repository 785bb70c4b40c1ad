package io.arcstore.server.net;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterVersion;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Feature;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.CredentialResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.FormatVersions;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.HelloReply;

/** The protocol version of an accepted connection, which is the newest that both sides know. */
record ConnectionVersion(int version, NodeEndpoint node) {
    private static final String BACKUP_REFUSAL =
            "this backup would lack the expiry times and the indexes of the cluster; use the command of release 0.4.0";
    private static final String PROVISIONAL_REFUSAL =
            "the node has recovered without the controller, and serves clients before release 0.4.0 only once that is back";

    /** Throws INVALID_REQUEST if either side is a node that needs a newer version. */
    static ConnectionVersion negotiate(Frames.VersionedHello offer, NodeEndpoint node) {
        int version = Math.min(offer.version(), Release.CURRENT.formatVersion());
        if (offer.hello() instanceof Hello.Peer peer) {
            requireNodeVersion(
                    version,
                    Math.max(peer.requiredVersion(), getClusterVersion(node).getRequiredProtocolVersion()));
        }
        return new ConnectionVersion(version, node);
    }

    static ClusterVersion getClusterVersion(NodeEndpoint node) {
        Topology topology = node.getTopology();
        return topology == null
                ? ClusterVersion.of(Release.MINIMUM)
                : topology.getCluster().getVersion();
    }

    /** Returns whether both the cluster and the other side have {@code feature}. */
    boolean isEnabled(Feature feature) {
        Topology topology = node.getTopology();
        return version >= feature.getFormatVersion() && topology != null && topology.isEnabled(feature);
    }

    HelloReply createReply(String nodeId) {
        return new HelloReply.Accepted(nodeId, version);
    }

    /** Throws if {@code request} uses what the cluster has not enabled, would add a node that is too old, or could use a fork unnoticed. */
    void checkRequest(Request request) {
        if (mayUseUndetectedFork(request)) {
            throw new ArcstoreException(ErrorCode.UNAVAILABLE, PROVISIONAL_REFUSAL);
        }
        ClusterVersion cluster = getClusterVersion(node);
        if (node.getTopology() != null) {
            requireEnabled(request, cluster);
        }
        if (version < Feature.INDEXES.getFormatVersion()
                && request instanceof BackupRequest.ReadCapturedArc
                && hasIndexes()) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, BACKUP_REFUSAL);
        }
        if (request instanceof ControllerRequest.ChangeMembers change
                && change.change() instanceof ControllerRequest.AddNodes) {
            requireNodeVersion(version, cluster.getRequiredProtocolVersion());
        }
    }

    /** Returns {@code response}, or a refusal if a backup would drop its expiry times, or the node has recovered provisionally since {@link #checkRequest}. */
    Response filterResponse(Request request, Response response) {
        if (version < Feature.EXPIRY.getFormatVersion()
                && request instanceof BackupRequest.ReadCapturedArc
                && hasExpiryTimes(response)) {
            return Response.ErrorResponse.of(ErrorCode.INVALID_REQUEST, BACKUP_REFUSAL);
        }
        if (!mayUseUndetectedFork(request)) {
            return response;
        }
        return Response.ErrorResponse.of(
                request instanceof Request.Write ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE,
                PROVISIONAL_REFUSAL);
    }

    private boolean hasIndexes() {
        Topology topology = node.getTopology();
        return topology != null
                && !topology.getCluster().getIndexCatalog().listDefinitions().isEmpty();
    }

    private static boolean hasExpiryTimes(Response response) {
        return response instanceof Response.PartitionResult result
                && result.results().stream()
                        .flatMap(scan -> scan.documents().stream())
                        .anyMatch(document -> document.expiresAt() != ExpiryTimes.NEVER);
    }

    /** An older client ignores the provisional epoch of a response, so it would accept old documents after it has seen a later epoch. */
    private boolean mayUseUndetectedFork(Request request) {
        return version < Feature.PROVISIONAL_RECOVERY.getFormatVersion()
                && node.getProvisionalEpoch() != 0
                && (request instanceof Request.Read
                        || request instanceof Request.TentativeRead
                        || request instanceof Request.Write
                        || request instanceof BackupRequest);
    }

    /** A client can learn of the end of a finalization before this node does. It retries after UNAVAILABLE. */
    static void requireEnabled(Object request, ClusterVersion cluster) {
        if (!FormatVersions.isSupported(request, cluster.enabled())) {
            throw new ArcstoreException(
                    FormatVersions.isSupported(request, cluster.required())
                            ? ErrorCode.UNAVAILABLE
                            : ErrorCode.INVALID_REQUEST,
                    FormatVersions.describeUnsupported(request));
        }
    }

    /** Returns what the client can decode. A refusal with a code that it does not know becomes UNAVAILABLE, unless a retry is useless. */
    Response downgradeResponse(Response response) {
        // An earlier gateway would cache the permissions without their expiry time.
        if (version < Feature.TOKEN_EXPIRY.getFormatVersion()
                && response instanceof CredentialResponse.Permissions permissions
                && permissions.token().hasExpiry()) {
            return Response.ErrorResponse.of(
                    ErrorCode.UNAUTHENTICATED,
                    "a token with an expiry time needs a gateway or command of release 0.4.0");
        }
        Response downgraded = FormatVersions.downgradeValue(response, Release.toFormatVersion(version));
        if (downgraded != null) {
            return downgraded;
        }
        if (response instanceof Response.ErrorResponse error && error.code() == ErrorCode.UNIQUE_VIOLATION) {
            return downgradeResponse(error.withCode(ErrorCode.INVALID_REQUEST));
        }
        return response instanceof Response.ErrorResponse errorResponse
                        && errorResponse.code() != ErrorCode.OUTCOME_UNKNOWN
                ? Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, errorResponse.message())
                : Response.ErrorResponse.of(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the response needs a client of release " + Release.CURRENT.version());
    }

    private static void requireNodeVersion(int version, int requiredVersion) {
        if (version < requiredVersion) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "protocol version is " + version + ", but the nodes of this cluster need " + requiredVersion
                            + "; run release " + Release.CURRENT.version() + " on this node");
        }
    }
}
