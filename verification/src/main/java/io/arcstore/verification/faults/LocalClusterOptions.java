package io.arcstore.verification.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options of the commands that start a cluster. */
final class LocalClusterOptions {
    @Option(names = "--directory", description = "A new directory for the cluster, its logs and failed histories.")
    private Path outputDirectory = Path.of("target", "faults-" + System.currentTimeMillis());

    @Option(names = "--base-port", description = "The port of the gateway; the nodes use the following ones.")
    private int basePort = 29_000;

    Path getOutputDirectory() {
        return outputDirectory;
    }

    int getBasePort() {
        return basePort;
    }

    /** Refuses an existing directory, because the faults destroy data. */
    ClusterProcesses createProcesses(Capabilities capabilities, Findings findings) throws IOException {
        if (Files.exists(outputDirectory)) {
            throw new IOException("--directory " + outputDirectory + " exists; expected a new directory");
        }
        Path launcher =
                Path.of(System.getProperty("arcstore.launcher", "arcstore")).toRealPath();
        Path clusterDirectory =
                Files.createDirectories(outputDirectory).toRealPath().resolve("cluster");
        return new ClusterProcesses(launcher, clusterDirectory, capabilities, findings);
    }
}
