package io.arcstore.bench.driver;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Reads the CPU time of local processes. */
public final class ProcessCpu {
    private ProcessCpu() {}

    /** Returns the user and system time of those {@code processes} that still run, by pid. */
    public static Map<String, Long> getCpuNanos(Stream<ProcessHandle> processes) {
        var cpuNanos = new HashMap<String, Long>();
        processes.forEach(process -> process.info()
                .totalCpuDuration()
                .ifPresent(time -> cpuNanos.put(Long.toString(process.pid()), time.toNanos())));
        return cpuNanos;
    }
}
