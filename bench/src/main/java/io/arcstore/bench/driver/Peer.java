package io.arcstore.bench.driver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The contents of the {@code peer.json} that {@code scripts/peers} writes. The first port is the primary's. */
public record Peer(int formatVersion, String system, String password, List<Integer> ports, List<Long> pids) {
    static final String HOST = "127.0.0.1";

    private static final int FORMAT_VERSION = 1;

    public static Peer readFrom(Path directory) throws IOException {
        Path file = directory.resolve("peer.json");
        if (!Files.exists(file)) {
            throw new IOException(file + " does not exist; start the peer with scripts/peers");
        }
        Peer peer = JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .build()
                .readValue(file, Peer.class);
        if (peer.formatVersion != FORMAT_VERSION) {
            throw new IOException(file + " has format_version " + peer.formatVersion + ", expected " + FORMAT_VERSION);
        }
        return peer;
    }

    public Connection connectToPostgresql() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://" + HOST + ":" + ports.getFirst() + "/postgres", "bench", password);
    }

    /** Returns the CPU time of each running replica process and of its descendants, by pid. */
    public Map<String, Long> getCpuNanos() {
        return ProcessCpu.getCpuNanos(pids.stream()
                .flatMap(pid -> ProcessHandle.of(pid).stream())
                .flatMap(process -> Stream.concat(Stream.of(process), process.descendants())));
    }
}
