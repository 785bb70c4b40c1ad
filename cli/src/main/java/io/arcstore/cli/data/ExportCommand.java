package io.arcstore.cli.data;

import io.arcstore.client.ArcstoreClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes documents in the format of {@link ImportCommand}. */
@Command(
        name = "export",
        description = "Write a subtree, or every document, as JSON Lines.",
        footer = "%nAn export is not a snapshot: it has each document that exists throughout exactly once.")
public final class ExportCommand extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "COORDINATE", description = "May be above the root. Default: everything.")
    private @Nullable String coordinate;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "Write to FILE, as gzip if the name ends in .gz. Default: standard output.")
    private String file = DataFiles.STANDARD_STREAM;

    private long recordCount;

    @Override
    int runCommand(ArcstoreClient client) throws IOException {
        ProgressReporter progress = new ProgressReporter("Exported");
        DataFiles.writeFile(
                file,
                stream -> client.export(coordinate, document -> {
                    JsonLines.writeRecord(stream, document);
                    progress.reportCount(++recordCount);
                }));
        if (file.equals(DataFiles.STANDARD_STREAM)) {
            System.err.println(progress.formatCount(recordCount));
        } else {
            output.printResult(
                    writer -> writer.addLong("exported_records", recordCount), () -> progress.formatCount(recordCount));
        }
        return ExitCode.OK;
    }
}
