package io.arcstore.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.client.ClientTls;
import io.arcstore.server.monitoring.MetricSamples;
import io.arcstore.server.monitoring.ProcessMetrics;
import io.arcstore.server.security.ServerTls;
import io.arcstore.server.security.TlsIdentity;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.apache.commons.io.FileUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateReloadTest {
    private static final Duration VALIDITY = Duration.ofDays(1);

    private CertificateAuthority authority;

    @BeforeEach
    void createAuthority(@TempDir Path directory) throws IOException {
        authority = CertificateAuthority.openOrCreate(directory, Secrets.generateSecret());
    }

    @ParameterizedTest
    @ValueSource(strings = {"db1", "DB1.example.com", "10.0.0.3", "::1"})
    void renewedCertificateIsLoaded(String host) throws IOException {
        for (ServerTls tls : List.of(
                ServerTls.loadForNode(authority.issueForNode(host, VALIDITY), host),
                ServerTls.loadForGateway(authority.issueForGateway(host, VALIDITY)))) {
            TlsIdentity previous = tls.getIdentity();
            authority.issueForNode(host, VALIDITY);
            authority.issueForGateway(host, VALIDITY);

            tls.reloadFiles();

            assertThat(tls.getIdentity().certificate()).isNotEqualTo(previous.certificate());
        }
    }

    @Test
    void commentedOutCertificateInTheChainIsIgnored() throws IOException {
        Path nodeDirectory = authority.issueForNode("db1", VALIDITY);
        Path gatewayDirectory = authority.issueForGateway("api1", VALIDITY);
        for (Path directory : List.of(nodeDirectory, gatewayDirectory)) {
            Path file = directory.resolve(ServerTls.CERTIFICATE_FILE);
            String pem = Files.readString(file);
            Files.writeString(file, pem + pem.replaceAll("(?m)^", "# "));
        }

        assertThat(ServerTls.loadForNode(nodeDirectory, "db1").getIdentity().hosts())
                .contains("db1");
        assertThat(ServerTls.loadForGateway(gatewayDirectory).getIdentity().hosts())
                .contains("api1");
    }

    @Test
    void ed25519CertificateIsRefusedForItsAlgorithm() throws Exception {
        Path directory = authority.issueForGateway("api1", VALIDITY);
        ServerTls tls = ServerTls.loadForGateway(directory);
        X509Certificate template = tls.getIdentity().certificate();
        KeyPair keys = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
        X500Principal name = template.getSubjectX500Principal();
        byte[] certificate = new JcaX509v3CertificateBuilder(
                        name, BigInteger.ONE, template.getNotBefore(), template.getNotAfter(), name, keys.getPublic())
                .build(new JcaContentSignerBuilder("Ed25519").build(keys.getPrivate()))
                .getEncoded();

        writePem(directory.resolve(ServerTls.CERTIFICATE_FILE), "CERTIFICATE", certificate);
        writePem(
                directory.resolve(ServerTls.KEY_FILE),
                "PRIVATE KEY",
                keys.getPrivate().getEncoded());

        assertReloadIsRefused(tls, "expected an EC or RSA key");
    }

    @Test
    void nodeRefusesTheCertificateOfAnotherHost() throws IOException {
        Path directory = authority.issueForNode("db1", VALIDITY);
        ServerTls tls = ServerTls.loadForNode(directory, "db1");

        FileUtils.copyDirectory(authority.issueForNode("db2", VALIDITY).toFile(), directory.toFile());

        assertReloadIsRefused(tls, "matching db1");
    }

    @Test
    void nodeRefusesACertificateWithoutClientAuthentication() throws IOException {
        Path directory = authority.issueForNode("db1", VALIDITY);
        ServerTls tls = ServerTls.loadForNode(directory, "db1");

        FileUtils.copyDirectory(authority.issueForGateway("db1", VALIDITY).toFile(), directory.toFile());

        assertReloadIsRefused(tls, "client authentication");
    }

    @Test
    void gatewayRefusesTheCertificateOfAnotherHost() throws IOException {
        Path directory = authority.issueForGateway("api1", VALIDITY);
        ServerTls tls = ServerTls.loadForGateway(directory);

        FileUtils.copyDirectory(authority.issueForGateway("api2", VALIDITY).toFile(), directory.toFile());

        assertReloadIsRefused(tls, "expected one of [api1]");
    }

    @Test
    void truncatedSecondAuthorityIsRefused() throws IOException {
        Path directory = authority.issueForNode("db1", VALIDITY);
        ServerTls tls = ServerTls.loadForNode(directory, "db1");
        String pem = Files.readString(directory.resolve(ServerTls.CA_FILE));

        Files.writeString(directory.resolve(ServerTls.CA_FILE), pem + pem.substring(0, pem.length() / 2));

        assertReloadIsRefused(tls, "truncated");
    }

    @Test
    void clientRefusesACaFileThatEndsWithinItsSecondCertificate() throws IOException {
        Path caFile = authority.issueForNode("db1", VALIDITY).resolve(ServerTls.CA_FILE);
        String pem = Files.readString(caFile);

        for (int length = 1; length <= pem.lastIndexOf("-----"); length++) {
            Files.writeString(caFile, pem + pem.substring(0, length));
            assertThatThrownBy(() -> ClientTls.createBuilder(caFile)).hasMessageContaining("truncated");
        }
    }

    @Test
    void expiryMetricShowsAnAuthorityThatEndsFirst() throws IOException {
        ServerTls tls = ServerTls.loadForNode(authority.issueForNode("db1", Duration.ofDays(30 * 365)), "db1");
        double expectedSeconds = (double) tls.getIdentity()
                .authorities()
                .getFirst()
                .getNotAfter()
                .toInstant()
                .getEpochSecond();

        assertThat(new ProcessMetrics(tls).renderText(new MetricSamples()))
                .asString(StandardCharsets.UTF_8)
                .contains("arcstore_certificate_expiry_timestamp_seconds " + expectedSeconds);
    }

    private static void writePem(Path file, String type, byte[] content) throws IOException {
        try (PemWriter writer = new PemWriter(Files.newBufferedWriter(file))) {
            writer.writeObject(new PemObject(type, content));
        }
    }

    private static void assertReloadIsRefused(ServerTls tls, String cause) {
        TlsIdentity previous = tls.getIdentity();
        assertThatIOException().isThrownBy(tls::reloadFiles).withMessageContaining(cause);
        assertThat(tls.getIdentity()).isSameAs(previous);
    }
}
