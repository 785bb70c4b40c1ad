package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.routing.Document;
import io.arcstore.server.gateway.json.ResultFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** Prints several documents. */
@Command(
        name = "get-many",
        description = "Print up to 1,000 documents of any roots, as one JSON line each, or null for an absent one.",
        footer = "%nTogether the documents are no snapshot. With --json, the output is the body of POST /v1/get.")
public final class GetManyCommand extends ClientCommand {
    @Parameters(arity = "1..*", paramLabel = "COORDINATE", description = "For example products/17 products/42.")
    private List<String> coordinates = new ArrayList<>();

    @Override
    int runCommand(ArcstoreClient client) throws IOException {
        List<Optional<Document>> results = client.getMany(coordinates);
        DataFiles.writeFile(DataFiles.STANDARD_STREAM, stream -> {
            if (output.printsJson()) {
                JsonLines.writeObject(stream, writer -> ResultFields.addGetResults(writer, results));
                return;
            }
            for (Optional<Document> result : results) {
                if (result.isPresent()) {
                    JsonLines.writeVersionedRecord(stream, result.get());
                } else {
                    stream.write("null\n".getBytes(UTF_8));
                }
            }
        });
        return ExitCode.OK;
    }
}
