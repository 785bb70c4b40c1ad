package io.arcstore.bench;

import io.arcstore.bench.driver.Driver;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Measures throughput and CPU time over the same interval, from its construction to its last sample. A server process
 * that exits counts up to the last sample that saw it. Not thread-safe.
 */
final class UsageMeter {
    private record Sample(
            long timeNanos,
            long pageCount,
            long writeCount,
            long clientCpuNanos,
            @Nullable DiskReads diskReads) {}

    private final Driver driver;
    private final Recorder recorder;
    private final Supplier<Optional<DiskReads>> diskReads;
    private final Sample first;
    private final CounterIncrease serverCpu;
    private Sample last;

    UsageMeter(Driver driver, Recorder recorder, Supplier<Optional<DiskReads>> diskReads) {
        this.driver = driver;
        this.recorder = recorder;
        this.diskReads = diskReads;
        first = readCounters();
        last = first;
        serverCpu = new CounterIncrease(driver.getServerCpuNanos());
    }

    void takeSample() {
        last = readCounters();
        serverCpu.addSample(driver.getServerCpuNanos());
    }

    Report.Usage summarize() {
        double seconds = Math.max(1, last.timeNanos - first.timeNanos) / 1e9;
        double pageCount = last.pageCount - first.pageCount;
        double writeCount = last.writeCount - first.writeCount;
        double cpuSeconds = serverCpu.getTotal() / 1e9;
        boolean isCpuKnown = cpuSeconds > 0;
        return new Report.Usage(
                pageCount / seconds,
                writeCount / seconds,
                isCpuKnown ? pageCount / cpuSeconds : null,
                isCpuKnown ? writeCount / cpuSeconds : null,
                isCpuKnown ? cpuSeconds / seconds : null,
                (last.clientCpuNanos - first.clientCpuNanos) / 1e9 / seconds,
                computePerPage(DiskReads::readCount, pageCount),
                computePerPage(DiskReads::byteCount, pageCount));
    }

    private @Nullable Double computePerPage(ToLongFunction<DiskReads> counter, double pageCount) {
        return first.diskReads == null || last.diskReads == null || pageCount == 0
                ? null
                : (counter.applyAsLong(last.diskReads) - counter.applyAsLong(first.diskReads)) / pageCount;
    }

    private Sample readCounters() {
        return new Sample(
                System.nanoTime(),
                recorder.completedPageCount.sum(),
                recorder.completedWriteCount.sum(),
                ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toNanos(),
                diskReads.get().orElse(null));
    }
}
