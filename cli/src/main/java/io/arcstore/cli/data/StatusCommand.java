package io.arcstore.cli.data;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.server.gateway.json.StatusFields;
import io.arcstore.server.health.ClusterHealth;
import io.arcstore.server.health.Problem;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Prints the body of {@code GET /v1/status}, or a table. */
@Command(name = "status", description = "Show the health of the cluster, its problems and the state of each node.")
public final class StatusCommand extends ClientCommand {
    @Option(names = "--check", description = "Exit with 1 unless the cluster is healthy.")
    private boolean isCheck;

    @Option(
            names = "--gateway",
            paramLabel = "URL",
            split = ",",
            description = "Also warn if this gateway does not answer. Default: that of a local cluster.")
    private List<URI> gateways = new ArrayList<>();

    private @Nullable ClientOptions options;

    @Override
    void validateArguments() {
        gateways.forEach(url -> requireUsage(
                url.getHost() != null && List.of("http", "https").contains(String.valueOf(url.getScheme())),
                "--gateway is " + url + "; expected a URL such as https://api1:7400"));
    }

    @Override
    ArcstoreClient openClient(ClientOptions clientOptions) {
        options = clientOptions;
        return super.openClient(clientOptions);
    }

    @Override
    int runCommand(ArcstoreClient client) throws IOException {
        GatewayProbe probe = new GatewayProbe(Objects.requireNonNull(options));
        List<CompletableFuture<Optional<Problem>>> probes =
                listGateways().stream().map(probe::findProblemAsync).toList();
        ClusterHealth health = ClusterHealth.compute(client.getStatus())
                .addProblems(probes.stream()
                        .flatMap(result -> result.join().stream())
                        .toList());
        output.printResult(writer -> StatusFields.addStatus(writer, health), () -> StatusText.formatStatus(health));
        return isCheck && health.getState() != ClusterHealth.State.HEALTHY ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    private List<URI> listGateways() throws IOException {
        Optional<Path> directory = findClusterDirectory();
        if (!gateways.isEmpty() || directory.isEmpty()) {
            return gateways;
        }
        ClusterFile cluster = ClusterFile.load(directory.get());
        return cluster.gatewayPid() == 0 ? List.of() : List.of(URI.create(cluster.gateway()));
    }
}
