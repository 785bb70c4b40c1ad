package io.arcstore.server.security;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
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
    /** Null for a gateway. */
    private final @Nullable String nodeHost;

    private final AtomicLong revocationCount = new AtomicLong();
    private List<String> loadedFiles;
    private volatile TlsIdentity identity;

    private ServerTls(Path directory, @Nullable String nodeHost) throws IOException {
        this.directory = directory;
        this.nodeHost = nodeHost;
        this.loadedFiles = readFiles(directory);
        this.identity = TlsIdentity.load(directory, nodeHost);
    }

    /** {@code host} is that of the address at which clients and peers reach the node. */
    public static ServerTls loadForNode(Path directory, String host) throws IOException {
        return new ServerTls(directory, host);
    }

    public static ServerTls loadForGateway(Path directory) throws IOException {
        return new ServerTls(directory, null);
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
        TlsIdentity next = TlsIdentity.load(directory, nodeHost);
        // Only its previous certificate tells a gateway under which host its clients know it.
        if (nodeHost == null && !previous.hosts().isEmpty() && Collections.disjoint(previous.hosts(), next.hosts())) {
            throw new IOException(directory.resolve(CERTIFICATE_FILE) + " is for the hosts " + next.hosts()
                    + "; expected one of " + previous.hosts() + ", or restart the gateway to change its host");
        }
        identity = next;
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
