package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.Limits;
import io.arcstore.model.json.JsonDocuments;
import java.io.IOException;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A write that takes JSON from an argument, a file or standard input. */
abstract class DocumentWriteCommand extends WriteCommand {
    @Parameters(index = "1", arity = "0..1", paramLabel = "JSON", description = "Default, or '-': standard input.")
    private String argument = DataFiles.STANDARD_STREAM;

    @Option(
            names = {"-f", "--file"},
            paramLabel = "FILE",
            description = "Read the JSON from FILE.")
    private String file = DataFiles.STANDARD_STREAM;

    @ArgGroup
    ExpiryOptions expiry = new ExpiryOptions();

    @Override
    final void validateArguments() {
        super.validateArguments();
        requireUsage(
                argument.equals(DataFiles.STANDARD_STREAM) || file.equals(DataFiles.STANDARD_STREAM),
                "JSON and --file are mutually exclusive");
    }

    final byte[] readDocument() throws IOException {
        byte[] json = argument.equals(DataFiles.STANDARD_STREAM)
                ? DataFiles.readFile(file, Limits.MAX_DOCUMENT_BYTES)
                : argument.getBytes(UTF_8);
        JsonDocuments.validate(json);
        return json;
    }
}
