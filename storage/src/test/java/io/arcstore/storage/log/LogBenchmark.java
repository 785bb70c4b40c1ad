package io.arcstore.storage.log;

import io.arcstore.storage.ProcessCounters;
import io.arcstore.storage.api.LogStore;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.space.DataDisk;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the CPU time and the latency of durable appends, in an open loop. Arguments: an empty directory, records per
 * second, and seconds. The first third of the run is a warm-up. See journal/storage-log.md.
 */
final class LogBenchmark {
    private static final int RECORD_BYTES = 900;
    private static final int MAX_APPENDS_PER_SECOND = 5000;
    private static final int CHECKPOINT_BYTES = 32 << 20;

    private LogBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        DurableFiles.createDirectories(directory);
        try (var disk = DataDisk.open(directory);
                var log = SegmentLogStore.open(directory, disk, Runnable::run, Throwable::printStackTrace)) {
            log.replay((_, _) -> {});
            measureAppends(log, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
        }
    }

    private static void measureAppends(LogStore log, int recordsPerSecond, int seconds) throws Exception {
        int appendsPerSecond = Math.min(recordsPerSecond, MAX_APPENDS_PER_SECOND);
        byte[] record = new byte[RECORD_BYTES];
        new Random(1).nextBytes(record);
        List<byte[]> records = Collections.nCopies(recordsPerSecond / appendsPerSecond, record);
        long[] latencyNanos = new long[appendsPerSecond * seconds];
        int warmUpCount = latencyNanos.length / 3;
        CountDownLatch pendingAppends = new CountDownLatch(latencyNanos.length);
        ProcessCounters counters = new ProcessCounters();
        long warmUpCpuNanos = counters.sumCpuNanos("arcstore");
        long startNanos = System.nanoTime();
        for (int index = 0; index < latencyNanos.length; index++) {
            int appendIndex = index;
            long scheduledNanos = startNanos + index * 1_000_000_000L / appendsPerSecond;
            LockSupport.parkNanos(scheduledNanos - System.nanoTime());
            log.append(records.stream().map(Unpooled::wrappedBuffer).toList(), () -> {
                latencyNanos[appendIndex] = System.nanoTime() - scheduledNanos;
                pendingAppends.countDown();
            });
            if (index % (CHECKPOINT_BYTES / RECORD_BYTES / records.size()) == 0) {
                log.deleteBefore(log.createMarker(false), () -> {});
            }
            if (index == warmUpCount) {
                warmUpCpuNanos = counters.sumCpuNanos("arcstore");
            }
        }
        pendingAppends.await();
        long[] sorted = Arrays.stream(latencyNanos).skip(warmUpCount).sorted().toArray();
        System.out.printf(
                "cpu_us_per_record=%.2f p50_ms=%.2f p99_ms=%.2f%n",
                (counters.sumCpuNanos("arcstore") - warmUpCpuNanos) / 1e3 / sorted.length / records.size(),
                sorted[sorted.length / 2] / 1e6,
                sorted[sorted.length * 99 / 100] / 1e6);
    }
}
