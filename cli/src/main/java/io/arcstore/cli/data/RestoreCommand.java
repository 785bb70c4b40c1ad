package io.arcstore.cli.data;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.RestorePoint;
import io.arcstore.cli.admin.ArchiveLocationOptions;
import io.arcstore.cli.backup.ArchiveRestoreSource;
import io.arcstore.cli.backup.BackupDirectory;
import io.arcstore.cli.backup.DirectoryRestoreSource;
import io.arcstore.cli.backup.Manifest;
import io.arcstore.cli.backup.RestoreJob;
import io.arcstore.cli.backup.RestoreSource;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.BulkWriters;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.ArchiveLocation;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Coordinate;
import io.arcstore.protocol.RestoreTask;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Restores a backup directory, or a moment of an archive. */
@Command(
        name = "restore",
        description =
                "Store the documents of a backup or an archive, or those of one prefix, in a cluster of any size.",
        footer =
                "%nNothing is written unless every file that is needed matches its checksum. Repeat an interrupted command to resume it.")
public final class RestoreCommand extends ParallelCopyCommand {
    @Parameters(paramLabel = "DIRECTORY|URL", description = "A backup, or an archive at a file:// or s3:// URL.")
    private String source = "";

    @Option(
            names = "--prefix",
            paramLabel = "COORDINATE",
            description = "Restore only this subtree, each root of it atomically.")
    private @Nullable String prefix;

    @Option(
            names = "--into",
            paramLabel = "COORDINATE",
            description = "Store the subtree of --prefix under this coordinate.")
    private @Nullable String into;

    @Option(
            names = "--as-of",
            paramLabel = "RFC3339",
            description = "The moment of an archive, such as 2026-03-01T12:00:00Z. Default: its latest.")
    private @Nullable String asOf;

    @Option(
            names = "--overwrite",
            description = "Accept a target that has documents. Those in the source are replaced; the others stay.")
    private boolean overwrites;

    @Option(names = "--exact", description = "Like --overwrite, but delete the others. It needs --prefix.")
    private boolean isExact;

    @Option(names = "--dry-run", description = "Count what would change, and change nothing.")
    private boolean isDryRun;

    @Option(names = "--restart", description = "Do not resume an interrupted restore.")
    private boolean restarts;

    @Option(names = "--verify-only", description = "Verify the whole source without contacting a cluster.")
    private boolean verifiesOnly;

    @Mixin
    private final ArchiveLocationOptions archiveOptions = new ArchiveLocationOptions();

    @Override
    void validateArguments() {
        super.validateArguments();
        requireUsage(!(overwrites && isExact), "--overwrite and --exact exclude each other");
        requireUsage(prefix != null || !isExact, "--exact needs --prefix");
        requireUsage(prefix != null || into == null, "--into needs --prefix");
        requireUsage(prefix == null || !verifiesOnly, "--verify-only takes no --prefix; use --dry-run");
        requireUsage(
                isArchive() || (asOf == null && !archiveOptions.hasKeyFile()),
                "--as-of and --key-file need the file:// or s3:// URL of an archive; a backup directory has one moment and no key");
        var _ = createSelection();
        var _ = parseMoment();
    }

    @Override
    ArcstoreClient openClient(ClientOptions options) {
        return BulkWriters.openClient(options);
    }

    @Override
    public Integer call() throws IOException {
        if (!verifiesOnly) {
            return super.call();
        }
        validateArguments();
        ProgressReporter progress = new ProgressReporter("Verified");
        if (isArchive()) {
            verifyArchive(progress);
        } else {
            printManifest(new BackupDirectory(Path.of(source)).verifyBackup(parallelism), progress);
        }
        return ExitCode.OK;
    }

