package io.arcstore.cli.data;

import io.arcstore.cli.backup.Manifest;
import io.arcstore.cli.backup.RestoreJob;
import io.arcstore.cli.console.OutputOptions;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.RestoreCounts;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Prints the result of a restore, with the time since this object was created. */
final class RestoreReport {
    private final boolean isDryRun;
    private final ProgressReporter timer;

    RestoreReport(boolean isDryRun) {
        this.isDryRun = isDryRun;
        this.timer = new ProgressReporter(isDryRun ? "Changed nothing, and compared" : "Restored");
    }

    static String formatMoment(long timeMicros) {
        return Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS).toString();
    }

    void printArchiveResult(OutputOptions output, RestoreJob.Result result) {
        String moment = formatMoment(result.timeMicros());
        printResult(output, result, writer -> writer.addString("as_of", moment), "They are as of " + moment + ".");
    }

    void printDirectoryResult(OutputOptions output, RestoreJob.Result result, Manifest manifest) {
        printResult(output, result, manifest::writeFields, manifest.describeConsistency());
    }

    private void printResult(
            OutputOptions output, RestoreJob.Result result, Consumer<JsonWriter> sourceFields, String sourceText) {
        RestoreCounts counts = result.counts();
        RestoreJob.warnOfNonAtomicRoots(counts, "A concurrent write to them can survive in part.");
        output.printResult(
                sourceFields.andThen(writer -> writeFields(writer, result)),
                () -> timer.formatCount(counts.getDocumentCount()) + ". " + sourceText + describeChanges(result));
    }

    private void writeFields(JsonWriter writer, RestoreJob.Result result) {
        RestoreCounts counts = result.counts();
        writer.addBoolean("is_dry_run", isDryRun)
                .addBoolean("is_resumed", result.isResumed())
                .addLong("restored_count", counts.getDocumentCount())
                .addLong("json_bytes", counts.jsonBytes());
        if (result.isCompared()) {
            writer.addLong("created_count", counts.createdCount())
                    .addLong("replaced_count", counts.replacedCount())
                    .addLong("unchanged_count", counts.unchangedCount())
                    .addLong("deleted_count", counts.deletedCount());
        }
        writer.addLong("non_atomic_root_count", counts.nonAtomicRootCount())
                .addStrings("non_atomic_roots", counts.nonAtomicRoots())
                .addStrings("created_indexes", listIndexNames(result));
    }

    private String describeChanges(RestoreJob.Result result) {
        RestoreCounts counts = result.counts();
        String text = "";
        if (result.isCompared()) {
            text += String.format(
                    Locale.ROOT,
                    isDryRun
                            ? "%nIt would create %d, replace %d and delete %d; %d are equal."
                            : "%nIt has created %d, replaced %d and deleted %d; %d were equal.",
                    counts.createdCount(),
                    counts.replacedCount(),
                    counts.deletedCount(),
                    counts.unchangedCount());
        }
        if (!result.indexes().isEmpty()) {
            text += (isDryRun
                            ? "\nIt would build the indexes "
                            : "\nSee 'arcstore index list' for the build of the indexes ")
                    + String.join(", ", listIndexNames(result)) + ".";
        }
        return text;
    }

    private static List<String> listIndexNames(RestoreJob.Result result) {
        return result.indexes().stream().map(IndexDefinition::name).toList();
    }
}
