package io.arcstore.cli.console;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.json.JsonWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ParseResult;
import tools.jackson.core.exc.JacksonIOException;

/** Reports the exception of a command: one line on standard error and, under {@code --json}, an error object. */
public final class Failures {
    private Failures() {}

    /** Returns the name of the {@code ErrorCode} of {@code failure}, or else IO_ERROR or INTERNAL_ERROR. */
    public static String getCode(Throwable failure) {
        return switch (unwrapFailure(failure)) {
            case ArcstoreException refusal -> refusal.getCode().name();
            case IOException _ -> "IO_ERROR";
            default -> "INTERNAL_ERROR";
        };
    }

    public static String getMessage(Throwable failure) {
        return switch (unwrapFailure(failure)) {
            case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
            case AccessDeniedException denied -> denied.getFile() + ": permission denied";
            case FileAlreadyExistsException existing -> existing.getFile() + ": a file with this name already exists";
            case Throwable other -> Objects.requireNonNullElse(other.getMessage(), other.toString());
        };
    }

    public static int reportFailure(Exception failure, CommandLine commandLine, ParseResult parseResult) {
        String code = getCode(failure);
        String message = getMessage(failure);
        commandLine.getErr().println("arcstore: " + code + ": " + message);
        if (code.equals("INTERNAL_ERROR")) {
            failure.printStackTrace(commandLine.getErr());
        }
        if (commandLine.getParseResult().hasMatchedOption("--json")) {
            OutputOptions.printLine(
                    JsonWriter.toBytes(writer -> writer.addString("error", code).addString("message", message)));
        }
        return CommandLine.ExitCode.SOFTWARE;
    }

    public static Throwable unwrapFailure(Throwable failure) {
        boolean isWrapper = failure instanceof CompletionException
                || failure instanceof ExecutionException
                || failure instanceof UncheckedIOException
                || failure instanceof JacksonIOException;
        return isWrapper && failure.getCause() != null ? unwrapFailure(failure.getCause()) : failure;
    }
}
