package io.arcstore.cli.data;

import io.arcstore.routing.Operation;
import java.io.IOException;
import picocli.CommandLine.Command;

/** Stores one document. */
@Command(name = "put", description = "Store a document.")
public final class PutCommand extends DocumentWriteCommand {
    @Override
    Operation createOperation(String coordinate) throws IOException {
        return expiry.applyTo(Operation.put(coordinate, readDocument()));
    }
}
