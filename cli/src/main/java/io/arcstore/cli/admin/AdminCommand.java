package io.arcstore.cli.admin;

import io.arcstore.cli.cluster.LocalCluster;
import io.arcstore.cli.console.OutputOptions;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.ConnectionPreloader;
import io.arcstore.client.options.ClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** A command that connects first, so that it reports an unreachable cluster before its own longer timeouts. */
abstract class AdminCommand implements Callable<Integer> {
    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    @Mixin
    final OutputOptions output = new OutputOptions();

    private @Nullable ClientOptions clientOptions;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        clientOptions = cluster.toCommandOptions();
        ConnectionPreloader.preloadCode();
        try (ArcstoreClient client = ArcstoreClient.connect(clientOptions)) {
            return runCommand(client);
        }
    }

    /** Returns the token of the client, without a second read of its file, which can be a pipe. */
    final String getToken() {
        return Objects.requireNonNull(clientOptions).token();
    }

    /** Returns the exit code. */
    abstract int runCommand(ArcstoreClient client) throws IOException, InterruptedException;

    /** If the cluster is local, drops the nodes whose removal is complete from its {@code cluster.json}. */
    final void updateClusterFile(ClusterStatus status) throws IOException {
        Optional<Path> directory = cluster.findDirectory();
        if (directory.isPresent()) {
            LocalCluster.forgetRemovedNodes(
                    directory.get(), status.topology().getCluster().removedNodeIds());
        }
    }
}
