package io.arcstore.cli.recovery;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Loads numbered documents into a cluster, checks them, and finds the files of a node's log. */
final class RecoveryFixture {
    private RecoveryFixture() {}

    static String createText(int number) {
        return "text-of-" + number + "-";
    }

    static void importDocuments(TestCluster cluster, int documentCount, int documentBytes) throws IOException {
        Path file = cluster.getDirectory().resolveSibling("documents.jsonl");
        Files.write(
                file,
                IntStream.range(0, documentCount)
                        .mapToObj(number -> createLine(number, documentBytes))
                        .toList());
        cluster.run("import", file.toString()).requireSuccess();
    }

    static void assertDocuments(TestCluster cluster, int documentCount, int documentBytes) throws IOException {
        Path file = cluster.getDirectory().resolveSibling("export.jsonl");
        cluster.run("export", "--output=" + file).requireSuccess();
        try (Stream<String> lines = Files.lines(file)) {
            assertThat(lines.map(line -> parseNumber(line, documentBytes))
                            .sorted()
                            .toList())
                    .isEqualTo(IntStream.range(0, documentCount).boxed().toList());
        }
        Files.delete(file);
    }

    static void stopNodes(TestCluster cluster, String signal) throws IOException {
        for (var node : cluster.getFile().nodes()) {
            cluster.signalNode(node.id(), signal);
        }
    }

    /** Waits until each of {@code nodeIds} votes in every arc. A restarted node does not, until a leader has admitted it. */
    static void waitUntilNodesVote(TestCluster cluster, List<String> nodeIds) throws IOException {
        try (ArcstoreClient client = cluster.connect()) {
            TestCluster.waitUntil("the nodes " + nodeIds + " vote in every arc", () -> {
                ClusterStatus status = client.getStatus();
                long arcCount = status.nodes().stream()
                        .flatMap(node -> node.getReplicas().stream())
                        .filter(replica -> replica.liveVoters().containsAll(nodeIds))
                        .map(replica -> replica.arc().id())
                        .distinct()
                        .count();
                return arcCount == status.topology().getPlacements().size();
            });
        }
    }

    /** Zeroes up to {@code byteCount} bytes of the log of the stopped n1 from the first {@code text}, and starts it. */
    static void eraseLogAndRestart(TestCluster cluster, String text, int byteCount) throws IOException {
        Path segment = listSegments(cluster, "n1").getLast();
        byte[] content = Files.readAllBytes(segment);
        int offset = readContent(segment).indexOf(text);
        Arrays.fill(content, offset, offset + Math.min(byteCount, content.length - offset), (byte) 0);
        Files.write(segment, content);
        cluster.run("cluster", "start-node", "n1").requireSuccess();
        TestCluster.waitUntil(
                "status reports the loss", () -> cluster.run("status").output().contains("--accept-log-loss"));
    }

    static Path getLogDirectory(TestCluster cluster, String nodeId) throws IOException {
        return Path.of(cluster.getNode(nodeId).dataDirectory()).resolve("stores/log");
    }

    static List<Path> listSegments(TestCluster cluster, String nodeId) throws IOException {
        try (Stream<Path> files = Files.list(getLogDirectory(cluster, nodeId))) {
            return files.filter(file -> file.toString().endsWith(".segment"))
                    .sorted()
                    .toList();
        }
    }

    /** Returns one character for each byte. */
    static String readContent(Path file) throws IOException {
        return Files.readString(file, ISO_8859_1);
    }

    private static int parseNumber(String line, int documentBytes) {
        int startIndex = line.indexOf("users/") + "users/".length();
        int number = Integer.parseInt(line.substring(startIndex, line.indexOf('"', startIndex)));
        assertThat(line).contains(createDocument(number, documentBytes));
        return number;
    }

    private static String createLine(int number, int documentBytes) {
        return "{\"coordinate\":\"users/" + number + "\",\"document\":" + createDocument(number, documentBytes) + "}";
    }

    private static String createDocument(int number, int documentBytes) {
        return '"' + createText(number) + "x".repeat(documentBytes) + '"';
    }
}