    @Override
    int runCommand(ArcstoreClient client) throws IOException {
        RestoreReport report = new RestoreReport(isDryRun);
        if (isArchive()) {
            ArchiveLocation location = archiveOptions.readLocation(source);
            try (Archive archive = Archive.openArchive(location)) {
                RestoreJob.Result result =
                        runJob(client, new ArchiveRestoreSource(client, archive, location, parseMoment(), parallelism));
                report.printArchiveResult(output, result);
            }
        } else {
            restoreDirectory(client, report);
        }
        return ExitCode.OK;
    }

    private void restoreDirectory(ArcstoreClient client, RestoreReport report) throws IOException {
        WriteBarrier barrier = WriteBarrier.registerForShutdown();
        if (!isDryRun) {
            barrier.expirePredecessors(client, client.fetchTopology());
        }
        BackupDirectory directory = new BackupDirectory(Path.of(source));
        Manifest manifest = directory.verifyBackup(parallelism);
        if (!isDryRun) {
            // A late batch could also arrive in a cluster that was found empty.
            barrier.awaitPredecessorExpiry();
        }
        RestoreJob.Result result = runJob(
                client, new DirectoryRestoreSource(client, directory, manifest, parallelism, barrier::startWrite));
        long documentCount = result.counts().getDocumentCount();
        if (prefix == null && !result.isResumed() && documentCount != manifest.documentCount()) {
            throw new IOException(
                    "the parts hold " + documentCount + " documents; document_count is " + manifest.documentCount());
        }
        report.printDirectoryResult(output, result, manifest);
    }

    private RestoreJob.Result runJob(ArcstoreClient client, RestoreSource restoreSource) throws IOException {
        // A backup with --overwrite has always replaced each of its documents.
        boolean ignoresRun = restarts || (overwrites && !isArchive());
        return new RestoreJob(
                        client,
                        restoreSource,
                        createSelection(),
                        ignoresRun,
                        verb -> new ProgressReporter(verb)::addCount)
                .runRestore(isDryRun);
    }

    private void verifyArchive(ProgressReporter progress) throws IOException {
        try (Archive archive = Archive.openArchive(archiveOptions.readLocation(source))) {
            RestorePoint point = archive.planRestore(parseMoment());
            long recordCount = ArchiveRestoreSource.verifyFiles(archive, point, parallelism, progress::addCount);
            String moment = RestoreReport.formatMoment(point.timeMicros());
            output.printResult(
                    writer -> writer.addString("as_of", moment).addLong("record_count", recordCount),
                    () -> progress.formatCount(recordCount) + ". The archive can restore " + moment + ".");
        }
    }

    private boolean isArchive() {
        return source.matches("(?s)(file:|s3:|[A-Za-z][A-Za-z0-9+.-]*://).*");
    }

    private RestoreTask.Selection createSelection() {
        String parsedPrefix = parseCoordinate("--prefix", prefix);
        return new RestoreTask.Selection(
                parsedPrefix,
                into == null ? parsedPrefix : parseCoordinate("--into", into),
                isExact ? RestoreTask.Mode.EXACT : overwrites ? RestoreTask.Mode.OVERWRITE : RestoreTask.Mode.EMPTY);
    }

    private static @Nullable String parseCoordinate(String optionName, @Nullable String text) {
        try {
            return text == null ? null : Coordinate.parseStrictly(text).toString();
        } catch (ArcstoreException invalid) {
            throw new ArcstoreException(invalid.getCode(), optionName + ": " + invalid.getMessage());
        }
    }

    /** Returns microseconds since 1970. */
    private @Nullable Long parseMoment() {
        try {
            if (asOf == null) {
                return null;
            }
            Instant time = OffsetDateTime.parse(asOf).toInstant();
            return Math.addExact(
                    Math.multiplyExact(time.getEpochSecond(), ChangeRecord.MICROS_PER_SECOND), time.getNano() / 1000);
        } catch (DateTimeParseException | ArithmeticException invalid) {
            requireUsage(
                    false, "--as-of is '" + asOf + "'; expected a time with an offset, such as 2026-03-01T12:00:00Z");
            throw invalid;
        }
    }
}
