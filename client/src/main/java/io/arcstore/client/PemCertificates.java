package io.arcstore.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads PEM files. Unlike Netty's parser, it refuses a file that ends within a certificate. */
public final class PemCertificates {
    private static final String BEGIN_LINE = "-----BEGIN CERTIFICATE-----";
    // A line start or the end of the previous block, then an optional UTF-8 byte order mark and indentation.
    private static final String BLOCK_START = "(?:(?<![^\\r\\n])|\\G-*)(?:\\xEF\\xBB\\xBF)?[ \\t]*";
    private static final Pattern PEM_CERTIFICATE =
            Pattern.compile(BLOCK_START + "-+BEGIN [A-Z0-9 ]*CERTIFICATE-+([^-]*)(-+END [A-Z0-9 ]*CERTIFICATE-)?");

    private PemCertificates() {}

    /** Returns the certificates of {@code file}, of which there is at least one. Other blocks, such as a key, are skipped. */
    public static List<X509Certificate> readCertificates(Path file) throws IOException {
        String text = Files.readString(file, ISO_8859_1);
        String lastLine = text.substring(text.lastIndexOf('\n') + 1);
        if (!lastLine.isEmpty() && BEGIN_LINE.startsWith(lastLine)) {
            throw createTruncationError(file);
        }
        try {
            List<X509Certificate> certificates = new ArrayList<>();
            Matcher block = PEM_CERTIFICATE.matcher(text);
            while (block.find()) {
                if (block.group(2) == null) {
                    throw createTruncationError(file);
                }
                certificates.add((X509Certificate) CertificateFactory.getInstance("X.509")
                        .generateCertificate(
                                new ByteArrayInputStream(Base64.getMimeDecoder().decode(block.group(1)))));
            }
            if (certificates.isEmpty()) {
                throw new IOException(file + " has no certificate");
            }
            return certificates;
        } catch (CertificateException | IllegalArgumentException failure) {
            throw new IOException(file + " is not a file of PEM certificates: " + failure.getMessage(), failure);
        }
    }

    private static IOException createTruncationError(Path file) {
        return new IOException(file + " has a truncated certificate");
    }
}
