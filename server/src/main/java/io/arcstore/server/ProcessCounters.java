package io.arcstore.server;

import io.arcstore.protocol.CounterValue;
import io.arcstore.protocol.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/** The CPU time and memory of this process, which the node itself cannot measure. */
final class ProcessCounters {
    private static final Path PROCESS_STATUS = Path.of("/proc/self/status");
    private static final String RESIDENT_FIELD = "VmRSS:";

    private ProcessCounters() {}

    /** Adds the counters to a {@link Response.NodeStatus}, and returns any other response unchanged. */
    static Response appendTo(Response response, int quarantineCount) {
        if (!(response instanceof Response.NodeStatus status)) {
            return response;
        }
        List<CounterValue> counters = new ArrayList<>(status.counters());
        ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .ifPresent(duration -> counters.add(new CounterValue("cpu_nanos", duration.toNanos())));

        counters.add(new CounterValue("quarantine_directories", quarantineCount));
        Runtime runtime = Runtime.getRuntime();
        counters.add(new CounterValue("heap_used_bytes", runtime.totalMemory() - runtime.freeMemory()));
        try {
            for (String line : Files.readAllLines(PROCESS_STATUS)) {
                if (line.startsWith(RESIDENT_FIELD)) {
                    counters.add(new CounterValue("resident_bytes", Long.parseLong(line.replaceAll("\\D", "")) << 10));
                }
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(ProcessCounters.class).warn("cannot read {}: {}", PROCESS_STATUS, e.toString());
        }
        return new Response.NodeStatus(
                status.nodeId(),
                status.clusterId(),
                status.epoch(),
                status.backlogRecords(),
                counters,
                status.replicas(),
                status.release(),
                status.durableRequiredVersion(),
                status.stalenessEvidence(),
                status.diskSpace(),
                status.hasUnflushedTokens(),
                status.isDiskStalled());
    }
}
