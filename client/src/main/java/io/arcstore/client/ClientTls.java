package io.arcstore.client;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** The TLS settings of every connection to a node. */
public final class ClientTls {
    /** The only protocol version that a node accepts. */
    public static final String PROTOCOL = "TLSv1.3";

    private ClientTls() {}

    /** Returns a builder that trusts only the PEM certificates in {@code caFile}, and verifies host names. */
    public static SslContextBuilder createBuilder(Path caFile) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(caFile.toFile())
                    .protocols(PROTOCOL)
                    .endpointIdentificationAlgorithm("HTTPS");
        } catch (IllegalArgumentException failure) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, "the CA file " + caFile + " is not a readable file of PEM certificates");
        }
    }

    static SslContext createContext(Path caFile) {
        try {
            return createBuilder(caFile).build();
        } catch (SSLException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
