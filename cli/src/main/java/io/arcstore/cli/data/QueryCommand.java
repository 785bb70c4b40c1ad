package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.json.JsonReader;
import io.arcstore.routing.Document;
import io.arcstore.routing.IndexQuery;
import io.arcstore.routing.QueryPage;
import io.arcstore.routing.ScanQuery;
import io.arcstore.server.gateway.json.QueryRequest;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the documents that the query of an index selects. */
@Command(
        name = "query",
        description = "Print the documents that an index finds, with their versions, as JSON Lines.",
        footer = "%nExample: arcstore query by_status --root sellers/7 --equals '[\"open\"]' --order desc --limit 50")
public final class QueryCommand extends ClientCommand {
    @Parameters(paramLabel = "INDEX", description = "The name of the index.")
    private String index = "";

    @Option(names = "--root", paramLabel = "COORDINATE", description = "The root to search. A global index takes none.")
    private @Nullable String root;

    @Option(names = "--equals", paramLabel = "JSON", description = "The values of the first fields, as an array.")
    private String equalsJson = "[]";

    @Option(
            names = "--after",
            paramLabel = "JSON",
            description = "The exclusive lower bound of the next field, such as 5 or '\"a\"'.")
    private @Nullable String afterJson;

    @Option(names = "--before", paramLabel = "JSON", description = "The exclusive upper bound of the next field.")
    private @Nullable String beforeJson;

    @Option(names = "--order", paramLabel = "ORDER", description = "asc or desc. Default: asc.")
    private String order = "asc";

    @Mixin
    private final SelectionOptions selectionOptions = new SelectionOptions();

    @Option(names = "--count", description = "Print the number of all matches instead.")
    private boolean countsDocuments;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "Stop after N documents, and print the cursor on standard error.")
    private long limit = Long.MAX_VALUE;

    @Option(names = "--cursor", paramLabel = "CURSOR", description = "Continue an earlier query.")
    private @Nullable String cursor;

    @Override
    void validateArguments() {
        requireUsage(limit > 0, "--limit must be at least 1");
        requireUsage(order.equals("asc") || order.equals("desc"), "--order must be asc or desc");
        requireUsage(!countsDocuments || limit == Long.MAX_VALUE, "--count takes no --limit");
    }

    @Override
    int runCommand(ArcstoreClient client) throws IOException {
        IndexQuery query = new IndexQuery(
                index,
                root,
                JsonReader.parse(
                        equalsJson.getBytes(UTF_8), ErrorCode.INVALID_REQUEST, "--equals", QueryRequest::readEquals),
                afterJson,
                beforeJson,
                order.equals("desc"),
                ScanQuery.DEFAULT_LIMIT,
                selectionOptions.createSelection(),
                cursor);
        if (countsDocuments) {
            System.out.println(client.count(query));
            return ExitCode.OK;
        }
        DataFiles.writeFile(DataFiles.STANDARD_STREAM, stream -> writeDocuments(client, query, stream));
        if (cursor != null) {
            System.err.println("The query continues at cursor " + cursor);
        }
        return ExitCode.OK;
    }

    private void writeDocuments(ArcstoreClient client, IndexQuery query, OutputStream stream) throws IOException {
        long remainingCount = limit;
        do {
            QueryPage page =
                    client.queryPage(query.withCursor(cursor).withLimit((int) Math.min(remainingCount, query.limit())));
            for (Document document : page.documents()) {
                JsonLines.writeVersionedRecord(stream, document);
            }
            remainingCount -= page.documents().size();
            cursor = page.cursor();
        } while (cursor != null && remainingCount > 0);
    }
}
