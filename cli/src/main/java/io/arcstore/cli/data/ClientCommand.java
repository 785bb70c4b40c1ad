package io.arcstore.cli.data;

import io.arcstore.cli.console.OutputOptions;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.ConnectionPreloader;
import io.arcstore.client.options.ClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that uses one client. The client connects on its first call, so bad input is reported without a cluster. */
abstract class ClientCommand implements Callable<Integer> {
    @Mixin
    final OutputOptions output = new OutputOptions();

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        validateArguments();
        ConnectionPreloader.preloadCode();
        try (ArcstoreClient client = openClient(cluster.toCommandOptions())) {
            return runCommand(client);
        }
    }

    /** Checks what picocli does not, with {@link #requireUsage}. */
    void validateArguments() {}

    ArcstoreClient openClient(ClientOptions options) {
        return ArcstoreClient.open(options);
    }

    /** Returns the exit code. */
    abstract int runCommand(ArcstoreClient client) throws IOException;

    /** Returns the directory of the cluster, unless it is selected by its seeds. */
    final Optional<Path> findClusterDirectory() {
        return cluster.findDirectory();
    }

    final void requireUsage(boolean isValid, String message) {
        if (!isValid) {
            throw new ParameterException(command.commandLine(), message);
        }
    }
}
