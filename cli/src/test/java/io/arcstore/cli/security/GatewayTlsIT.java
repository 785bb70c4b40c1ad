package io.arcstore.cli.security;

import io.arcstore.cli.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayTlsIT {
    @Test
    void gatewayLogsWhyItDoesNotTrustTheNodes(@TempDir Path directory) throws Exception {
        try (TlsDeployment deployment = new TlsDeployment(directory, 1)) {
            deployment.startNodes();
            Path foreignFiles = CertificateAuthority.openOrCreate(directory.resolve("other"), Secrets.generateSecret())
                    .issueForGateway("127.0.0.1", Duration.ofDays(1));
            FileUtils.copyDirectory(
                    foreignFiles.toFile(),
                    directory.resolve(TlsDeployment.GATEWAY).toFile());

            deployment.startGateway();

            TestCluster.waitUntil(
                    "the gateway logs the cause",
                    () -> deployment.readLog(TlsDeployment.GATEWAY).contains("certification path"));
        }
    }
}
