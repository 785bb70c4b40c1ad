package io.arcstore.cli.data;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.routing.Document;
import io.arcstore.server.gateway.json.ResultFields;
import java.io.Console;
import java.io.IOException;
import java.io.OutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** Prints one document. */
@Command(name = "get", description = "Print the stored bytes of a document; with --json, also its version.")
public final class GetCommand extends ClientCommand {
    @Parameters(paramLabel = "COORDINATE", description = "For example users/8812/profile.")
    private String coordinate = "";

    @Override
    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null without a terminal; only JDK 22 to 24 did not.
    int runCommand(ArcstoreClient client) throws IOException {
        Document document = client.get(coordinate)
                .orElseThrow(() -> new ArcstoreException(ErrorCode.NOT_FOUND, "'" + coordinate + "' has no document"));
        OutputStream standardOutput = DataFiles.openStandardOutput();
        standardOutput.write(
                output.printsJson()
                        ? JsonWriter.toBytes(writer -> ResultFields.addDocument(writer, document))
                        : document.getJson());
        // A file or a pipe receives exactly the stored bytes.
        Console console = System.console();
        if (output.printsJson() || (console != null && console.isTerminal())) {
            standardOutput.write('\n');
        }
        standardOutput.flush();
        return ExitCode.OK;
    }
}
