package io.arcstore.client.options;

import io.arcstore.client.ClientOptions;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.json.JsonReader;
import io.arcstore.model.json.JsonWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}, which describes a local cluster. A process id is 0 if no process was started.
 *
 * @param gateway the base URL of the HTTP gateway
 * @param clusterId null until the cluster has been started once
 */
public record ClusterFile(
        String gateway,
        long gatewayPid,
        String token,
        List<String> seeds,
        List<Node> nodes,
        @Nullable String clusterId) {
    public static final String FILE_NAME = "cluster.json";

    /** The cluster directory of commands that have no {@code --directory}, relative to the working directory. */
    public static final Path DEFAULT_DIRECTORY = Path.of(".arcstore");

    /** The subdirectory that exists if the nodes use TLS. */
    public static final String CERTIFICATES_DIRECTORY = "certificates";

    private static final int FORMAT_VERSION = 1;

    /** One node process. */
    public record Node(String id, long pid, String address, String dataDirectory, String zone) {
        public void writeFields(JsonWriter writer) {
            writer.addString("id", id)
                    .addLong("pid", pid)
                    .addString("address", address)
                    .addString("data_directory", dataDirectory)
                    .addString("zone", zone);
        }
    }

    public ClusterFile {
        seeds = List.copyOf(seeds);
        nodes = List.copyOf(nodes);
    }

    public ClusterFile(String gateway, long gatewayPid, String token, List<String> seeds, List<Node> nodes) {
        this(gateway, gatewayPid, token, seeds, nodes, null);
    }

    /** Returns how to connect to this cluster, whose directory is {@code directory}, after {@link #requireOwnNodes}. */
    public ClientOptions toClientOptions(Path directory, String clientToken) {
        requireOwnNodes(directory);
        Path caFile = directory.resolve(CERTIFICATES_DIRECTORY).resolve("ca.crt");
        return ClientOptions.of(seeds, clientToken)
                .withCaFile(Files.exists(caFile) ? caFile : null)
                .withClusterId(clusterId);
    }

    /** Throws INVALID_REQUEST if a node of another directory, such as the original of a copy, has one of the addresses. */
    public void requireOwnNodes(Path directory) {
        try {
            AddressOwnership.requireOwnNodes(
                    directory.toFile().getCanonicalFile().toPath(), nodes);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public static Path getDataDirectory(Path directory, String nodeId) {
        return directory.resolve("nodes").resolve(nodeId);
    }

    /** Replaces the nodes, and makes their addresses the seeds. */
    public ClusterFile withNodes(List<Node> newNodes) {
        return new ClusterFile(
                gateway, gatewayPid, token, newNodes.stream().map(Node::address).toList(), newNodes, clusterId);
    }

    public ClusterFile withGatewayPid(long pid) {
        return new ClusterFile(gateway, pid, token, seeds, nodes, clusterId);
    }

    public ClusterFile withToken(String newToken) {
        return new ClusterFile(gateway, gatewayPid, newToken, seeds, nodes, clusterId);
    }

    public ClusterFile withClusterId(String id) {
        return new ClusterFile(gateway, gatewayPid, token, seeds, nodes, id);
    }

    public static boolean exists(Path directory) {
        return Files.exists(directory.resolve(FILE_NAME));
    }

    public static ClusterFile load(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!exists(directory)) {
            throw new IOException("found no cluster in " + directory.toAbsolutePath() + ": " + FILE_NAME
                    + " does not exist; run 'arcstore cluster start', or pass --directory or --seeds");
        }
        return JsonReader.parse(
                Files.readAllBytes(file), ErrorCode.INVALID_REQUEST, file.toString(), ClusterFile::readCluster);
    }

    /** Replaces the file atomically. Only its owner can read it at any time, because it holds the token. */
    public void save(Path directory) throws IOException {
        PrivateFiles.writeFile(directory.resolve(FILE_NAME), toJson());
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return "ClusterFile[gateway=" + gateway + ", nodes=" + nodes + "]";
    }

    private byte[] toJson() {
        return JsonWriter.toBytes(writer -> {
            writer.addLong("format_version", FORMAT_VERSION)
                    .addString("gateway", gateway)
                    .addLong("gateway_pid", gatewayPid)
                    .addString("token", token)
                    .addStrings("seeds", seeds)
                    .addObjects("nodes", nodes, node -> node.writeFields(writer));
            if (clusterId != null) {
                writer.addString("cluster_id", clusterId);
            }
        });
    }

    private static ClusterFile readCluster(JsonReader reader) {
        var fields = new Object() {
            @Nullable
            String gateway;

            @Nullable
            String token;

            @Nullable
            List<String> seeds;

            @Nullable
            String clusterId;

            List<Node> nodes = List.of();
            long gatewayPid;
        };
        reader.readObject(name -> {
            switch (name) {
                case "format_version" -> reader.readLong(1, FORMAT_VERSION);
                case "gateway" -> fields.gateway = reader.readString();
                case "gateway_pid" -> fields.gatewayPid = reader.readLong(0, Long.MAX_VALUE);
                case "cluster_id" -> fields.clusterId = reader.readString();
                case "token" -> fields.token = reader.readString();
                case "seeds" -> fields.seeds = reader.readArray(Integer.MAX_VALUE, reader::readString);
                case "nodes" -> fields.nodes = reader.readArray(Integer.MAX_VALUE, () -> readNode(reader));
                default -> reader.skipDocument();
            }
        });
        return new ClusterFile(
                reader.requireField(fields.gateway, "gateway"),
                fields.gatewayPid,
                reader.requireField(fields.token, "token"),
                reader.requireField(fields.seeds, "seeds"),
                fields.nodes,
                fields.clusterId);
    }

    private static Node readNode(JsonReader reader) {
        var fields = new Object() {
            @Nullable
            String id;

            @Nullable
            String address;

            @Nullable
            String dataDirectory;

            String zone = "";
            long pid;
        };
        reader.readObject(name -> {
            switch (name) {
                case "id" -> fields.id = reader.readString();
                case "pid" -> fields.pid = reader.readLong(0, Long.MAX_VALUE);
                case "address" -> fields.address = reader.readString();
                case "data_directory" -> fields.dataDirectory = reader.readString();
                case "zone" -> fields.zone = reader.readString();
                default -> reader.skipDocument();
            }
        });
        return new Node(
                reader.requireField(fields.id, "id"),
                fields.pid,
                reader.requireField(fields.address, "address"),
                reader.requireField(fields.dataDirectory, "data_directory"),
                fields.zone);
    }
}
