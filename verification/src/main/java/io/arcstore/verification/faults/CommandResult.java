package io.arcstore.verification.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The result of a child process that has exited. */
record CommandResult(List<String> command, int exitCode, String standardOutput, String standardError) {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    /** Runs {@code command} and kills it at the timeout. Output goes to files, since a daemon can inherit a pipe. */
    static CommandResult runCommand(List<String> command) {
        try {
            Path outputFile = Files.createTempFile("arcstore-faults", ".out");
            Path errorFile = Files.createTempFile("arcstore-faults", ".err");
            try {
                Process process = new ProcessBuilder(command)
                        .redirectOutput(outputFile.toFile())
                        .redirectError(errorFile.toFile())
                        .start();
                if (!process.waitFor(TIMEOUT)) {
                    process.destroyForcibly();
                }
                return new CommandResult(
                        command, process.waitFor(), Files.readString(outputFile), Files.readString(errorFile));
            } finally {
                Files.delete(outputFile);
                Files.delete(errorFile);
            }
        } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException("cannot run " + command + ": " + exception.getMessage(), exception);
        }
    }

    /** Runs a system command that must succeed. */
    static void runChecked(String... command) {
        runCommand(List.of(command)).requireSuccess();
    }

    boolean isSuccess() {
        return exitCode == 0;
    }

    void requireSuccess() {
        if (!isSuccess()) {
            throw new NoProgressException(toString());
        }
    }

    @Override
    public String toString() {
        return "'" + String.join(" ", command) + "' exited with " + exitCode + ": "
                + (standardOutput + " " + standardError).strip().replaceAll("\\s+", " ");
    }
}
