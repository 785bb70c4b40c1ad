package io.arcstore.cli.data;

import io.arcstore.cli.backup.BackupDirectory;
import io.arcstore.cli.backup.BackupWriter;
import io.arcstore.client.ArcstoreClient;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** Writes a backup of the whole cluster. */
@Command(
        name = "backup",
        description = "Copy every document to a new or empty directory, with checksums.",
        footer = "%nEach root is consistent while writes run. After 'arcstore drain --all', the whole cluster is.")
public final class BackupCommand extends ParallelCopyCommand {
    @Parameters(paramLabel = "BACKUP", description = "The directory of the backup.")
    @SuppressWarnings("NullAway.Init")
    private Path path;

    @Override
    int runCommand(ArcstoreClient client) throws IOException {
        ProgressReporter progress = new ProgressReporter("Backed up");
        printManifest(
                new BackupWriter(client, new BackupDirectory(path), parallelism, progress::addCount).writeBackup(),
                progress);
        return ExitCode.OK;
    }
}
