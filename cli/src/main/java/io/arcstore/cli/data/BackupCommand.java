package io.arcstore.cli.data;

import io.arcstore.cli.backup.BackupWriter;
import io.arcstore.client.ArcstoreClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** Writes a backup of the whole cluster. */
@Command(
        name = "backup",
        description = "Copy every document to a new or empty directory, with checksums.",
        footer = "%nEach root is consistent while writes run. After 'arcstore drain --all', the whole cluster is.")
public final class BackupCommand extends BackupDirectoryCommand {
    @Override
    int runCommand(ArcstoreClient client) throws IOException {
        ProgressReporter progress = new ProgressReporter("Backed up");
        printManifest(
                new BackupWriter(client, getDirectory(), parallelism, progress::addCount).writeBackup(), progress);
        return ExitCode.OK;
    }
}
