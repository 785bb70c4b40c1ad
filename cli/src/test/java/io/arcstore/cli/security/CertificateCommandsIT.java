package io.arcstore.cli.security;

import io.arcstore.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateCommandsIT {
    private TlsDeployment deployment;

    @BeforeEach
    void startNode(@TempDir Path directory) throws IOException {
        deployment = new TlsDeployment(directory, 1);
        deployment.startNodes();
    }

    @AfterEach
    void stopNode() throws IOException {
        deployment.close();
    }

    @Test
    void checkFailsUntilARenewedCertificateIsLoaded() throws IOException {
        CommandResult.run(
                        Map.of(),
                        List.of("certificates", "create", "--output=" + deployment.getAuthority(), "--nodes=127.0.0.1"))
                .requireSuccess();
        deployment.runWithAuthority("certificates", "check").requireFailure(1, ": n1");
        deployment
                .runWithAuthority("certificates", "check", "--skip-nodes", "n1")
                .requireSuccess();
        deployment.copyAllFiles();
        deployment.runWithAuthority("certificates", "check").requireSuccess();
    }

    @Test
    void onlyTheSameStepCountsAsARepetition() throws IOException {
        deployment.runWithAuthority("certificates", "rotate", "retire").requireFailure(1, "no rotation");
        deployment
                .runWithAuthority("certificates", "rotate", "add", "--token-only")
                .requireSuccess();
        deployment.runWithAuthority("certificates", "rotate", "add").requireFailure(1, "started with --token-only");
        for (String step : List.of("switch", "retire", "retire", "add")) {
            deployment.copyAllFiles();
            deployment.runWithAuthority("certificates", "rotate", step).requireSuccess();
        }
        deployment
                .runWithAuthority("certificates", "rotate", "add", "--token-only")
                .requireFailure(1, "started without --token-only");
    }
}
