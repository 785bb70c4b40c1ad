package io.arcstore.cli.data;

import io.arcstore.cli.backup.Manifest;
import io.arcstore.cli.backup.PartFormat;
import io.arcstore.cli.backup.PartTasks;
import io.arcstore.cli.backup.VersionRange;
import io.arcstore.cli.console.Failures;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.RootDepths;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Verifies a backup, then stores its documents. */
@Command(
        name = "restore",
        description = "Store the documents of a backup in an empty cluster of any size.",
        footer = "%nNothing is written unless every file of the backup matches its checksum.")
public final class RestoreCommand extends BackupDirectoryCommand {
    @Option(names = "--verify-only", description = "Verify the backup without contacting a cluster.")
    private boolean verifiesOnly;

    @Option(
            names = "--overwrite",
            description = "Accept a cluster that has documents. Those in the backup are replaced; the others stay.")
    private boolean overwrites;

    @Override
    int runCommand(ArcstoreClient client) throws IOException {
        ProgressReporter progress = new ProgressReporter("Restored");
        WriteBarrier barrier = WriteBarrier.registerForShutdown(ClientOptions.DEFAULT_WRITE_TIMEOUT);
        RootDepths rootDepths = client.fetchTopology().getSettings().rootDepths();
        Manifest manifest = getDirectory().verifyBackup(parallelism);
        // A late batch could also arrive in a cluster that was found empty.
        barrier.awaitPredecessorExpiry();
        if (!overwrites) {
            requireEmptyCluster(client);
        }
        requireEqualDepths(manifest.rootDepths(), rootDepths);
        VersionRange.startNewRange(client, manifest, parallelism);
        try {
            ThrottledWriter writer = new ThrottledWriter(batch -> barrier.startWrite(() -> client.batchAsync(batch)));
            List<Long> counts = PartTasks.runWithRetries(
                    client,
                    manifest.partCount(),
                    parallelism,
                    index -> restorePart(writer, rootDepths, index, progress));
            long storedCount = counts.stream().mapToLong(Long::longValue).sum();
            if (storedCount != manifest.documentCount()) {
                throw new IOException(
                        "the parts hold " + storedCount + " documents; document_count is " + manifest.documentCount());
            }
        } catch (IOException | RuntimeException failure) {
            System.err.println("The restore is incomplete. Remove the cause below, then repeat it with --overwrite.");
            throw failure;
        }
        printManifest(manifest, progress);
        return ExitCode.OK;
    }

    @Override
    public Integer call() throws IOException {
        if (!verifiesOnly) {
            return super.call();
        }
        validateArguments();
        ProgressReporter progress = new ProgressReporter("Verified");
        printManifest(getDirectory().verifyBackup(parallelism), progress);
        return ExitCode.OK;
    }

    private long restorePart(ThrottledWriter writer, RootDepths rootDepths, int index, ProgressReporter progress)
            throws IOException {
        AtomicLong reportedCount = new AtomicLong();
        Importer importer = new Importer(
                writer::writeBatch, rootDepths, count -> progress.addCount(count - reportedCount.getAndSet(count)));
        try (DataInputStream input = PartFormat.openInput(getDirectory().getPartFile(index))) {
            Importer.Result result = importer.importRecords(() -> PartFormat.readRecord(input), () -> 0);
            Importer.Failure failure = result.failure();
            if (failure != null) {
                progress.addCount(-reportedCount.get());
                throw Failures.unwrapFailure(failure.cause()) instanceof ArcstoreException cause
                        ? cause
                        : new CompletionException(failure.cause());
            }
            return result.storedCount();
        }
    }

    private static void requireEmptyCluster(ArcstoreClient client) {
        client.export(null, document -> {
            throw new ArcstoreException(
                    ErrorCode.CONDITION_FAILED,
                    "the cluster is not empty: it holds '" + document.getCoordinate()
                            + "'; restore into a new cluster, or pass --overwrite");
        });
    }

    /** Another root depth would change which batches and reads of the application are local. */
    private static void requireEqualDepths(RootDepths backup, RootDepths cluster) {
        Stream.concat(backup.rules().stream(), cluster.rules().stream()).forEach(rule -> {
            Coordinate segment = new Coordinate(List.of(rule.firstSegment()));
            if (backup.getDepth(segment) != cluster.getDepth(segment)) {
                throw new ArcstoreException(
                        ErrorCode.CONDITION_FAILED,
                        "the root depth of '" + segment + "' is " + cluster.getDepth(segment)
                                + " in this cluster; the backup needs one created with --root-depth " + segment + "="
                                + backup.getDepth(segment));
            }
        });
    }
}
