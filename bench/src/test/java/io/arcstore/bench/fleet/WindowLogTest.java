package io.arcstore.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.bench.fleet.WindowLog.Category;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class WindowLogTest {
    private final long pastNanos = System.nanoTime() - TimeUnit.MINUTES.toNanos(1);
    private final StringWriter output = new StringWriter();

    @Test
    void mergedPercentilesWeighEveryRequestEqually(@TempDir Path directory) {
        Path fastFile = writeLog(directory.resolve("fast"), 995, 100, 2);
        Path slowFile = writeLog(directory.resolve("slow"), 5, 200, 3);

        assertThat(runMerge(fastFile.toString(), slowFile.toString())).isZero();
        assertThat(output.toString()).containsIgnoringWhitespaces("shopper_page all 1,000 0.10 0.10 0.20 0.20 0.50% 0");
    }

    @Test
    void failedAndUnansweredRequestsAreReportedByCode(@TempDir Path directory) {
        Path file = directory.resolve("log");
        var log = new WindowLog(file, 10);
        log.recordScheduled(Category.WRITE, pastNanos).recordFailure("DRAINING");
        log.recordScheduled(Category.WRITE, pastNanos);
        log.writeCompleteWindows();
        assertThat(file).isEmptyFile();

        log.writeAllWindows();
        assertThat(runMerge(file.toString())).isZero();
        assertThat(output.toString()).contains("{DRAINING=1, UNANSWERED=1}");
    }

    @Test
    void anotherFormatVersionIsRefused(@TempDir Path directory) throws IOException {
        Path file = writeLog(directory.resolve("log"), 1, 100, 2);
        Files.writeString(file, Files.readString(file).replace("\"format_version\":1", "\"format_version\":2"));

        assertThat(runMerge(file.toString())).isNotZero();
        assertThat(output.toString()).contains("format_version is 2; expected 1");
    }

    private Path writeLog(Path file, int pageCount, long latencyMicros, int nodeCount) {
        var log = new WindowLog(file, 10);
        for (int index = 0; index < pageCount; index++) {
            log.recordScheduled(Category.SHOPPER_PAGE, pastNanos).recordSuccess(latencyMicros * 1000, nodeCount);
        }
        log.writeCompleteWindows();
        return file;
    }

    private int runMerge(String... arguments) {
        var writer = new PrintWriter(output, true);
        return new CommandLine(new MergeCommand()).setOut(writer).setErr(writer).execute(arguments);
    }
}
