package io.arcstore.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.arcstore.client.ClientTls;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The content of a TLS directory at one moment.
 *
 * @param acceptor for the connections that the process accepts
 * @param dialer for the connections that a node opens to its peers
 */
public record TlsIdentity(
        X509Certificate certificate, List<X509Certificate> authorities, SslContext acceptor, SslContext dialer) {
    private static final Pattern PEM_CERTIFICATE =
            Pattern.compile("-+BEGIN [A-Z0-9 ]*CERTIFICATE-+[^-]+-+END [A-Z0-9 ]*CERTIFICATE-+");

    /** Returns the certificates of a PEM file, of which there is at least one. Other blocks, such as a key, are skipped. */
    public static List<X509Certificate> readCertificates(Path file) throws IOException {
        try {
            List<X509Certificate> certificates = new ArrayList<>();
            Matcher block = PEM_CERTIFICATE.matcher(Files.readString(file, ISO_8859_1));
            while (block.find()) {
                certificates.add((X509Certificate) CertificateFactory.getInstance("X.509")
                        .generateCertificate(
                                new ByteArrayInputStream(block.group().getBytes(ISO_8859_1))));
            }
            if (certificates.isEmpty()) {
                throw new IOException(file + " has no certificate");
            }
            return certificates;
        } catch (CertificateException failure) {
            throw new IOException(file + " is not a file of PEM certificates: " + failure.getMessage(), failure);
        }
    }

    /** Clients and peers share the port of a node, so it asks for a certificate but requires one only of a peer. */
    static TlsIdentity load(Path directory, boolean isNode) throws IOException {
        Path caFile = directory.resolve(ServerTls.CA_FILE);
        Path certificateFile = directory.resolve(ServerTls.CERTIFICATE_FILE);
        File keyFile = directory.resolve(ServerTls.KEY_FILE).toFile();
        X509Certificate certificate = readCertificates(certificateFile).getFirst();
        List<X509Certificate> authorities = readCertificates(caFile);
        try {
            certificate.checkValidity();
            SslContext dialer = ClientTls.createBuilder(caFile)
                    .keyManager(certificateFile.toFile(), keyFile)
                    .build();
            SslContext acceptor = SslContextBuilder.forServer(certificateFile.toFile(), keyFile)
                    .trustManager(authorities)
                    .clientAuth(isNode ? ClientAuth.OPTIONAL : ClientAuth.NONE)
                    .protocols(ClientTls.PROTOCOL)
                    .build();
            // The certificate of a gateway may come from a public authority.
            verifyHandshake(acceptor, isNode ? caFile : certificateFile);
            return new TlsIdentity(certificate, authorities, acceptor, dialer);
        } catch (CertificateException failure) {
            throw new IOException(
                    certificateFile + " is not a currently valid certificate: " + failure.getMessage(), failure);
        } catch (IllegalArgumentException | DecoderException failure) {
            throw new IOException(
                    "the key, certificate and authority in " + directory + " do not match: " + failure.getMessage(),
                    failure);
        }
    }

    /** Runs a handshake in memory, because a context accepts a key that belongs to another certificate. */
    private static void verifyHandshake(SslContext acceptor, Path trustedFile) throws IOException {
        SslContext verifier = ClientTls.createBuilder(trustedFile)
                .endpointIdentificationAlgorithm(null)
                .build();
        EmbeddedChannel client = new EmbeddedChannel(verifier.newHandler(ByteBufAllocator.DEFAULT));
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
