package io.arcstore.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No version from before a restore, or from its source afterwards, matches a version of the restored cluster. */
class RestoredVersionsIT {
    private static final String COORDINATE = "users/1/profile";

    /** Ten years of 100,000 writes per second. */
    private static final long UNREACHABLE_WRITE_COUNT = 10 * 365 * 86_400L * 100_000;

    @TempDir
    private Path directory;

    @Test
    void everyRestoreStartsANewRangeOfVersions() throws IOException {
        try (TestCluster source = TestCluster.start(directory.resolve("source"), 1);
                TestCluster target = TestCluster.start(directory.resolve("target"), 1);
                ArcstoreClient sourceClient = source.connect();
                ArcstoreClient targetClient = target.connect()) {
            long staleVersion = sourceClient.put(COORDINATE, "1".getBytes(UTF_8));
            long backedUpVersion = sourceClient.put(COORDINATE, "2".getBytes(UTF_8));
            String first = writeBackup(source, "first");

            long restoredVersion = restoreBackup(target, first);
            assertThat(restoredVersion).isGreaterThan(backedUpVersion + UNREACHABLE_WRITE_COUNT);
            target.run("put", COORDINATE, "3", "--if-version=" + staleVersion).requireFailure(1, "CONDITION_FAILED");
            target.run("put", COORDINATE, "3", "--if-version=" + restoredVersion)
                    .requireSuccess();

            target.signalNode("n1", "KILL");
            target.run("cluster", "start-node", "n1").requireSuccess();
            for (int userId = 2; userId < 200; userId++) {
                assertThat(targetClient.put("users/" + userId, "1".getBytes(UTF_8)))
                        .as("the version of a document that the backup lacks")
                        .isGreaterThan(UNREACHABLE_WRITE_COUNT);
            }

            long siblingVersion = restoreBackup(source, first);
            assertThat(siblingVersion).isGreaterThan(UNREACHABLE_WRITE_COUNT).isNotEqualTo(restoredVersion);
            long repeatedVersion = restoreBackup(source, first);
            assertThat(repeatedVersion).isGreaterThan(siblingVersion + UNREACHABLE_WRITE_COUNT);
            // After three more ranges, only the manifest can take the target above the source.
            restoreBackup(source, first);
            restoreBackup(source, first);
            long highestVersion = restoreBackup(source, first);
            assertThat(restoreBackup(target, writeBackup(source, "second")))
                    .isGreaterThan(highestVersion + UNREACHABLE_WRITE_COUNT);

            target.run("drain", "--all").requireSuccess();
            target.run("restore", first, "--overwrite").requireFailure(1, "DRAINING");
        }
    }

    private String writeBackup(TestCluster cluster, String name) {
        String backup = directory.resolve(name).toString();
        cluster.run("backup", backup).requireSuccess();
        return backup;
    }

    /** Returns the version of the restored document. */
    private static long restoreBackup(TestCluster cluster, String backup) throws IOException {
        cluster.run("restore", backup, "--overwrite").requireSuccess();
        try (ArcstoreClient client = cluster.connect()) {
            return client.get(COORDINATE).orElseThrow().getVersion();
        }
    }
}
