package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write from a call that has timed out, or with a version from another cluster, must not replace a document. */
class StaleWritesIT {
    private static final String PROFILE = "users/1/profile";

    @TempDir
    private Path directory;

    @Test
    void writeThatReachesItsNodeAfterTheTimeoutOfItsCallHasNoEffect() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 1);
                ArcstoreClient client = cluster.connect()) {
            long version = client.put(PROFILE, "1".getBytes(UTF_8));

            cluster.signalNode("n1", "STOP");
            try {
                assertThatExceptionOfType(ArcstoreException.class)
                        .isThrownBy(() -> client.put(PROFILE, "2".getBytes(UTF_8)))
                        .returns(ErrorCode.OUTCOME_UNKNOWN, ArcstoreException::getCode);
            } finally {
                cluster.signalNode("n1", "CONT");
            }
            client.put("users/1/billing", "3".getBytes(UTF_8));

            assertThat(client.get(PROFILE).orElseThrow().getVersion()).isEqualTo(version);
        }
    }

    @Test
    void interruptedImportWritesNothingAfterItsExit() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, 1);
                ArcstoreClient client = cluster.connect()) {
            terminateImportDuringWrite(cluster, client);
            cluster.run("put", "users/1/billing", "3").requireSuccess();

            assertThat(readProfile(client)).as("the document after the exit").isEqualTo("1");
        }
    }

    private static void terminateImportDuringWrite(TestCluster cluster, ArcstoreClient client) throws Exception {
        Process process =
                cluster.createBuilder(TestCluster.LAUNCHER, "import", "-").start();
        try (OutputStream input = process.getOutputStream()) {
            writeBatch(input, 1);
            TestCluster.waitUntil(
                    "the first batch is stored", () -> client.get(PROFILE).isPresent());
            cluster.signalNode("n1", "STOP");
            writeBatch(input, 2);
            process.toHandle().destroy();
            process.waitFor();
        } finally {
            process.destroyForcibly();
            cluster.signalNode("n1", "CONT");
        }
    }

    private static String readProfile(ArcstoreClient client) {
        return new String(client.get(PROFILE).orElseThrow().getJson(), UTF_8);
    }

    @Test
    void versionFromTheSourceOfAnExportMatchesNothingAfterTheImport() throws IOException {
        String file = directory.resolve("export.jsonl").toString();
        long staleVersion;
        try (TestCluster source = TestCluster.start(directory.resolve("source"), 1);
                ArcstoreClient client = source.connect()) {
            staleVersion = client.put(PROFILE, "1".getBytes(UTF_8));
            client.put(PROFILE, "2".getBytes(UTF_8));
            source.run("export", "--output", file).requireSuccess();
        }

        try (TestCluster target = TestCluster.start(directory.resolve("target"), 1)) {
            target.run("import", file).requireSuccess();

            target.run("put", PROFILE, "3", "--if-version", Long.toString(staleVersion))
                    .requireFailure(1, "CONDITION_FAILED");
        }
    }

    /** The blank lines exceed the buffers of the pipe, so the importer has started the batch when this returns. */
    private static void writeBatch(OutputStream input, int document) throws IOException {
        String record = "{\"coordinate\":\"" + PROFILE + "\",\"document\":" + document + "}\n";
        input.write((record.repeat(Limits.MAX_BATCH_OPERATIONS) + "\n".repeat(8 << 20)).getBytes(UTF_8));
        input.flush();
    }
}
