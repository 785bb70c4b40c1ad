package io.arcstore.server.security;

import io.arcstore.client.ClientTls;
import io.arcstore.client.PemCertificates;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of a TLS directory at one moment.
 *
 * @param hosts the alternative names of {@code certificate}
 * @param expiry when the first certificate of its chain ends, including the authority
 * @param acceptor for the connections that the process accepts
 * @param dialer for the connections that a node opens to its peers
 */
public record TlsIdentity(
        X509Certificate certificate,
        List<String> hosts,
        Instant expiry,
        List<X509Certificate> authorities,
        SslContext acceptor,
        SslContext dialer) {
    /**
     * Clients and peers share the port of a node, so it asks for a certificate but requires one only of a peer.
     *
     * @param nodeHost null for a gateway
     */
    static TlsIdentity load(Path directory, @Nullable String nodeHost) throws IOException {
        Path caFile = directory.resolve(ServerTls.CA_FILE);
        Path certificateFile = directory.resolve(ServerTls.CERTIFICATE_FILE);
        Path keyFile = directory.resolve(ServerTls.KEY_FILE);
        List<X509Certificate> chain = PemCertificates.readCertificates(certificateFile);
        X509Certificate certificate = chain.getFirst();
        List<X509Certificate> authorities = PemCertificates.readCertificates(caFile);
        String algorithm = certificate.getPublicKey().getAlgorithm();
        if (algorithm.equals("EdDSA")) {
            throw new IOException(certificateFile
                    + " has an EdDSA key (Ed25519 or Ed448), which is not supported; expected an EC or RSA key");
        }
        byte[] key = Files.readAllBytes(keyFile);
        try {
            certificate.checkValidity();
            byte[] chainPem = encodeChain(chain);
            SslContext dialer = ClientTls.createBuilder(caFile)
                    .keyManager(new ByteArrayInputStream(chainPem), new ByteArrayInputStream(key))
                    .build();
            SslContext acceptor = SslContextBuilder.forServer(
                            new ByteArrayInputStream(chainPem), new ByteArrayInputStream(key))
                    .trustManager(authorities)
                    .clientAuth(nodeHost != null ? ClientAuth.OPTIONAL : ClientAuth.NONE)
                    .protocols(ClientTls.PROTOCOL)
                    .build();
            if (nodeHost != null) {
                verifyHandshake(acceptor, dialer.newHandler(ByteBufAllocator.DEFAULT, nodeHost, 0));
            } else {
                // The certificate of a gateway may come from a public authority.
                verifyHandshake(
                        acceptor,
                        ClientTls.createBuilder(certificateFile)
                                .endpointIdentificationAlgorithm(null)
                                .build()
                                .newHandler(ByteBufAllocator.DEFAULT));
            }
            return new TlsIdentity(
                    certificate,
                    listHosts(certificate),
                    computeExpiry(chain, authorities),
                    authorities,
                    acceptor,
                    dialer);
        } catch (CertificateException failure) {
            throw new IOException(
                    certificateFile + " is not a currently valid certificate: " + failure.getMessage(), failure);
        } catch (IllegalArgumentException | DecoderException failure) {
            throw new IOException(
                    "the key, certificate and authority in " + directory + " do not match"
                            + (nodeHost == null ? "" : ", or are not those of a node at " + nodeHost) + ": "
                            + findRootCause(failure).getMessage(),
                    failure);
        }
    }

    /** Netty parses a PEM key only together with a PEM chain, and would also parse the commented-out certificates of the file. */
    private static byte[] encodeChain(List<X509Certificate> chain) throws CertificateException {
        StringBuilder pem = new StringBuilder();
        for (X509Certificate certificate : chain) {
            pem.append("-----BEGIN CERTIFICATE-----\n")
                    .append(Base64.getMimeEncoder().encodeToString(certificate.getEncoded()))
                    .append("\n-----END CERTIFICATE-----\n");
        }
        return pem.toString().getBytes(StandardCharsets.US_ASCII);
    }

    private static Throwable findRootCause(Throwable failure) {
        return failure.getCause() == null ? failure : findRootCause(failure.getCause());
    }

    private static List<String> listHosts(X509Certificate certificate) throws CertificateException {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        return names == null
                ? List.of()
                : names.stream().map(name -> String.valueOf(name.get(1))).toList();
    }

    /** An authority that was renewed can have several certificates, of which the latest counts. */
    private static Instant computeExpiry(List<X509Certificate> chain, List<X509Certificate> authorities) {
        Comparator<X509Certificate> byExpiry = Comparator.comparing(X509Certificate::getNotAfter);
        Optional<X509Certificate> issuer = authorities.stream()
                .filter(authority -> authority
                        .getSubjectX500Principal()
                        .equals(chain.getLast().getIssuerX500Principal()))
                .max(byExpiry);
        return Stream.concat(chain.stream(), issuer.stream())
                .min(byExpiry)
                .orElseThrow()
                .getNotAfter()
                .toInstant();
    }

    /** Runs a handshake in memory, because a context checks neither the key, the host nor the purposes of its certificate. */
    private static void verifyHandshake(SslContext acceptor, SslHandler verifier) {
        EmbeddedChannel client = new EmbeddedChannel(verifier);
        EmbeddedChannel server = new EmbeddedChannel(acceptor.newHandler(ByteBufAllocator.DEFAULT));
        try {
            while (!client.outboundMessages().isEmpty()) {
                server.writeInbound(client.outboundMessages().remove());
                while (!server.outboundMessages().isEmpty()) {
                    client.writeInbound(server.outboundMessages().remove());
                }
            }
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }
}
