package io.arcstore.cli.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.options.ClusterOptions;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.server.gateway.Gateway;
import io.arcstore.server.gateway.GatewayOptions;
import io.arcstore.server.security.CredentialReloader;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the client of a gateway, and replaces it when the token in its file changes. */
final class ReloadingClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadingClient.class);

    /** Lets the requests that began with the previous token finish. */
    private static final long OLD_CLIENT_RETENTION_SECONDS = 300;

    private final ClusterOptions cluster;
    private final EventLoopGroup eventLoops;
    private volatile ArcstoreClient client;
    private String token;

    ReloadingClient(ClusterOptions cluster, EventLoopGroup eventLoops) throws IOException {
        ClientOptions options = cluster.toClientOptions();
        this.cluster = cluster;
        this.eventLoops = eventLoops;
        this.client = Gateway.openClient(options, eventLoops);
        this.token = options.token();
    }

    synchronized Gateway startGateway(GatewayOptions options) throws IOException {
        Gateway gateway = new Gateway(options, eventLoops, client, token);
        if (cluster.isRereadable()) {
            CredentialReloader.startPolling(() -> reloadToken(gateway));
        }
        ConnectivityLogger.startPolling(() -> client);
        return gateway;
    }

    @Override
    public synchronized void close() {
        client.close();
    }

    /** Switches to a changed token once a node has accepted it. */
    private synchronized void reloadToken(Gateway gateway) throws IOException {
        ClientOptions options = cluster.toClientOptions();
        if (options.token().equals(token)) {
            return;
        }
        Topology known = client.findTopology();
        ArcstoreClient next = Gateway.openClient(
                known == null ? options : addMembersToSeeds(options, known).withClusterId(known.getClusterId()),
                eventLoops,
                client);
        try {
            Topology fetched = next.fetchTopology();
            if (known != null
                    && (known.isNewerThan(fetched)
                            || (known.divergesFrom(fetched.getDeltaSince(0)) && !fetched.isNewerThan(known)))) {
                throw new ArcstoreException(
                        ErrorCode.UNAVAILABLE,
                        "a node has answered with epoch " + fetched.getEpoch() + ", which lacks the known epoch "
                                + known.getEpoch());
            }
        } catch (ArcstoreException refusal) {
            next.close();
            throw refusal;
        }
        ArcstoreClient previous = client;
        client = next;
        token = options.token();
        gateway.replaceClient(client, token);
        CompletableFuture.delayedExecutor(OLD_CLIENT_RETENTION_SECONDS, TimeUnit.SECONDS)
                .execute(previous::close);
        LOG.info("The gateway uses its new token");
    }

    /** The configured seeds may all have left the cluster since the start. */
    private static ClientOptions addMembersToSeeds(ClientOptions options, Topology topology) {
        return options.withSeeds(
                Stream.concat(topology.getCluster().members().stream().map(Member::address), options.seeds().stream())
                        .distinct()
                        .toList());
    }
}
