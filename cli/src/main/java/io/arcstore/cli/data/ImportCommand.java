package io.arcstore.cli.data;

import io.arcstore.cli.console.Failures;
import io.arcstore.cli.console.OutputOptions;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.BulkWriters;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.routing.Operation;
import io.arcstore.server.bulk.ThrottledWriter;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** Stores the records of a JSON Lines file. */
@Command(
        name = "import",
        description = "Store the {\"coordinate\", \"document\"} records of a JSON Lines file.",
        footer = "%nStops at the first line that is invalid or cannot be stored. Every record before it is stored.")
public final class ImportCommand extends ClientCommand {
    @Parameters(paramLabel = "FILE", description = "UTF-8; gzip if the name ends in .gz; '-' for standard input.")
    private String file = "";

    @Override
    void validateArguments() {
        requireUsage(!SavedRecord.isSavedFile(file), file + " is a saved file: " + SavedRecord.IMPORT_REFUSAL);
    }

    @Override
    ArcstoreClient openClient(ClientOptions options) {
        return BulkWriters.openClient(options);
    }

    @Override
    int runCommand(ArcstoreClient client) throws IOException {
        ProgressReporter progress = new ProgressReporter("Imported");
        WriteBarrier barrier = WriteBarrier.registerForShutdown();
        Importer.Result result;
        try (InputStream input = DataFiles.openInput(file)) {
            Topology topology = client.fetchTopology();
            barrier.expirePredecessors(client, topology);
            RootDepths rootDepths = topology.getSettings().rootDepths();
            ThrottledWriter throttledWriter =
                    new ThrottledWriter(batch -> barrier.startWrite(() -> client.batchAsync(batch)));
            Function<List<Operation>, CompletableFuture<Long>> batchWriter = batch -> {
                barrier.awaitPredecessorExpiry();
                return throttledWriter.writeBatch(batch);
            };
            result = new Importer(
                            batchWriter,
                            rootDepths,
                            topology.getCluster().getIndexCatalog().indexes(),
                            progress::reportCount)
                    .importRecords(input);
        }
        Importer.Failure failure = result.failure();
        if (failure != null) {
            reportFailure(result, failure);
            return ExitCode.SOFTWARE;
        }
        output.printResult(
                writer -> writer.addLong("stored_records", result.storedCount()),
                () -> progress.formatCount(result.storedCount()));
        return ExitCode.OK;
    }

    private void reportFailure(Importer.Result result, Importer.Failure failure) {
        String code = Failures.getCode(failure.cause());
        String message = (file.equals(DataFiles.STANDARD_STREAM) ? "standard input" : file) + ", line "
                + failure.lineNumber() + ": " + Failures.getMessage(failure.cause())
                + ". Stored " + result.storedCount() + " records, which include every record before line "
                + failure.lineNumber()
                + (result.unknownCount() == 0
                        ? "."
                        : "; the outcome of " + result.unknownCount() + " more is unknown.");
        System.err.println("arcstore: " + code + ": " + message);
        if (output.printsJson()) {
            OutputOptions.printLine(JsonWriter.toBytes(writer -> writer.addString("error", code)
                    .addString("message", message)
                    .addLong("line", failure.lineNumber())
                    .addLong("stored_records", result.storedCount())
                    .addLong("unknown_records", result.unknownCount())));
        }
    }
}
