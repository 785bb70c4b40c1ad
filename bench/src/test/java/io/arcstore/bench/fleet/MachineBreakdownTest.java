package io.arcstore.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class MachineBreakdownTest {
    @TempDir
    Path directory;

    @Test
    void increasesAddUpThreadsOfOneNameAndIgnoreEndedOnes() throws IOException {
        writeMachineCounters(100);
        writeThread(11, "reader-1", 5);
        writeThread(12, "reader-2", 9);
        var counters = new MachineCounters(directory, List.of(10L, 99L), "vda");

        writeMachineCounters(300);
        writeThread(11, "reader-1", 7);
        Files.delete(directory.resolve("10/task/12/comm"));
        writeThread(13, "reader-3", 1);

        assertThat(counters.readIncreases())
                .containsEntry("running.reader", 3.0)
                .containsEntry("cpu.user", 2.0)
                .containsEntry("cpu.steal", 0.0)
                .containsEntry("disk.read_bytes", 200.0 * 512)
                .containsEntry("network.eth0.sent_bytes", 200.0);
    }

    @Test
    void breakdownHasThePercentilesOfTheMachinesInThePeriod() throws IOException {
        Path idleFile = writeSamples("idle", 5);
        Path busyFile = writeSamples("busy", 15);
        var output = new StringWriter();

        new CommandLine(new BreakdownCommand())
                .setOut(new PrintWriter(output))
                .execute(idleFile.toString(), busyFile.toString(), "--from", "1970-01-01T00:00:05Z");

        assertThat(output.toString().replaceAll(" +", " ")).contains("cpu.user 2.000 1.000 3.000 3.000 " + busyFile);
    }

    private Path writeSamples(String name, double userSeconds) throws IOException {
        return Files.write(
                directory.resolve(name),
                List.of(
                        JsonLogs.MAPPER.writeValueAsString(new MachineSample(0, 5000, Map.of("cpu.user", 100.0))),
                        JsonLogs.MAPPER.writeValueAsString(
                                new MachineSample(5000, 5000, Map.of("cpu.user", userSeconds)))));
    }

    private void writeMachineCounters(int value) throws IOException {
        writeFile("stat", "cpu  " + value + " 0 0 0 0 0 0 7 0 0\n");
        writeFile("diskstats", " 254 0 vda 1 0 " + value + " 1 1 0 1 1 0 1 1\n");
        writeFile("net/dev", "Inter-| Receive\n face |bytes\n  eth0: 1 1 0 0 0 0 0 0 " + value + " 1 0 0 0 0 0 0\n");
    }

    private void writeThread(int threadId, String name, long runningSeconds) throws IOException {
        writeFile("10/task/" + threadId + "/comm", name + "\n");
        writeFile("10/task/" + threadId + "/schedstat", runningSeconds * 1_000_000_000 + " 0 1\n");
    }

    private void writeFile(String name, String content) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, content);
    }
}
