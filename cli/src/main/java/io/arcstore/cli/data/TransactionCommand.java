package io.arcstore.cli.data;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import java.util.List;
import picocli.CommandLine.Command;

/** Applies operations in several roots atomically. */
@Command(
        name = "transaction",
        description = "Apply the operations of up to 100 roots atomically, and print their results as JSON.")
public final class TransactionCommand extends BatchCommand {
    @Override
    WriteResult executeOperations(ArcstoreClient client, List<Operation> operations) {
        return client.executeTransaction(operations);
    }
}
