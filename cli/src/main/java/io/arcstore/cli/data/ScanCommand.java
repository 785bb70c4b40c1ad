package io.arcstore.cli.data;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.CoordinatePattern;
import io.arcstore.routing.Document;
import io.arcstore.routing.ScanPage;
import io.arcstore.routing.ScanQuery;
import io.arcstore.server.bulk.Retries;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the documents of a scan, or of one of its segments. */
@Command(
        name = "scan",
        description = "Print the documents that match a pattern, with their versions, as JSON Lines.",
        footer = {
            "%nA scan is not a snapshot: it has each document that matches throughout exactly once.",
            "Example: arcstore scan 'users/*/profile' --field /name"
        })
public final class ScanCommand extends ClientCommand {
    @Parameters(
            arity = "0..1",
            paramLabel = "PATTERN",
            description = "A segment * matches one segment, and a final ** any number. Default: everything.")
    private String pattern = CoordinatePattern.ALL;

    @Mixin
    private final SelectionOptions selectionOptions = new SelectionOptions();

    @Option(
            names = "--segment",
            paramLabel = "INDEX",
            description = "Scan only this share of the roots, from 0. Default: ${DEFAULT-VALUE}.")
    private int segment;

    @Option(
            names = "--segment-count",
            paramLabel = "N",
            description = "The number of shares, for parallel workers. Default: ${DEFAULT-VALUE}.")
    private int segmentCount = 1;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "Stop after N documents, and print the cursor on standard error.")
    private long limit = Long.MAX_VALUE;

    @Option(
            names = "--cursor",
            paramLabel = "CURSOR",
            description = "Continue an earlier scan of the same pattern and segment.")
    private @Nullable String cursor;

    @Override
    void validateArguments() {
        requireUsage(limit > 0, "--limit must be at least 1");
    }

    @Override
    int runCommand(ArcstoreClient client) throws IOException {
        ScanQuery query = ScanQuery.of(pattern)
                .withSelection(selectionOptions.createSelection().withPattern(pattern))
                .withSegment(segment, segmentCount);
        DataFiles.writeFile(DataFiles.STANDARD_STREAM, stream -> writeDocuments(client, query, stream));
        if (cursor != null) {
            System.err.println("The scan continues at cursor " + cursor);
        }
        return ExitCode.OK;
    }

    /** Repeats a failed page after the first. */
    private void writeDocuments(ArcstoreClient client, ScanQuery query, OutputStream stream) throws IOException {
        long documentCount = 0;
        boolean isFirstPage = true;
        do {
            ScanQuery next =
                    query.withCursor(cursor).withLimit((int) Math.min(limit - documentCount, ScanQuery.DEFAULT_LIMIT));
            ScanPage page = isFirstPage
                    ? client.scanPage(next)
                    : Retries.runStep("the page after document " + documentCount, _ -> client.scanPage(next));
            for (Document document : page.documents()) {
                JsonLines.writeVersionedRecord(stream, document);
            }
            isFirstPage = false;
            documentCount += page.documents().size();
            cursor = page.cursor();
        } while (cursor != null && documentCount < limit);
    }
}
