package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.PortRange;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.BulkWriters;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.Location;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A killed {@code import} or {@code restore} cannot wait for the deadlines of its writes, so the next one must end them. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KilledImportIT {
    private static final String TOKEN = "the-root-token-of-the-test";
    private static final String PROFILE = "users/1/profile";
    private static final String LATE_DOCUMENT = "\"from the killed run\"";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"import", "restore"})
    void delayedBatchOfAKilledRunOverwritesNothingAfterTheRerun(String command) throws Exception {
        try (PortRange ports = PortRange.reserve();
                StallingProxy proxy = new StallingProxy(ports.getPort(0), ports.getPort(1));
                ArcstoreClient client = ArcstoreClient.open(ClientOptions.of(List.of(ports.getAddress(0)), TOKEN))) {
            String address = ports.getAddress(0);
            Process node = createBuilder(
                            "node",
                            "run",
                            "--id=n1",
                            "--memory=768m",
                            "--address=" + address,
                            "--listen=" + ports.getAddress(1),
                            "--data-directory=" + directory.resolve("n1"))
                    .redirectErrorStream(true)
                    .redirectOutput(directory.resolve("n1.log").toFile())
                    .start();
            try {
                String seeds = "--seeds=" + address;
                CommandResult.run(createBuilder("cluster", "init", seeds)).requireSuccess();
                ProcessBuilder run = prepareRun(command, client, seeds);
                // A new client's first attempt only learns the low watermark of the arc, and could take no effect
                // anyway.
                proxy.setMarker(LATE_DOCUMENT, 2);
                Process killedRun = run.start();
                proxy.awaitStall();
                killedRun.destroyForcibly().waitFor();
                CommandResult.run(run).requireSuccess();
                client.put(PROFILE, "2".getBytes(UTF_8));

                proxy.releaseBytes();

                assertThat(client.get(PROFILE).orElseThrow().getJson())
                        .asString(UTF_8)
                        .isEqualTo("2");
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void importWaitsForTheTimeoutOnlyIfAMemberDoesNotAnswer() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3);
                ArcstoreClient client = cluster.connect()) {
            Topology oldTopology = client.fetchTopology();
            assertThat(BulkWriters.expireWrites(client, oldTopology).join()).isTrue();
            cluster.run("node", "set-weight", "n1", "1.01").requireSuccess();
            assertThat(BulkWriters.expireWrites(client, oldTopology).join()).isFalse();

            cluster.stopNode("n3", "KILL");
            long startNanos = System.nanoTime();
            cluster.run("import", writeInput()).requireSuccess();

            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(BulkWriters.WRITE_TIMEOUT);
        }
    }

    /** The relay has given that write a deadline in the leader's own clock, which no request advances. */
    @Test
    void relayedBulkWriteIsNotReportedAsExpired() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3);
                ArcstoreClient client = BulkWriters.openClient(cluster.getFile()
                        .toClientOptions(
                                cluster.getDirectory(), cluster.getFile().token()))) {
            Topology topology = client.fetchTopology();
            assertThat(BulkWriters.expireWrites(client, topology).join()).isTrue();
            Position root = PositionCodec.encode(Coordinate.parse("users/1"), RootDepths.DEFAULT);
            List<Mutation> mutations =
                    List.of(new Mutation(Mutation.Kind.DELETE, root, new byte[0], Mutation.ANY_VERSION));

            TestCluster.waitUntil("a follower has relayed the write, and refuses the expiry", () -> {
                Location.ArcLocation arc = client.locate("users/1").arcs().getFirst();
                Request write = new Request.Write(arc.id(), 1, new RequestId(1, 1), 0, false, false, root, mutations)
                        .withUnreachableLeader(arc.leader());
                arc.owners().forEach(owner -> client.callNode(owner, write, BulkWriters.WRITE_TIMEOUT));
                return !BulkWriters.expireWrites(client, topology).join();
            });
        }
    }

    /** Returns a command that stores {@link #LATE_DOCUMENT}. */
    private ProcessBuilder prepareRun(String command, ArcstoreClient client, String seeds) throws IOException {
        if (command.equals("import")) {
            return createBuilder("import", writeInput(), seeds);
        }
        String backup = directory.resolve("backup").toString();
        client.put(PROFILE, LATE_DOCUMENT.getBytes(UTF_8));
        CommandResult.run(createBuilder("backup", backup, seeds)).requireSuccess();
        return createBuilder("restore", backup, "--overwrite", seeds);
    }

    private String writeInput() throws IOException {
        String record = "{\"coordinate\":\"" + PROFILE + "\",\"document\":" + LATE_DOCUMENT + "}\n";
        return Files.writeString(directory.resolve("input.jsonl"), record).toString();
    }

    private static ProcessBuilder createBuilder(String... arguments) {
        return CommandResult.createBuilder(Map.of("ARCSTORE_TOKEN", TOKEN), List.of(arguments));
    }
}
