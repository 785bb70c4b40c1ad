package io.arcstore.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
    @Test
    void theDemoServesPagesAndLeavesNothingBehind(@TempDir Path directory) throws IOException {
        try (PortRange ports = PortRange.reserve()) {
            String output = CommandResult.run(
                            Map.of("ARCSTORE_JAVA_OPTIONS", "-Djava.io.tmpdir=" + directory),
                            List.of(
                                    "demo",
                                    "--base-port=" + ports.getPort(0),
                                    "--duration=1",
                                    "--shoppers=100",
                                    "--rate=50"))
                    .requireSuccess();

            assertThat(output).contains("p99").containsIgnoringCase("nodes");
            assertThat(directory).isEmptyDirectory();
            new ServerSocket(ports.getPort(1), 1, InetAddress.getLoopbackAddress()).close();
        }
    }
}
