package io.arcstore.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandStartIT {
    @Test
    void codecsAreLoadedBeforeTheTimeoutOfTheFirstCallStarts(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 1)) {
            for (List<String> arguments : List.of(List.of("put", "users/1", "1"), List.of("cluster", "scrub"))) {
                Path log = directory.resolve(arguments.getFirst() + ".log");
                ProcessBuilder builder = cluster.createBuilder(TestCluster.LAUNCHER, arguments.toArray(String[]::new));
                builder.environment().put("ARCSTORE_JAVA_OPTIONS", "-Xlog:class+load:file=" + log);

                CommandResult.run(builder).requireSuccess();

                assertThat(Files.readAllLines(log).stream()
                                .filter(line -> line.matches(".*(\\$TopologyResult|\\.ClientLoop) .*")))
                        .satisfiesExactly(
                                line -> assertThat(line).contains("TopologyResult"),
                                line -> assertThat(line).contains("ClientLoop"));
            }
        }
    }
}
