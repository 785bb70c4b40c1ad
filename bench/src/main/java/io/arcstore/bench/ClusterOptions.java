package io.arcstore.bench;

import io.arcstore.client.ClientOptions;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The options that select an Arcstore cluster: a local one by its directory, or any by its seeds. */
final class ClusterOptions {
    private static final String TOKEN_VARIABLE = "ARCSTORE_TOKEN";
    private static final Path DEFAULT_DIRECTORY = Path.of(System.getProperty("user.home"), ".arcstore", "cluster");

    @Option(
            names = "--directory",
            paramLabel = "D",
            description = "The directory of a local cluster. Default: ~/.arcstore/cluster.")
    private @Nullable Path directory;

    @Option(
            names = "--seeds",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "Nodes of a cluster, whose token is in the environment variable " + TOKEN_VARIABLE + ".")
    private @Nullable List<String> seeds;

    /** Returns how many of {@code --directory} and {@code --seeds} were given. */
    int getSelectorCount() {
        return (directory == null ? 0 : 1) + (isLocal() ? 0 : 1);
    }

    boolean isLocal() {
        return seeds == null;
    }

    ClientOptions readClientOptions() {
        if (seeds != null) {
            return ClientOptions.of(seeds, System.getenv().getOrDefault(TOKEN_VARIABLE, ""));
        }
        JsonNode cluster = readClusterFile();
        return ClientOptions.of(
                cluster.required("seeds").valueStream().map(JsonNode::asString).toList(),
                cluster.required("token").asString());
    }

    /** Reads the file on each call, because nodes may have been added or restarted. */
    Stream<ProcessHandle> findNodeProcesses() {
        return readClusterFile()
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("pid").isIntegralNumber())
                .flatMap(node -> ProcessHandle.of(node.path("pid").asLong()).stream());
    }

    /** Returns the size of the data directories of a local cluster, or 0 for another. */
    long measureDiskBytes() {
        return isLocal()
                ? readClusterFile()
                        .path("nodes")
                        .valueStream()
                        .mapToLong(node -> measureSize(
                                new File(node.required("data_directory").asString())))
                        .sum()
                : 0;
    }

    /** Unlike {@link Files#walk}, this tolerates files that a node deletes meanwhile. */
    private static long measureSize(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(ClusterOptions::measureSize).sum();
    }

    private JsonNode readClusterFile() {
        Path file = (directory == null ? DEFAULT_DIRECTORY : directory).resolve("cluster.json");
        if (!Files.exists(file)) {
            throw new BenchException(file + " does not exist; start a cluster with 'arcstore cluster start'");
        }
        return JsonMapper.shared().readTree(file);
    }
}
