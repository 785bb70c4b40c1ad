package io.arcstore.cli.security;

import io.arcstore.client.PemCertificates;
import io.arcstore.client.options.PrivateFiles;
import io.arcstore.client.options.TokenOptions;
import io.arcstore.server.security.NodeCredentials;
import io.arcstore.server.security.ServerTls;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX500NameUtil;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * The certificate authority of one cluster, in a directory that only its owner can enter. During a {@link Rotation},
 * {@code ca.crt} has two certificates, of which the first belongs to the key.
 */
public final class CertificateAuthority {
    public static final String TOKEN_FILE = "root.token";

    static final String KEY_FILE = "ca.key";

    private static final String NODES_DIRECTORY = "nodes";
    private static final String GATEWAYS_DIRECTORY = "gateways";
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
    private static final int SERIAL_BITS = 127;
    private static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]{0,252}");

    private final Path directory;
    private final X500Name name;
    private final PrivateKey key;

    private CertificateAuthority(Path directory, X500Name name, PrivateKey key) {
        this.directory = directory;
        this.name = name;
        this.key = key;
    }

    /** Opens the existing authority in {@code directory}. */
    public static CertificateAuthority open(Path directory) throws IOException {
        Path keyFile = directory.resolve(KEY_FILE);
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(keyFile))) {
            if (!(parser.readObject() instanceof PrivateKeyInfo keyInfo)) {
                throw new IOException(keyFile + " is not a PKCS #8 private key");
            }
            return new CertificateAuthority(
                    directory,
                    JcaX500NameUtil.getSubject(PemCertificates.readCertificates(directory.resolve(ServerTls.CA_FILE))
                            .getFirst()),
                    new JcaPEMKeyConverter()
                            .setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC")
                            .getPrivateKey(keyInfo));
        }
    }

    /** Opens the authority in {@code directory}. If there is none, creates it, with {@code newRootToken}. */
    public static CertificateAuthority openOrCreate(Path directory, String newRootToken) throws IOException {
        Path certificateFile = directory.resolve(ServerTls.CA_FILE);
        Path keyFile = directory.resolve(KEY_FILE);
        if (Files.exists(certificateFile)) {
            return open(directory);
        }
        if (Files.exists(keyFile) || Files.exists(directory.resolve(TOKEN_FILE))) {
            throw new IOException(certificateFile + " is missing, and a new authority would overwrite " + KEY_FILE
                    + " or " + TOKEN_FILE + "; copy it back from any host, or use an empty directory");
        }
        KeyPair keys = generateKeys();
        CertificateAuthority authority = new CertificateAuthority(
                directory, new X500Name("CN=Arcstore CA " + UUID.randomUUID()), keys.getPrivate());
        X509v3CertificateBuilder certificate = authority
                .createBuilder(authority.name, keys, AUTHORITY_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        writePrivateFile(directory.resolve(TOKEN_FILE), newRootToken + "\n");
        writePrivateFile(keyFile, formatPem("PRIVATE KEY", keys.getPrivate().getEncoded()));
        writeCertificates(certificateFile, authority.signCertificate(certificate));
        return authority;
    }

    public static boolean isValidHost(String host) {
        return IPAddress.isValid(host) || HOST_NAME.matcher(host).matches();
    }

    /** Writes everything that a node at {@code host} needs, and returns its directory. */
    public Path issueForNode(String host, Duration validity) throws IOException {
        Path target = directory.resolve(NODES_DIRECTORY).resolve(host);
        issueCertificate(target, host, validity, KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth);
        writeRootTokens(target);
        return target;
    }

    /** Writes a certificate that serves HTTPS at {@code host} but cannot act as a peer, and returns its directory. */
    public Path issueForGateway(String host, Duration validity) throws IOException {
        Path target = directory.resolve(GATEWAYS_DIRECTORY).resolve(host);
        issueCertificate(target, host, validity, KeyPurposeId.id_kp_serverAuth);
        return target;
    }

    /** Returns the root tokens that the nodes accept. The first is the one in {@code root.token}. */
    public List<String> readRootTokens() throws IOException {
        return Stream.concat(
                        TokenOptions.readRootTokens(directory.resolve(TOKEN_FILE), List.of()).stream(),
                        new Rotation(directory).readTokens().stream())
                .distinct()
                .toList();
    }

    /** Returns the fingerprint of a node that has loaded its current directory. */
    public String computeFingerprint() throws IOException {
        List<X509Certificate> authorities = PemCertificates.readCertificates(directory.resolve(ServerTls.CA_FILE));
        return NodeCredentials.computeFingerprint(
                readRootTokens(), authorities, authorities.getFirst().getSubjectX500Principal());
    }

    /** Returns the serial number of the certificate in the directory of the node at {@code host}, if there is one. */
    public Optional<String> findSerialNumber(String host) throws IOException {
        Path file = directory.resolve(NODES_DIRECTORY).resolve(host).resolve(ServerTls.CERTIFICATE_FILE);
        return Files.notExists(file)
                ? Optional.empty()
                : Optional.of(PemCertificates.readCertificates(file)
                        .getFirst()
                        .getSerialNumber()
                        .toString());
    }

    /** Gives every host directory the current authorities and root tokens, and a certificate of this authority. */
    void updateHosts() throws IOException {
        for (Path target : listHosts(NODES_DIRECTORY)) {
            updateCertificates(target, KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth);
            writeRootTokens(target);
        }
        for (Path target : listHosts(GATEWAYS_DIRECTORY)) {
            updateCertificates(target, KeyPurposeId.id_kp_serverAuth);
        }
    }

    private List<Path> listHosts(String subdirectory) throws IOException {
        if (Files.notExists(directory.resolve(subdirectory))) {
            return List.of();
        }
        try (Stream<Path> hosts = Files.list(directory.resolve(subdirectory))) {
            return hosts.filter(host -> Files.exists(host.resolve(ServerTls.CERTIFICATE_FILE)))
                    .toList();
        }
    }

    /** A new certificate is valid for as long as the one that it replaces was. */
    private void updateCertificates(Path target, KeyPurposeId... purposes) throws IOException {
        X509Certificate current = PemCertificates.readCertificates(target.resolve(ServerTls.CERTIFICATE_FILE))
                .getFirst();
        if (JcaX500NameUtil.getIssuer(current).equals(name)) {
            copyAuthorities(target);
        } else {
            Duration validity = Duration.between(
                    current.getNotBefore().toInstant(), current.getNotAfter().toInstant());
            issueCertificate(
                    target, String.valueOf(target.getFileName()), validity.minus(CLOCK_SKEW_ALLOWANCE), purposes);
        }
    }

    private void copyAuthorities(Path target) throws IOException {
        writeCertificates(target.resolve(ServerTls.CA_FILE), Files.readString(directory.resolve(ServerTls.CA_FILE)));
    }

    private void writeRootTokens(Path target) throws IOException {
        writePrivateFile(target.resolve(TOKEN_FILE), String.join("\n", readRootTokens()) + "\n");
    }

    private void issueCertificate(Path target, String host, Duration validity, KeyPurposeId... purposes)
            throws IOException {
        KeyPair keys = generateKeys();
        Path caFile = directory.resolve(ServerTls.CA_FILE);
        GeneralName hostName =
                new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
        SubjectPublicKeyInfo authorityKey = SubjectPublicKeyInfo.getInstance(PemCertificates.readCertificates(caFile)
                .getFirst()
                .getPublicKey()
                .getEncoded());
        X509v3CertificateBuilder certificate = createBuilder(new X500Name("O=Arcstore"), keys, validity)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hostName))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new BcX509ExtensionUtils().createAuthorityKeyIdentifier(authorityKey));
        writePrivateFile(
                target.resolve(ServerTls.KEY_FILE),
                formatPem("PRIVATE KEY", keys.getPrivate().getEncoded()));
        writeCertificates(target.resolve(ServerTls.CERTIFICATE_FILE), signCertificate(certificate));
        copyAuthorities(target);
    }

    private X509v3CertificateBuilder createBuilder(X500Name subject, KeyPair keys, Duration validity)
            throws IOException {
        Instant now = Instant.now();
        SubjectPublicKeyInfo publicKey =
                SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded());
        return new X509v3CertificateBuilder(
                        name,
                        new BigInteger(SERIAL_BITS, new SecureRandom()),
                        Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                        Date.from(now.plus(validity)),
                        subject,
                        publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new BcX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private String signCertificate(X509v3CertificateBuilder certificate) throws IOException {
        try {
            return formatPem(
                    "CERTIFICATE",
                    certificate
                            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(key))
                            .getEncoded());
        } catch (OperatorCreationException failure) {
            throw new IOException(
                    "cannot sign with " + directory.resolve(KEY_FILE) + ": " + failure.getMessage(), failure);
        }
    }

    private static KeyPair generateKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException(failure);
        }
    }

    private static String formatPem(String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }

    /** Certificates are public, and their copies must be readable by the users of clients. */
    static void writeCertificates(Path file, String pem) throws IOException {
        writePrivateFile(file, pem);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    }

    static void writePrivateFile(Path file, String content) throws IOException {
        PrivateFiles.writeFile(file, content.getBytes(StandardCharsets.UTF_8));
    }
}
