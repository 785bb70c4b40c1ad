package io.arcstore.server.security;

import io.arcstore.model.ClusterState;
import io.arcstore.model.TopologyDelta;
import io.arcstore.protocol.Response;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Removes what a client without the admin role may not learn: the tokens and, if it has a scope, other coordinates. */
final class ResponseFilter {
    private ResponseFilter() {}

    static Response redactResponse(Response response, @Nullable PrefixScope scope) {
        if (response instanceof Response.TopologyResult result) {
            return new Response.TopologyResult(redactDelta(result.delta(), scope));
        }
        if (scope != null
                && response instanceof Response.ErrorResponse errorResponse
                && !errorResponse.routes().isEmpty()) {
            return new Response.ErrorResponse(
                    errorResponse.code(),
                    errorResponse.message(),
                    errorResponse.isFinal(),
                    errorResponse.topologyEpoch(),
                    errorResponse.appliedIndex(),
                    errorResponse.leaderHint(),
                    errorResponse.routes().stream()
                            .map(scope::redactArc)
                            .filter(arc -> !arc.isHidden())
                            .toList());
        }
        return response;
    }

    /** Removes what not even an administrator may read: the credentials and the key of the archive. */
    static Response removeSecrets(Response response) {
        if (response instanceof Response.TopologyResult(TopologyDelta delta)
                && delta.cluster() != null
                && delta.cluster().getChangeConsumers().archive() != null) {
            ClusterState cluster = delta.cluster();
            return new Response.TopologyResult(new TopologyDelta(
                    delta.clusterId(),
                    delta.baseEpoch(),
                    delta.epoch(),
                    cluster.copyWith(copy ->
                            copy.changeConsumers = cluster.getChangeConsumers().withoutSecrets()),
                    delta.placements()));
        }
        return response;
    }

    private static TopologyDelta redactDelta(TopologyDelta delta, @Nullable PrefixScope scope) {
        ClusterState cluster = delta.cluster();
        if (cluster != null) {
            cluster = cluster.redactForClient(
                    scope == null ? cluster.settings().rootDepths() : scope.getRootDepths(),
                    List.of(),
                    scope == null ? null : scope::permitsAnyMatch);
        }
        return new TopologyDelta(
                delta.clusterId(),
                delta.baseEpoch(),
                delta.epoch(),
                cluster,
                scope == null
                        ? delta.placements()
                        : delta.placements().stream()
                                .map(scope::redactPlacement)
                                .toList());
    }
}
