package io.arcstore.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageMeterTest {
    @Test
    void cpuOfExitedStartedAndRestartedProcessesIsCounted() {
        long second = 1_000_000_000;
        var samples = List.of(
                        Map.of("exits", 5 * second, "restarts", 9 * second),
                        Map.of("exits", 6 * second, "restarts", 10 * second),
                        Map.of("starts", 2 * second, "restarts", second))
                .iterator();
        var driver = new MemoryDriver() {
            @Override
            public Map<String, Long> getServerCpuNanos() {
                return samples.next();
            }
        };
        var recorder = new Recorder(1, 1);
        recorder.completedPageCount.add(77);

        var meter = new UsageMeter(driver, recorder, Optional::empty);
        recorder.completedPageCount.add(1000);
        meter.takeSample();
        meter.takeSample();

        assertThat(meter.summarize().pagesPerServerCpuSecond()).isEqualTo(200);
    }

    @Test
    void diskReadsDuringTheMeasurementAreDividedByItsPages(@TempDir Path directory) throws IOException {
        Path statistics = Files.writeString(directory.resolve("stat"), "    500   7   8000   90  1 2 3\n");
        var recorder = new Recorder(1, 1);
        var meter = new UsageMeter(new MemoryDriver(), recorder, () -> Optional.of(DiskReads.readFrom(statistics)));
        recorder.completedPageCount.add(100);
        Files.writeString(statistics, "    750   9   9600   95  4 5 6\n");
        meter.takeSample();

        assertThat(meter.summarize().diskReadsPerPage()).isEqualTo(2.5);
        assertThat(meter.summarize().diskReadBytesPerPage()).isEqualTo(8192);
    }
}
