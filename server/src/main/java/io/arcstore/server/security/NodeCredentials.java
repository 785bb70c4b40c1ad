package io.arcstore.server.security;

import io.arcstore.client.ClientOptions;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.TokenText;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * What a node presents to its peers, and expects of them.
 *
 * @param tls null only if the whole cluster is on loopback
 */
public record NodeCredentials(String rootToken, @Nullable ServerTls tls) {
    public ClientOptions toClientOptions(List<String> seeds) {
        return ClientOptions.of(seeds, rootToken).withCaFile(tls == null ? null : tls.caFile());
    }

    /** Throws UNAUTHENTICATED unless the peer on {@code channel} has the root token and, with TLS, a node certificate. */
    public void authenticatePeer(String token, Channel channel) {
        if (!TokenText.isEqual(token, rootToken)) {
            throw new ArcstoreException(ErrorCode.UNAUTHENTICATED, "the token is not the root token of this cluster");
        }
        if (tls != null) {
            try {
                channel.pipeline().get(SslHandler.class).engine().getSession().getPeerCertificates();
            } catch (SSLException _) {
                throw new ArcstoreException(ErrorCode.UNAUTHENTICATED, "a peer must present a node certificate");
            }
        }
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return "NodeCredentials[tls=" + tls + "]";
    }
}
