package io.arcstore.cli.data;

import io.arcstore.cli.console.Failures;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Returns saved records to the cluster. No program can tell whether a record is later than the present document, so an operator
 * selects them between the two commands.
 */
@Command(
        name = "saved",
        description = "Compare the files that nodes have saved with the cluster, and apply selected records.",
        synopsisSubcommandLabel = "COMMAND",
        mixinStandardHelpOptions = true,
        subcommands = {SavedCommand.Compare.class, SavedCommand.Apply.class})
public final class SavedCommand {
    /** Each call can hold two documents of 4 MiB. */
    private static final int MAX_IN_FLIGHT_CALLS = 16;

    /** Reads only. */
    @Command(
            name = "compare",
            description = "List the saved records that differ from the present documents. Changes nothing.",
            footer = "%nDelete the lines that must not take effect, and pass the rest to 'arcstore saved apply'.")
    static final class Compare extends ClientCommand {
        @Parameters(paramLabel = "FILE", arity = "1..*", description = "Files from the directory saved/ of any nodes.")
        private List<String> files = List.of();

        @Option(
                names = "--output",
                required = true,
                paramLabel = "FILE",
                description = "Receives each differing record, with the present document.")
        private String outputFile = "";

        private final Queue<PendingRead> reads = new ArrayDeque<>();
        private long recordCount;
        private long differingCount;

        private record PendingRead(String file, SavedRecord record, CompletableFuture<Optional<Document>> current) {}

        @Override
        void validateArguments() {
            requireUsage(!outputFile.equals(DataFiles.STANDARD_STREAM), "--output must name a file");
        }

        @Override
        int runCommand(ArcstoreClient client) throws IOException {
            Path target = Path.of(outputFile);
            for (String file : files) {
                requireUsage(
                        Files.notExists(target) || !Files.isSameFile(target, Path.of(file)),
                        "--output would replace the saved file " + file);
            }
            DataFiles.writeFile(outputFile, stream -> {
                for (String file : files) {
                    SavedRecord.readFile(file, record -> {
                        reads.add(new PendingRead(
                                file, record, client.getAsync(record.write().coordinate())));
                        finishReads(stream, MAX_IN_FLIGHT_CALLS);
                    });
                }
                finishReads(stream, 0);
            });
            output.printResult(
                    writer -> writer.addLong("saved_records", recordCount).addLong("differing_records", differingCount),
                    () -> differingCount + " of " + recordCount + " saved records differ from the cluster, and are in "
                            + outputFile + ".");
            return ExitCode.OK;
        }

        private void finishReads(OutputStream stream, int remainingCount) throws IOException {
            while (reads.size() > remainingCount) {
                PendingRead read = reads.remove();
                Optional<Document> current = read.current().join();
                recordCount++;
                if (read.record().differsFrom(current)) {
                    differingCount++;
                    read.record().writeComparison(stream, read.file(), current);
                }
            }
        }
    }

    /** Each write is conditional, so neither a repetition nor a late write of a killed run can replace a later document. */
    @Command(
            name = "apply",
            description = "Write the selected lines of 'saved compare', unless their documents have changed since.",
            footer = "%nWrites nothing if a line is invalid, or if a coordinate occurs twice.")
    static final class Apply extends ClientCommand {
        @Parameters(paramLabel = "FILE", description = "The output of 'saved compare', with the lines to apply.")
        private String file = "";

        private final Queue<PendingWrite> writes = new ArrayDeque<>();
        private long appliedCount;
        private long failedCount;

        private record PendingWrite(String coordinate, CompletableFuture<Long> version) {}

        @Override
        void validateArguments() {
            requireUsage(Files.isRegularFile(Path.of(file)), "FILE is " + file + "; expected a regular file");
        }

        @Override
        int runCommand(ArcstoreClient client) throws IOException {
            validateRecords();
            SavedRecord.readFile(file, record -> {
                Operation write = record.createConditionalWrite();
                writes.add(new PendingWrite(write.coordinate(), client.batchAsync(List.of(write))));
                finishWrites(MAX_IN_FLIGHT_CALLS);
            });
            finishWrites(0);
            output.printResult(
                    writer -> writer.addLong("applied_records", appliedCount).addLong("failed_records", failedCount),
                    () -> "Applied " + appliedCount + " records"
                            + (failedCount == 0 ? "." : "; " + failedCount + " failed. Compare those again."));
            return failedCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
        }

        private void validateRecords() throws IOException {
            Set<String> coordinates = new HashSet<>();
            SavedRecord.readFile(file, record -> {
                String coordinate = record.createConditionalWrite().coordinate();
                if (!coordinates.add(coordinate)) {
                    throw new ArcstoreException(
                            ErrorCode.INVALID_REQUEST, "'" + coordinate + "' occurs twice; keep one of its lines");
                }
            });
        }

        private void finishWrites(int remainingCount) {
            while (writes.size() > remainingCount) {
                PendingWrite write = writes.remove();
                try {
                    write.version().join();
                    appliedCount++;
                } catch (CompletionException failure) {
                    failedCount++;
                    System.err.println("arcstore: " + Failures.getCode(failure) + ": " + write.coordinate() + ": "
                            + Failures.getMessage(failure));
                }
            }
        }
    }
}
