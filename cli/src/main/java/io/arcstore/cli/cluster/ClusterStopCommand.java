package io.arcstore.cli.cluster;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

@Command(name = "stop", description = "Stop every process of a local cluster. Its data stays.")
public final class ClusterStopCommand extends LocalClusterCommand {
    @Override
    public Integer call() throws IOException {
        int processCount = new LocalCluster(directory).stopCluster();
        output.printResult(
                writer -> writer.addLong("stopped_processes", processCount),
                () -> "Stopped " + processCount + " processes.");
        return ExitCode.OK;
    }
}
