package io.arcstore.server.security;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS directory of a node or gateway, which has three PEM files. It is thread-safe. */
public final class ServerTls {
    public static final String CA_FILE = "ca.crt";
    public static final String CERTIFICATE_FILE = "tls.crt";
    public static final String KEY_FILE = "tls.key";

    /** Runs the certificate checks of handshakes. They are too rare to be compiled, and take up to 20 ms each. */
    public static final Executor HANDSHAKE_EXECUTOR = Thread::startVirtualThread;

    private static final Logger LOGGER = LoggerFactory.getLogger(ServerTls.class);

    private final Path directory;
    private final boolean isNode;
    private final AtomicLong revocationCount = new AtomicLong();
    private List<String> loadedFiles;
    private volatile TlsIdentity identity;

    private ServerTls(Path directory, boolean isNode) throws IOException {
        this.directory = directory;
        this.isNode = isNode;
        this.loadedFiles = readFiles(directory);
        this.identity = TlsIdentity.load(directory, isNode);
    }

    public static ServerTls loadForNode(Path directory) throws IOException {
        return new ServerTls(directory, true);
    }

    public static ServerTls loadForGateway(Path directory) throws IOException {
        return new ServerTls(directory, false);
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

    /** Returns the identity for a new connection. */
    public TlsIdentity getIdentity() {
        return identity;
    }

    /** Loads the files if they have changed. If they are invalid, it throws and keeps the identity. */
    public synchronized void reloadFiles() throws IOException {
        List<String> files = readFiles(directory);
        if (files.equals(loadedFiles)) {
            return;
        }
        TlsIdentity previous = identity;
        identity = TlsIdentity.load(directory, isNode);
        loadedFiles = files;
        if (!identity.authorities().containsAll(previous.authorities())) {
            revocationCount.incrementAndGet();
        }
        LOGGER.info("Loaded the changed certificates in {}", directory);
    }

    Path getCaFile() {
        return directory.resolve(CA_FILE);
    }

    /** Returns how many reloads have removed an authority. */
    long getRevocationCount() {
        return revocationCount.get();
    }

    private static List<String> readFiles(Path directory) throws IOException {
        List<String> files = new ArrayList<>();
        for (String name : List.of(CA_FILE, CERTIFICATE_FILE, KEY_FILE)) {
            files.add(Files.readString(directory.resolve(name), StandardCharsets.ISO_8859_1));
        }
        return files;
    }
}
