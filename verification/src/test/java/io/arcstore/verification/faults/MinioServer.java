package io.arcstore.verification.faults;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arcstore.cli.PortRange;
import io.arcstore.cli.TestCluster;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A MinIO process on loopback, with one bucket. The test is skipped unless {@code minio} is on the path. */
final class MinioServer implements AutoCloseable {
    static final String BUCKET = "archives";
    static final String ACCESS_KEY_ID = "test-access-key-id";
    static final String SECRET_ACCESS_KEY = "test-secret-access-key";

    private final PortRange ports;
    private final Process process;

    MinioServer(Path directory) throws IOException {
        Optional<Path> executable = Stream.of(System.getenv("PATH").split(":"))
                .map(entry -> Path.of(entry, "minio"))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(executable.isPresent(), "minio is not on the path");
        Files.createDirectories(directory.resolve("data").resolve(BUCKET));
        ports = PortRange.reserve();
        ProcessBuilder builder = new ProcessBuilder(
                        executable.get().toString(),
                        "server",
                        "--quiet",
                        "--address=" + ports.getAddress(0),
                        directory.resolve("data").toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("minio.log").toFile());
        builder.environment().clear();
        builder.environment()
                .putAll(Map.of(
                        "HOME",
                        directory.toString(),
                        "MINIO_ROOT_USER",
                        ACCESS_KEY_ID,
                        "MINIO_ROOT_PASSWORD",
                        SECRET_ACCESS_KEY,
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_BROWSER",
                        "off"));
        process = builder.start();
    }

    void waitUntilReady() {
        TestCluster.waitUntil("MinIO is ready", () -> {
            try {
                HttpURLConnection connection = (HttpURLConnection) URI.create(getEndpoint() + "/minio/health/cluster")
                        .toURL()
                        .openConnection(Proxy.NO_PROXY);
                return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            } catch (IOException e) {
                return false;
            }
        });
    }

    Map<String, String> getEnvironment() {
        return Map.of(
                "AWS_ENDPOINT_URL_S3",
                getEndpoint(),
                "AWS_REGION",
                "us-east-1",
                "AWS_ACCESS_KEY_ID",
                ACCESS_KEY_ID,
                "AWS_SECRET_ACCESS_KEY",
                SECRET_ACCESS_KEY,
                "AWS_SESSION_TOKEN",
                "");
    }

    private String getEndpoint() {
        return "http://" + ports.getAddress(0);
    }

    @Override
    public void close() throws IOException {
        process.destroyForcibly().onExit().join();
        ports.close();
    }
}
