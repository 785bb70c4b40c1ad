package io.arcstore.bench;

import io.arcstore.bench.driver.Driver;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures throughput and CPU time over the same interval, from its construction to its last sample. A server process
 * that exits counts up to the last sample that saw it. Not thread-safe.
 */
final class UsageMeter {
    private record Sample(long timeNanos, long pageCount, long writeCount, long clientCpuNanos) {}

    private final Driver driver;
    private final Recorder recorder;
    private final Sample first;
    private final Map<String, Long> lastCpuNanos;
    private Sample last;
    private long serverCpuNanos;

    UsageMeter(Driver driver, Recorder recorder) {
        this.driver = driver;
        this.recorder = recorder;
        first = readCounters(recorder);
        last = first;
        lastCpuNanos = new HashMap<>(driver.getServerCpuNanos());
    }

    void takeSample() {
        last = readCounters(recorder);
        driver.getServerCpuNanos().forEach((process, nanos) -> {
            Long previous = lastCpuNanos.put(process, nanos);
            boolean hasStartedSince = previous == null || nanos < previous;
            serverCpuNanos += hasStartedSince ? nanos : nanos - previous;
        });
    }

    Report.Usage summarize() {
        double seconds = Math.max(1, last.timeNanos - first.timeNanos) / 1e9;
        double pageCount = last.pageCount - first.pageCount;
        double writeCount = last.writeCount - first.writeCount;
        double cpuSeconds = serverCpuNanos / 1e9;
        boolean isCpuKnown = serverCpuNanos > 0;
        return new Report.Usage(
                pageCount / seconds,
                writeCount / seconds,
                isCpuKnown ? pageCount / cpuSeconds : null,
                isCpuKnown ? writeCount / cpuSeconds : null,
                isCpuKnown ? cpuSeconds / seconds : null,
                (last.clientCpuNanos - first.clientCpuNanos) / 1e9 / seconds);
    }

    private static Sample readCounters(Recorder recorder) {
        return new Sample(
                System.nanoTime(),
                recorder.completedPageCount.sum(),
                recorder.completedWriteCount.sum(),
                ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toNanos());
    }
}
