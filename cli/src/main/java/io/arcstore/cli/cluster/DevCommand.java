package io.arcstore.cli.cluster;

import io.arcstore.cli.console.BufferedErrorStream;
import io.arcstore.cli.console.OutputOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "dev",
        description = "Run one node and the HTTP API in the foreground, on loopback, for development and tests.",
        sortOptions = false)
public final class DevCommand implements Callable<Integer> {
    /** The node of a directory has the next port. */
    private static final int MAX_PORT = 65_534;

    private static final long STOP_TIMEOUT_SECONDS = 20;

    @Option(
            names = "--port",
            paramLabel = "P",
            description =
                    "The HTTP port; 0 for a free one. Default: a free one, or that of the directory, at first 7400.")
    private @Nullable Integer port;

    @Option(
            names = "--directory",
            paramLabel = "D",
            description = "Keep the data and the token here. Default: temporary data, which is deleted at the exit.")
    private @Nullable Path directory;

    @Option(
            names = "--stop-at-end-of-input",
            description = "Stop when standard input closes, as a pipe does when the parent process dies.")
    private boolean stopsAtEndOfInput;

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        if (port != null && (port < 0 || port > MAX_PORT)) {
            throw new ParameterException(command.commandLine(), "--port is " + port + "; expected 0 to " + MAX_PORT);
        }
        Runnable logFlusher = BufferedErrorStream.install();
        CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
        CompletableFuture<Integer> exitCode = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stopRequest.complete(true);
            int finalExitCode = exitCode.completeOnTimeout(ExitCode.SOFTWARE, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
            logFlusher.run();
            // Without halt, the exit code after a signal is 128 plus its number.
            Runtime.getRuntime().halt(finalExitCode);
        }));
        if (stopsAtEndOfInput) {
            Thread.ofPlatform().daemon().start(() -> awaitEndOfInput(stopRequest));
        }
        try {
            runServer(stopRequest);
            exitCode.complete(ExitCode.OK);
        } finally {
            exitCode.complete(ExitCode.SOFTWARE);
        }
        return ExitCode.OK;
    }

    private void runServer(CompletableFuture<Boolean> stopRequest) throws IOException {
        try (DevServer server = new DevServer(directory, stopRequest::completeExceptionally)) {
            DevServer.Access access = server.start(port);
            output.printResult(
                    writer -> writer.addString("url", access.url())
                            .addString("token", access.token())
                            .addStrings("seeds", access.seeds()),
                    () -> "Arcstore serves " + access.url() + " with the token " + access.token() + " and the seed "
                            + access.seeds().getFirst());
            stopRequest.join();
        }
    }

    private static void awaitEndOfInput(CompletableFuture<Boolean> stopRequest) {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
            stopRequest.complete(true);
        } catch (IOException failure) {
            stopRequest.completeExceptionally(failure);
        }
    }
}
