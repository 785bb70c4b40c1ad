package io.arcstore.client.options;

import io.arcstore.client.ClientOptions;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A picocli mixin that selects a cluster: a local one by its directory, or any by its seeds. */
public final class ClusterOptions {
    @Option(
            names = "--directory",
            paramLabel = "D",
            description = "The directory of a local cluster. Default: .arcstore.")
    private @Nullable Path directory;

    @Option(names = "--seeds", paramLabel = "HOST:PORT", split = ",", description = "The addresses of some nodes.")
    private @Nullable List<String> seeds;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            defaultValue = "${env:ARCSTORE_CA_FILE}",
            description = "With --seeds: use TLS and trust this authority. Default: ARCSTORE_CA_FILE.")
    private @Nullable Path caFile;

    @Option(
            names = "--cluster-id",
            paramLabel = "ID",
            defaultValue = "${env:ARCSTORE_CLUSTER_ID}",
            description = "With --seeds: ignore the nodes of any other cluster. Default: ARCSTORE_CLUSTER_ID.")
    private @Nullable String clusterId;

    @Mixin
    private final TokenOptions token = new TokenOptions();

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    /** Returns the seeds and the token. A local cluster supplies its own token, unless there is a {@code --token-file}. */
    public ClientOptions toClientOptions() throws IOException {
        if (seeds == null) {
            Path path = findDirectory().orElseThrow();
            ClusterFile cluster = ClusterFile.load(path);
            return cluster.toClientOptions(
                    path, token.findTokenFile().isPresent() ? token.findToken().orElseThrow() : cluster.token());
        }
        if (directory != null) {
            throw new ParameterException(command.commandLine(), "--directory and --seeds are mutually exclusive");
        }
        return ClientOptions.of(
                        seeds,
                        token.findToken()
                                .orElseThrow(() -> new ArcstoreException(
                                        ErrorCode.UNAUTHENTICATED,
                                        "--seeds needs a token; set " + TokenOptions.ENVIRONMENT_VARIABLE
                                                + " or pass --token-file")))
                .withCaFile(caFile)
                .withClusterId(clusterId == null || clusterId.isBlank() ? null : clusterId);
    }

    /** Returns whether {@link #toClientOptions} can be called again, which it cannot with a pipe as the token file. */
    public boolean isRereadable() {
        return token.findTokenFile().map(Files::isRegularFile).orElse(true);
    }

    /** Returns {@code --seeds}, which is empty for a local cluster. */
    public List<String> getSeeds() {
        return Objects.requireNonNullElse(seeds, List.of());
    }

    /** Returns whether {@code --directory} or {@code --seeds} was given. */
    public boolean isExplicit() {
        return directory != null || seeds != null;
    }

    /** Returns the directory of the cluster, unless it is selected by its seeds. */
    public Optional<Path> findDirectory() {
        return seeds == null
                ? Optional.of(Objects.requireNonNullElse(directory, ClusterFile.DEFAULT_DIRECTORY))
                : Optional.empty();
    }

    /** Returns the options of a command, whose first call still loads a part of the client's code. On a busy machine that is slow. */
    public ClientOptions toCommandOptions() throws IOException {
        return toClientOptions().withReadTimeout(Duration.ofSeconds(10));
    }
}
