package io.arcstore.cli.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasureIT {
    private static final int FRAGMENT_LENGTH = 40;

    @TempDir
    Path directory;

    private final Random random = new Random(1);

    /** The text is random, so that compression leaves nearly all of its fragments intact. */
    private record Secret(String text) {
        byte[] toJson() {
            return ('"' + text + '"').getBytes(UTF_8);
        }

        boolean isIn(String content) {
            return IntStream.range(0, text.length() / FRAGMENT_LENGTH)
                    .mapToObj(index -> text.substring(index * FRAGMENT_LENGTH, (index + 1) * FRAGMENT_LENGTH))
                    .anyMatch(content::contains);
        }
    }

    @Test
    void deletedAndOverwrittenTextLeavesEveryFileOfAnIdleNodeAlsoAfterACrash() throws IOException {
        Secret kept = createSecret();
        Secret deleted = createSecret();
        Secret overwritten = createSecret();
        Secret deletedBeforeCrash = createSecret();
        try (TestCluster cluster = TestCluster.start(directory, 3);
                ArcstoreClient client = cluster.connect()) {
            client.put("users/1/profile", kept.toJson());
            client.put("users/1/billing", deleted.toJson());
            client.put("users/2/profile", overwritten.toJson());
            client.put("users/3/orders/1", deletedBeforeCrash.toJson());
            cluster.run("cluster", "stop").requireSuccess();
            assertThat(findFiles(deleted)).isNotEmpty();
            assertThat(findFiles(overwritten)).isNotEmpty();
            startWithShortDeadline();

            client.delete("users/1/billing");
            client.put("users/2/profile", "{}".getBytes(UTF_8));
            awaitErasure(deleted);
            awaitErasure(overwritten);

            client.deleteSubtree("users/3");
            for (String nodeId : List.of("n1", "n2", "n3")) {
                cluster.signalNode(nodeId, "KILL");
            }
            assertThat(findFiles(deletedBeforeCrash)).isNotEmpty();
            startWithShortDeadline();
            awaitErasure(deletedBeforeCrash);

            cluster.run("cluster", "stop").requireSuccess();
            assertThat(Stream.of(deleted, overwritten, deletedBeforeCrash).flatMap(this::findFiles))
                    .isEmpty();
            assertThat(findFiles(kept)).hasSizeGreaterThanOrEqualTo(3);
        }
    }

    private void startWithShortDeadline() {
        CommandResult.run(
                        Map.of("ARCSTORE_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -Darcstore.erasureSeconds=12"),
                        List.of("cluster", "start", "--directory=" + directory))
                .requireSuccess();
    }

    private Secret createSecret() {
        byte[] bytes = new byte[150];
        random.nextBytes(bytes);
        return new Secret(Base64.getEncoder().encodeToString(bytes));
    }

    private void awaitErasure(Secret secret) {
        TestCluster.waitUntil(
                "no file holds the text", () -> findFiles(secret).findAny().isEmpty());
    }

    private Stream<String> findFiles(Secret secret) {
        return listFiles(directory.toFile())
                .filter(file -> secret.isIn(readFile(file)))
                .map(File::getPath);
    }

    /** Unlike {@link Files#walk}, it tolerates concurrent deletions. */
    static Stream<File> listFiles(File file) {
        File[] children = file.listFiles();
        return children == null ? Stream.of(file) : Stream.of(children).flatMap(ErasureIT::listFiles);
    }

    private static String readFile(File file) {
        try {
            return Files.readString(file.toPath(), ISO_8859_1);
        } catch (NoSuchFileException _) {
            return "";
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
