package io.arcstore.bench.fleet;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code arcstore bench sample}. */
@Command(
        name = "sample",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Prints this machine's use of CPU, disk and network every 5 s, for 'bench breakdown'.")
public final class SampleCommand implements Callable<Integer> {
    private static final Duration INTERVAL = Duration.ofSeconds(5);

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Parameters(paramLabel = "PID", description = "The processes whose threads are reported.")
    private List<Long> processIds = new ArrayList<>();

    @Option(names = "--disk", paramLabel = "NAME", required = true, description = "A device of /proc/diskstats.")
    private String diskName = "";

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Length of the measurement.")
    private int durationSeconds = 30;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        var counters = new MachineCounters(Path.of("/proc"), processIds, diskName);
        long startMillis = System.currentTimeMillis();
        for (long index = 0; index < Math.ceilDiv(durationSeconds, INTERVAL.toSeconds()); index++) {
            Thread.sleep(INTERVAL);
            Map<String, Double> increases = counters.readIncreases();
            long endMillis = System.currentTimeMillis();
            var sample = new MachineSample(startMillis, endMillis - startMillis, increases);
            output.println(JsonLogs.MAPPER.writeValueAsString(sample));
            output.flush();
            startMillis = endMillis;
        }
        return 0;
    }
}
