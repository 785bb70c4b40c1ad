package io.arcstore.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Reads the Linux counters of this process, for the benchmarks. */
public final class ProcessCounters {
    /** Keeps the last sample of each thread, because idle workers exit. */
    private final Map<Path, ThreadSample> samples = new HashMap<>();

    private record ThreadSample(String name, long cpuNanos) {}

    /** Returns the CPU time so far of the threads whose name starts with {@code namePrefix}. */
    public long sumCpuNanos(String namePrefix) throws IOException {
        for (Path thread : TestFiles.listFiles(Path.of("/proc/self/task"), "")) {
            try {
                String statistics = Files.readString(thread.resolve("schedstat"));
                long cpuNanos = Long.parseLong(statistics.substring(0, statistics.indexOf(' ')));
                samples.put(thread, new ThreadSample(Files.readString(thread.resolve("comm")), cpuNanos));
            } catch (NoSuchFileException _) {
                // The thread exited after the listing.
            }
        }
        return samples.values().stream()
                .filter(sample -> sample.name().startsWith(namePrefix))
                .mapToLong(ThreadSample::cpuNanos)
                .sum();
    }

    /** Returns the number on the line of {@code file} that starts with {@code fieldName}. */
    public static long readField(String file, String fieldName) {
        try {
            return Files.readAllLines(Path.of(file)).stream()
                    .filter(line -> line.startsWith(fieldName))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
                    .findFirst()
                    .orElseThrow();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
