package io.arcstore.cli.data;

import io.arcstore.cli.backup.Manifest;
import picocli.CommandLine.Option;

/** A command that writes or reads the parts of a backup in parallel. */
abstract class ParallelCopyCommand extends ClientCommand {
    private static final int MAX_PARALLELISM = 16;

    @Option(
            names = "--parallelism",
            paramLabel = "N",
            description = "The number of parts in progress, for an archive on each node, from 1 to " + MAX_PARALLELISM
                    + ". Default: ${DEFAULT-VALUE}.")
    int parallelism = 4;

    @Override
    void validateArguments() {
        requireUsage(
                parallelism >= 1 && parallelism <= MAX_PARALLELISM,
                "--parallelism is " + parallelism + "; expected 1 to " + MAX_PARALLELISM);
    }

    final void printManifest(Manifest manifest, ProgressReporter progress) {
        output.printResult(
                manifest::writeFields,
                () -> progress.formatCount(manifest.documentCount()) + ". " + manifest.describeConsistency());
    }
}
