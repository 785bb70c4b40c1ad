package io.arcstore.cli.data;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import io.arcstore.server.gateway.json.BatchRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** Applies several operations atomically. */
@Command(name = "batch", description = "Apply the operations of one root atomically, and print their results as JSON.")
public class BatchCommand extends ClientCommand {
    @Parameters(
            arity = "0..1",
            paramLabel = "FILE",
            description = "The body of POST /v1/batch. Default, or '-': standard input.")
    private String file = DataFiles.STANDARD_STREAM;

    WriteResult executeOperations(ArcstoreClient client, List<Operation> operations) {
        return client.executeBatch(operations);
    }

    @Override
    final int runCommand(ArcstoreClient client) throws IOException {
        BatchRequest batch = BatchRequest.parse(DataFiles.readFile(file, Frames.MAX_REQUEST_BYTES));
        WriteResult result = executeOperations(client, batch.operations());
        OutputStream standardOutput = DataFiles.openStandardOutput();
        JsonWriter.writeObject(standardOutput, writer -> batch.addResult(writer, result));
        standardOutput.write('\n');
        standardOutput.flush();
        return ExitCode.OK;
    }
}
