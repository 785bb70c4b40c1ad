package io.arcstore.cli.data;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.routing.Document;
import io.arcstore.routing.ExportPage;
import io.arcstore.server.bulk.Retries;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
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
                stream -> exportDocuments(client, document -> {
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

    /** Like {@link ArcstoreClient#export}, but repeats a failed page after the first. */
    private void exportDocuments(ArcstoreClient client, Consumer<Document> consumer) throws IOException {
        ExportPage page = awaitPage(client.exportPageAsync(coordinate, null));
        while (page.cursor() != null) {
            String cursor = page.cursor();
            CompletableFuture<ExportPage> next = client.exportPageAsync(coordinate, cursor);
            page.documents().forEach(consumer);
            page = Retries.runStep(
                    "the page after record " + recordCount,
                    isRetry -> awaitPage(isRetry ? client.exportPageAsync(coordinate, cursor) : next));
        }
        page.documents().forEach(consumer);
    }

    private static ExportPage awaitPage(CompletableFuture<ExportPage> page) {
        try {
            return page.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof ArcstoreException cause ? cause : failure;
        }
    }
}
