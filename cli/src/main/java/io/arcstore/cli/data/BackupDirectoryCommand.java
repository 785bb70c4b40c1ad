package io.arcstore.cli.data;

import io.arcstore.cli.backup.BackupDirectory;
import io.arcstore.cli.backup.Manifest;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that processes the parts of one backup in parallel. */
abstract class BackupDirectoryCommand extends ClientCommand {
    private static final int MAX_PARALLELISM = 16;

    @Parameters(paramLabel = "BACKUP", description = "The directory of the backup.")
    @SuppressWarnings("NullAway.Init")
    private Path path;

    @Option(
            names = "--parallelism",
            paramLabel = "N",
            description =
                    "The number of parts in progress, from 1 to " + MAX_PARALLELISM + ". Default: ${DEFAULT-VALUE}.")
    int parallelism = 4;

    @Override
    final void validateArguments() {
        requireUsage(
                parallelism >= 1 && parallelism <= MAX_PARALLELISM,
                "--parallelism is " + parallelism + "; expected 1 to " + MAX_PARALLELISM);
    }

    final BackupDirectory getDirectory() {
        return new BackupDirectory(path);
    }

    final void printManifest(Manifest manifest, ProgressReporter progress) {
        output.printResult(
                manifest::writeFields,
                () -> progress.formatCount(manifest.documentCount()) + ". " + manifest.describeConsistency());
    }
}
