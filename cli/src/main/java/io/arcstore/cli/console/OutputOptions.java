package io.arcstore.cli.console;

import io.arcstore.model.json.JsonWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** A picocli mixin with {@code --json} and {@code --help}, for a command that prints a result on standard output. */
public final class OutputOptions {
    public static final String OUTPUT_FAILURE = "cannot write to standard output";

    @Option(names = "--json", description = "Print the result, or the error, as one JSON object.")
    private boolean printsJson;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help message and exit.")
    @SuppressWarnings("UnusedVariable")
    private boolean showsHelp;

    public boolean printsJson() {
        return printsJson;
    }

    /** Prints the object with {@code fields} under {@code --json}, and otherwise {@code text}. */
    public void printResult(Consumer<JsonWriter> fields, Supplier<String> text) {
        printCheckedLine(printsJson ? JsonWriter.toBytes(fields) : text.get().getBytes(StandardCharsets.UTF_8));
    }

    /** Like {@link #printLine}, but throws if standard output has failed. */
    public static void printCheckedLine(byte[] bytes) {
        printLine(bytes);
        if (System.out.checkError()) {
            throw new UncheckedIOException(new IOException(OUTPUT_FAILURE));
        }
    }

    /** Prints {@code bytes} without transcoding them, and a line feed. */
    public static void printLine(byte[] bytes) {
        System.out.writeBytes(bytes);
        System.out.write('\n');
        System.out.flush();
    }
}
