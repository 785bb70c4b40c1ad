package io.arcstore.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class BenchCommandTest {
    @TempDir
    Path directory;

    private final StringWriter errors = new StringWriter();
    private final CommandLine command = new CommandLine(new BenchCommand()).setErr(new PrintWriter(errors));

    @ParameterizedTest
    @CsvSource({
        "--rate, 0, --rate must be 1 to",
        "--window, 0, --window must be 1 to",
        "--top-seller-share, NaN, --top-seller-share must be 0 to 1",
        "--directory, cluster, mutually exclusive",
        "--shard, 2/2, 0 <= I < N",
        "--shard, half, the form I/N",
        "--mix, reads, --mix must be one of"
    })
    void invalidOptionIsAUsageError(String option, String value, String expectedMessage) {
        assertThat(command.execute("--peer", directory.toString(), option, value))
                .isEqualTo(2);
        assertThat(errors.toString()).contains(expectedMessage);
    }

    @Test
    void directoryWithoutAPeerIsAFailureThatNamesTheFile() {
        assertThat(command.execute("--peer", directory.toString())).isEqualTo(1);
        assertThat(errors.toString()).contains("peer.json does not exist");
    }

    @Test
    void directoryWithoutAClusterIsAFailureThatNamesTheFile() {
        assertThat(command.execute("--directory", directory.toString())).isEqualTo(1);
        assertThat(errors.toString()).contains("cluster.json does not exist");
    }
}
