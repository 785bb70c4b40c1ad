package io.arcstore.server;

import io.arcstore.protocol.CounterValue;
import io.arcstore.protocol.NodeTelemetry;
import io.arcstore.protocol.Response;
import io.arcstore.storage.SavedDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/** The CPU time, memory and kept files of this process, which the node itself cannot measure. */
final class ProcessCounters {
    private static final Path PROCESS_STATUS = Path.of("/proc/self/status");
    private static final String RESIDENT_FIELD = "VmRSS:";

    private ProcessCounters() {}

    /** Adds the counters and {@code telemetry} to a {@link Response.NodeStatus}, and returns any other response unchanged. */
    static Response appendTo(Response response, int quarantineCount, Path dataDirectory, NodeTelemetry telemetry) {
        if (!(response instanceof Response.NodeStatus status)) {
            return response;
        }
        List<CounterValue> counters = new ArrayList<>(status.counters());
        ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .ifPresent(duration -> counters.add(new CounterValue("cpu_nanos", duration.toNanos())));

        counters.add(new CounterValue("quarantine_directories", quarantineCount));
        try {
            counters.add(new CounterValue("saved_fork_files", SavedDirectory.countForkFiles(dataDirectory)));
        } catch (IOException failure) {
            LoggerFactory.getLogger(ProcessCounters.class)
                    .warn("cannot list the saved files in {}: {}", dataDirectory, failure.toString());
        }
        Runtime runtime = Runtime.getRuntime();
        counters.add(new CounterValue("heap_used_bytes", runtime.totalMemory() - runtime.freeMemory()));
        try {
            counters.add(new CounterValue("resident_bytes", readResidentBytes()));
        } catch (IOException e) {
            LoggerFactory.getLogger(ProcessCounters.class).warn("cannot read {}: {}", PROCESS_STATUS, e.toString());
        }
        return status.withMeasurements(counters, telemetry);
    }

    static long readResidentBytes() throws IOException {
        String status = Files.readString(PROCESS_STATUS);
        if (!status.contains(RESIDENT_FIELD)) {
            throw new IOException("it has no field " + RESIDENT_FIELD);
        }
        int start = status.indexOf(RESIDENT_FIELD) + RESIDENT_FIELD.length();
        return Long.parseLong(
                        status.substring(start, status.indexOf("kB", start)).strip())
                << 10;
    }
}
