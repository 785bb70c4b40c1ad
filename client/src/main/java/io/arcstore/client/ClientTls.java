package io.arcstore.client;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import javax.net.ssl.SSLException;

/** The TLS settings of every connection to a node. */
public final class ClientTls {
    /** The only protocol version that a node accepts. */
    public static final String PROTOCOL = "TLSv1.3";

    private final Path caFile;
    private byte[] loadedContent = {};
    private SslContext context;

    ClientTls(Path caFile) {
        this.caFile = caFile;
        try {
            this.context = createBuilder(caFile).build();
        } catch (SSLException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Returns a builder that trusts only the PEM certificates in {@code caFile}, and verifies host names. */
    public static SslContextBuilder createBuilder(Path caFile) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(PemCertificates.readCertificates(caFile))
                    .protocols(PROTOCOL)
                    .endpointIdentificationAlgorithm("HTTPS");
        } catch (IOException failure) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "the CA file " + caFile + " is not a readable file of PEM certificates: " + failure.getMessage());
        }
    }

    /** Returns a context for the current content of the CA file, so that a running client follows a rotation. It blocks. */
    synchronized SslContext loadContext() {
        try {
            // A pipe can be read only once.
            byte[] content = Files.isRegularFile(caFile) ? Files.readAllBytes(caFile) : loadedContent;
            if (!Arrays.equals(content, loadedContent)) {
                context = createBuilder(caFile).build();
                loadedContent = content;
            }
        } catch (IOException | ArcstoreException unreadable) {
            // The file is being replaced, so the previous authorities stay trusted.
        }
        return context;
    }
}
