package io.arcstore.cli.data;

import io.arcstore.routing.Operation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Deletes a document or a subtree. */
@Command(name = "delete", description = "Delete a document or a subtree.")
public final class DeleteCommand extends WriteCommand {
    @Option(
            names = {"-r", "--recursive"},
            description = "Also delete every descendant, atomically.")
    private boolean isRecursive;

    @Override
    Operation createOperation(String coordinate) {
        return isRecursive ? Operation.deleteSubtree(coordinate) : Operation.delete(coordinate);
    }
}
