package io.arcstore.cli.console;

import io.arcstore.model.json.JsonWriter;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** A picocli mixin with {@code --json} and {@code --help}, for a command that prints a result on standard output. */
public final class OutputOptions {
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
        printLine(printsJson ? JsonWriter.toBytes(fields) : text.get().getBytes(StandardCharsets.UTF_8));
    }

    /** Prints {@code bytes} without transcoding them, and a line feed. */
    public static void printLine(byte[] bytes) {
        System.out.writeBytes(bytes);
        System.out.write('\n');
        System.out.flush();
    }
}
