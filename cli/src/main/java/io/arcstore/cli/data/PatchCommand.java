package io.arcstore.cli.data;

import io.arcstore.routing.Operation;
import java.io.IOException;
import picocli.CommandLine.Command;

/** Patches one document. */
@Command(name = "patch", description = "Apply a JSON Merge Patch (RFC 7396), which must be an object, to a document.")
public final class PatchCommand extends DocumentWriteCommand {
    @Override
    Operation createOperation(String coordinate) throws IOException {
        return expiry.applyTo(Operation.patch(coordinate, readDocument()));
    }
}
