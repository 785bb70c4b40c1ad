package io.arcstore.server.security;

import io.arcstore.client.ClientTls;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The TLS identity of a node or gateway, from a directory of three PEM files.
 *
 * @param acceptor for the connections that the process accepts
 * @param dialer for the connections that a node opens to its peers
 * @param expiry when the certificate ends
 */
public record ServerTls(Path caFile, SslContext acceptor, SslContext dialer, Instant expiry) {
    public static final String CA_FILE = "ca.crt";
    public static final String CERTIFICATE_FILE = "tls.crt";
    public static final String KEY_FILE = "tls.key";

    /** Clients and peers share the port of a node, so it asks for a certificate but requires one only of a peer. */
    public static ServerTls loadForNode(Path directory) throws IOException {
        return load(directory, ClientAuth.OPTIONAL);
    }

    public static ServerTls loadForGateway(Path directory) throws IOException {
        return load(directory, ClientAuth.NONE);
    }

    /** Throws unless {@code address} is a loopback address or the process has {@code tls}. */
    public static void requireOffLoopback(InetSocketAddress address, @Nullable ServerTls tls) {
        if (tls == null && !address.getAddress().isLoopbackAddress()) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    address.getHostString()
                            + " is not a loopback address, so TLS is required; run 'arcstore certificates create' and pass --tls-directory");
        }
    }

    public static X509Certificate readCertificate(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            X509Certificate certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
            certificate.checkValidity();
            return certificate;
        } catch (CertificateException failure) {
            throw new IOException(file + " is not a currently valid certificate: " + failure.getMessage(), failure);
        }
    }

    private static ServerTls load(Path directory, ClientAuth clientAuth) throws IOException {
        Path caFile = directory.resolve(CA_FILE);
        File certificateFile = directory.resolve(CERTIFICATE_FILE).toFile();
        File keyFile = directory.resolve(KEY_FILE).toFile();
        Instant expiry = readCertificate(certificateFile.toPath()).getNotAfter().toInstant();
        try {
            SslContext dialer = ClientTls.createBuilder(caFile)
                    .keyManager(certificateFile, keyFile)
                    .build();
            SslContext acceptor = SslContextBuilder.forServer(certificateFile, keyFile)
                    .trustManager(caFile.toFile())
                    .clientAuth(clientAuth)
                    .protocols(ClientTls.PROTOCOL)
                    .build();
            return new ServerTls(caFile, acceptor, dialer, expiry);
        } catch (IllegalArgumentException failure) {
            throw new IOException(failure.getMessage(), failure);
        }
    }
}
