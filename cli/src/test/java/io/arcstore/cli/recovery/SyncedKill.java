package io.arcstore.cli.recovery;

import io.arcstore.cli.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Kills nodes at a moment at which they have synced every term. A kill between a new term and its sync counts as a reboot, after
 * which an arc waits for its third owner. A busy machine has slow syncs, and elections at any time.
 */
final class SyncedKill {
    private static final int SEQUENCE_OFFSET = 16;
    private static final int DURABLE_SEQUENCE_OFFSET = 24;

    private SyncedKill() {}

    /** The next start of each of {@code nodeIds} finds its log current. */
    static void killNodes(TestCluster cluster, List<String> nodeIds) throws IOException {
        TestCluster.waitUntil("the nodes " + nodeIds + " are paused with synced terms", () -> {
            try {
                return pauseIfSynced(cluster, nodeIds);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
        cluster.signalNodes(nodeIds, "KILL");
    }

    private static boolean pauseIfSynced(TestCluster cluster, List<String> nodeIds) throws IOException {
        if (!areSynced(cluster, nodeIds)) {
            return false;
        }
        cluster.signalNodes(nodeIds, "STOP");
        for (String nodeId : nodeIds) {
            long processId = cluster.getNode(nodeId).pid();
            TestCluster.waitUntil("node " + nodeId + " is paused", () -> areAllThreadsStopped(processId));
        }
        if (areSynced(cluster, nodeIds)) {
            return true;
        }
        cluster.signalNodes(nodeIds, "CONT");
        return false;
    }

    private static boolean areSynced(TestCluster cluster, List<String> nodeIds) throws IOException {
        String clusterId = Objects.requireNonNull(cluster.getFile().clusterId());
        for (String nodeId : nodeIds) {
            ByteBuffer watermark = ByteBuffer.wrap(Files.readAllBytes(TestCluster.getWatermarkFile(clusterId, nodeId)));
            if (watermark.getLong(DURABLE_SEQUENCE_OFFSET) < watermark.getLong(SEQUENCE_OFFSET)) {
                return false;
            }
        }
        return true;
    }

    /** The delivery of SIGSTOP is asynchronous. */
    private static boolean areAllThreadsStopped(long processId) {
        try (Stream<Path> threads = Files.list(Path.of("/proc", String.valueOf(processId), "task"))) {
            for (Path thread : threads.toList()) {
                if (!RecoveryFixture.readContent(thread.resolve("status")).contains("State:\tT")) {
                    return false;
                }
            }
            return true;
        } catch (IOException threadHasExited) {
            return false;
        }
    }
}
