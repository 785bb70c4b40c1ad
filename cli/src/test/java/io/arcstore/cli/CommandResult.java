package io.arcstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The result of one run of the launcher. */
public record CommandResult(int exitCode, String output, String errorOutput) {
    private static final long TIMEOUT_SECONDS = 180;

    /** Runs {@code arcstore} with {@code environment} added to that of the test. */
    public static CommandResult run(Map<String, String> environment, List<String> arguments) {
        return run(createBuilder(environment, arguments));
    }

    public static CommandResult run(ProcessBuilder builder) {
        try {
            Process process = builder.start();
            process.getOutputStream().close();
            CompletableFuture<String> output = readAsync(process.getInputStream());
            CompletableFuture<String> errorOutput = readAsync(process.getErrorStream());
            if (!process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                process.toHandle().destroyForcibly();
                throw new AssertionError(builder.command() + " timed out: " + errorOutput.join());
            }
            return new CommandResult(process.exitValue(), output.join(), errorOutput.join());
        } catch (IOException | InterruptedException failure) {
            throw new IllegalStateException(failure);
        }
    }

    /** Returns a builder for {@code arcstore}. Tests are too short for the optimizing compiler to pay off. */
    public static ProcessBuilder createBuilder(Map<String, String> environment, List<String> arguments) {
        ProcessBuilder builder = new ProcessBuilder(System.getProperty("arcstore.launcher"));
        builder.command().addAll(arguments);
        builder.environment().put("ARCSTORE_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
        builder.environment().putAll(environment);
        return builder;
    }

    /** Asserts the exit code 0, and returns the standard output. */
    public String requireSuccess() {
        assertThat(exitCode).as("exit code of %s", this).isZero();
        return output;
    }

    /** Asserts the exit code, and that standard error has each of {@code messageParts} and no stack trace. */
    public void requireFailure(int expectedExitCode, String... messageParts) {
        assertThat(exitCode).as("exit code of %s", this).isEqualTo(expectedExitCode);
        assertThat(errorOutput).contains(messageParts).doesNotContain("\tat ");
    }

    private static CompletableFuture<String> readAsync(InputStream stream) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (stream) {
                        return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
                    } catch (IOException failure) {
                        throw new UncheckedIOException(failure);
                    }
                },
                task -> new Thread(task).start());
    }
}
