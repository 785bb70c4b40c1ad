package io.arcstore.server;

import io.arcstore.server.net.NodeConfiguration;
import io.arcstore.storage.DataDirectory;
import io.arcstore.storage.common.CorruptDataException;
import io.arcstore.storage.common.ReopenRequiredException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node until it is stopped or fails. If its stores cannot contain some damage, they are quarantined and it restarts empty. */
public final class NodeRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeRunner.class);

    private NodeConfiguration configuration;

    // Guarded by this.
    private boolean isStopRequested;
    private @Nullable NodeServer runningServer;

    /** Stores that are corrupt as soon as they are created would be quarantined without end. */
    private boolean isStartingEmpty;

    private volatile boolean isStarting = true;

    public NodeRunner(NodeConfiguration configuration) {
        this.configuration = configuration;
    }

    /** Returns after {@link #requestStop}, or throws the reason why the node cannot continue. */
    public void runNode() throws IOException {
        while (true) {
            try {
                runInDirectory();
                return;
            } catch (CompletionException failure) {
                if (!(failure.getCause() instanceof ReopenRequiredException cause)) {
                    throw failure;
                }
                LOGGER.warn("The node opens its stores again: {}", cause.getMessage());
            }
        }
    }

    private void runInDirectory() throws IOException {
        try (DataDirectory directory = DataDirectory.open(
                configuration.dataDirectory(), configuration.member().id())) {
            while (!runUnlessCorrupt(directory)) {
                LOGGER.info(
                        "Node {} restarts with empty stores",
                        configuration.member().id());
            }
        }
        LOGGER.info("Node {} has stopped", configuration.member().id());
    }

    /** Makes the node hand over its leaderships and close its stores. Any thread may call it. */
    public synchronized void requestStop() {
        if (!isStopRequested && runningServer != null) {
            runningServer.requestStop();
        }
        isStopRequested = true;
    }

    /** Returns whether the node has not served yet, so that it has nothing to hand over. Any thread may call it. */
    public boolean isStarting() {
        return isStarting;
    }

    /** Returns false after it has quarantined the stores. */
    private boolean runUnlessCorrupt(DataDirectory directory) throws IOException {
        try {
            runServer(directory);
            return true;
        } catch (CorruptDataException | CompletionException failure) {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            if (!(cause instanceof CorruptDataException) || isStartingEmpty) {
                throw failure;
            }
            LOGGER.error(
                    "Corrupt data: {}. The stores were moved to {}, and the node restarts empty to be rebuilt by its peers."
                            + " Check the disk. That directory may hold the only copy of documents: delete it only after 'arcstore status' shows every arc available and no backlog.",
                    cause.getMessage(),
                    directory.quarantine());
            isStartingEmpty = true;
            return false;
        }
    }

    private void runServer(DataDirectory directory) throws IOException {
        try {
            runServerOnce(directory);
        } catch (CompletionException failure) {
            if (!(failure.getCause() instanceof SupersededHistoryException superseded)) {
                throw failure;
            }
            LOGGER.error(
                    "Superseded history: {}. Its stores, with the writes that the valid history lacks, were moved to {}, and it rejoins empty.",
                    superseded.getMessage(),
                    directory.quarantine());
            configuration = configuration.withSeeds(superseded.getValidAddresses());
            runServer(directory);
        }
    }

    private void runServerOnce(DataDirectory directory) throws IOException {
        try (NodeServer server = new NodeServer(configuration)) {
            server.start(directory);
            isStarting = false;
            isStartingEmpty = false;
            LOGGER.info(
                    "Node {} serves {} at {} with {} MiB of heap",
                    directory.getNodeId(),
                    directory.getPath(),
                    configuration.member().address(),
                    configuration.heapBytes() >> 20);
            try {
                setRunningServer(server);
                awaitTermination(server, directory);
            } finally {
                setRunningServer(null);
            }
        }
    }

    /** Passes an earlier {@link #requestStop} on to {@code server}. */
    private synchronized void setRunningServer(@Nullable NodeServer server) {
        runningServer = server;
        if (isStopRequested && server != null) {
            server.requestStop();
        }
    }

    /** Only the opening of the stores tells whether a deleted file can be restored, or requires a quarantine. */
    private static void awaitTermination(NodeServer server, DataDirectory directory) {
        try {
            server.awaitTermination();
        } catch (CompletionException failure) {
            // Without an identity the disk may be unmounted, and new stores would fill the file system below it.
            if (!(failure.getCause() instanceof CorruptDataException)
                    && isMissingFile(failure)
                    && directory.hasIdentity()) {
                throw new CompletionException(
                        new ReopenRequiredException("a file is missing: " + failure.getMessage()));
            }
            throw failure;
        }
    }

    /** RocksDB reports ENOENT only as text, and a missing CURRENT file with a text of its own. */
    static boolean isMissingFile(Throwable failure) {
        Throwable cause = failure.getCause();
        return failure instanceof NoSuchFileException
                || String.valueOf(failure.getMessage()).contains("No such file or directory")
                || String.valueOf(failure.getMessage()).contains("does not exist (create_if_missing is false)")
                || (cause != null && isMissingFile(cause));
    }
}
