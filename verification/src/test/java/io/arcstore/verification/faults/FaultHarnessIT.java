package io.arcstore.verification.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.PortRange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A short run on real processes. It needs no privileges, so it has no network faults. */
class FaultHarnessIT {
    @TempDir
    Path directory;

    @Test
    void promisesHoldAcrossAnOldDiskAFullRestartAndADrainWithAPausedPeer() throws IOException {
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        Findings findings = new Findings(new PrintStream(log, true, StandardCharsets.UTF_8));

        int exitCode;
        try (PortRange ports = PortRange.reserve()) {
            exitCode = new CommandLine(new FaultHarness(findings))
                    .execute(
                            "--directory=" + directory.resolve("run"),
                            "--base-port=" + ports.getPort(0),
                            "--nodes=4",
                            "--rate=500",
                            "--faults=OLD_DISK,KILL_ALL,DRAIN_WITH_PAUSED_PEER");
        }

        String report = log.toString(StandardCharsets.UTF_8);
        assertThat(exitCode).as(report).isZero();
        assertThat(Promise.values())
                .as(report)
                .filteredOn(promise -> promise != Promise.OVERLOAD)
                .allMatch(promise -> findings.getVerdict(promise) == Findings.Verdict.PASSED);
    }
}
