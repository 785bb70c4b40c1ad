package io.arcstore.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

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

        var meter = new UsageMeter(driver, recorder);
        recorder.completedPageCount.add(1000);
        meter.takeSample();
        meter.takeSample();

        assertThat(meter.summarize().pagesPerServerCpuSecond()).isEqualTo(200);
    }
}
