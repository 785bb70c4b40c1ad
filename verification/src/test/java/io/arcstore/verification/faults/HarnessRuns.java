package io.arcstore.verification.faults;

import static org.assertj.core.api.Assertions.fail;

import io.arcstore.cli.PortRange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Short runs on real processes. They need no privileges, so they have no network faults and no full disks. */
final class HarnessRuns {
    private static final List<Promise> PROMISES_OF_EVERY_RUN = List.of(
            Promise.HISTORY,
            Promise.DURABILITY,
            Promise.TRANSACTIONS,
            Promise.ATOMICITY,
            Promise.STABILITY,
            Promise.REPAIR,
            Promise.CURSORS,
            Promise.PROGRESS);

    private HarnessRuns() {}

    /** Requires that no promise is violated, and that {@code furtherPromises} have evidence too. */
    static void assertRunPasses(Path directory, String faults, Promise... furtherPromises) throws IOException {
        assertRunPasses(directory, List.of("--faults=" + faults), furtherPromises);
    }

    static void assertRunPasses(Path directory, List<String> options, Promise... furtherPromises) throws IOException {
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        Findings findings = new Findings(new PrintStream(log, true, StandardCharsets.UTF_8));

        int exitCode;
        try (PortRange ports = PortRange.reserve()) {
            List<String> clusterOptions = List.of(
                    "--directory=" + directory.resolve("run"),
                    "--base-port=" + ports.getPort(0),
                    "--nodes=4",
                    "--rate=500");
            exitCode = new CommandLine(new FaultHarness(findings))
                    .setExecutionExceptionHandler((failure, _, _) -> {
                        throw new AssertionError(failure + "\n" + log.toString(StandardCharsets.UTF_8), failure);
                    })
                    .execute(Stream.concat(clusterOptions.stream(), options.stream())
                            .toArray(String[]::new));
        }

        List<String> problems = new ArrayList<>(findings.listViolations());
        Stream.concat(PROMISES_OF_EVERY_RUN.stream(), Stream.of(furtherPromises))
                .filter(promise -> findings.getVerdict(promise) != Findings.Verdict.PASSED)
                .forEach(promise -> problems.add(promise.getLabel() + " is " + findings.getVerdict(promise)));
        if (exitCode != 0) {
            problems.add("the harness exited with " + exitCode);
        }
        if (!problems.isEmpty()) {
            // The summary of the CI has only the start of the message.
            fail(String.join("\n", problems) + "\n" + log.toString(StandardCharsets.UTF_8));
        }
    }
}
