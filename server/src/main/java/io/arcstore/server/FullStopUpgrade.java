package io.arcstore.server;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.server.net.NodeConfiguration;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Guards the first start on a data directory whose cluster was not finalized at {@link Release#MINIMUM}. That start excludes every
 * earlier release for good, so it is refused while it would be the first step of a rolling restart.
 *
 * <p>Safety does not depend on this check. An earlier release that it misses is refused as a peer, like a node that is down.
 */
final class FullStopUpgrade {
    private static final Logger LOGGER = LoggerFactory.getLogger(FullStopUpgrade.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    private FullStopUpgrade() {}

    /** Throws INVALID_REQUEST if {@code stored} needs a stop of all nodes, and another member answers on an earlier release. */
    static void checkMembers(NodeConfiguration configuration, Topology stored) {
        if (!stored.getCluster().getVersion().admitsUnsupportedReleases()) {
            return;
        }
        List<Member> members = stored.getCluster().members();
        List<String> addresses = members.stream().map(Member::address).toList();
        List<Member> peers = members.stream()
                .filter(member -> !member.id().equals(configuration.member().id()))
                .toList();
        try (ArcstoreClient client =
                ArcstoreClient.open(configuration.credentials().toClientOptions(addresses))) {
            List<CompletableFuture<Response>> responses = peers.stream()
                    .map(peer -> client.callNodeAsync(peer.address(), new Request.GetNodeStatus(), CALL_TIMEOUT))
                    .toList();
            for (int index = 0; index < peers.size(); index++) {
                if (isFromEarlierRelease(responses.get(index).join())) {
                    throw createRefusal(peers.get(index));
                }
            }
        }
        LOGGER.info(
                "No member answers on an earlier release. Once all nodes run, run 'arcstore cluster finalize-upgrade'.");
    }

    /** INVALID_REQUEST is the refusal of a protocol version, by either side. */
    private static boolean isFromEarlierRelease(Response response) {
        if (response instanceof Response.NodeStatus status) {
            Release release = status.release();
            return release == null || release.formatVersion() < Release.CURRENT.formatVersion();
        }
        return response instanceof Response.ErrorResponse error && error.code() == ErrorCode.INVALID_REQUEST;
    }

    private static ArcstoreException createRefusal(Member peer) {
        String minimum = Release.MINIMUM.version();
        return new ArcstoreException(
                ErrorCode.INVALID_REQUEST,
                "release " + Release.CURRENT.version() + " cannot run beside node " + peer.id()
                        + ", because the cluster was not finalized at release "
                        + minimum + ". No data is lost. Either run release " + minimum
                        + " on every node, and its 'arcstore cluster finalize-upgrade' before this upgrade;"
                        + " or stop all nodes, and then start them on release " + Release.CURRENT.version());
    }
}
