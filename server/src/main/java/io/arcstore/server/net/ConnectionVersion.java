package io.arcstore.server.net;

import io.arcstore.model.AccessToken;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterState;
import io.arcstore.model.ClusterVersion;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.FormatVersions;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.HelloReply;
import java.util.List;

/** The protocol version of an accepted connection, which is the newest that both sides know. */
record ConnectionVersion(int version, NodeEndpoint node) {
    /** Throws INVALID_REQUEST if either side is a node that needs a newer version. */
    static ConnectionVersion negotiate(Frames.VersionedHello offer, NodeEndpoint node) {
        int version = Math.min(offer.version(), Release.CURRENT.formatVersion());
        if (offer.hello() instanceof Hello.Peer peer) {
            requireNodeVersion(
                    version,
                    Math.max(peer.requiredVersion(), getClusterVersion(node).required()));
        }
        return new ConnectionVersion(version, node);
    }

    static ClusterVersion getClusterVersion(NodeEndpoint node) {
        Topology topology = node.getTopology();
        return topology == null ? ClusterVersion.INITIAL : topology.getCluster().getVersion();
    }

    HelloReply createReply(String nodeId) {
        return new HelloReply.Accepted(nodeId, version);
    }

    /** Throws if {@code request} uses what the cluster has not enabled, or would add a node that is too old. */
    void checkRequest(Request request) {
        ClusterVersion cluster = getClusterVersion(node);
        if (node.getTopology() != null) {
            requireEnabled(request, cluster);
        }
        if (request instanceof ControllerRequest.ChangeMembers change
                && change.change() instanceof ControllerRequest.AddNodes) {
            requireNodeVersion(version, cluster.required());
        }
    }

    /** A client can learn of the end of a finalization before this node does. It retries after UNAVAILABLE. */
    static void requireEnabled(Request received, ClusterVersion cluster) {
        // deadlineMillis is neither logged nor forwarded, so it depends only on the version of the connection.
        Request request =
                received instanceof Request.Write write ? write.withDeadline(Request.Write.NO_DEADLINE) : received;
        if (!FormatVersions.isSupported(request, cluster.enabled())) {
            throw new ArcstoreException(
                    FormatVersions.isSupported(request, cluster.required())
                            ? ErrorCode.UNAVAILABLE
                            : ErrorCode.INVALID_REQUEST,
                    FormatVersions.describeUnsupported(request));
        }
    }

    /** Returns what the client can decode. A refusal with a code that it does not know becomes UNAVAILABLE. */
    Response downgradeResponse(Response response) {
        Response downgraded = FormatVersions.downgradeValue(omitUnsupportedTokens(response), version);
        if (downgraded != null) {
            return downgraded;
        }
        return response instanceof Response.ErrorResponse errorResponse
                        && errorResponse.code() != ErrorCode.OUTCOME_UNKNOWN
                ? Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, errorResponse.message())
                : Response.ErrorResponse.of(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the response needs a client of release " + Release.CURRENT.version());
    }

    /** A token with a newer role must not keep an older client from reading the topology. */
    private Response omitUnsupportedTokens(Response response) {
        if (!(response instanceof Response.TopologyResult(TopologyDelta delta)) || delta.cluster() == null) {
            return response;
        }
        ClusterState cluster = delta.cluster();
        List<AccessToken> tokens = cluster.tokens().stream()
                .filter(token -> FormatVersions.isSupported(token.role(), version))
                .toList();
        return new Response.TopologyResult(new TopologyDelta(
                delta.clusterId(),
                delta.baseEpoch(),
                delta.epoch(),
                cluster.redactForClient(cluster.settings().rootDepths(), tokens),
                delta.placements()));
    }

    private static void requireNodeVersion(int version, int requiredVersion) {
        if (version < requiredVersion) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "protocol version is " + version + ", but the nodes of this cluster need " + requiredVersion
                            + "; use the newer release");
        }
    }
}
