package io.arcstore.cli.backup;

import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.RestoreCounts;
import io.arcstore.protocol.RestoreTask;
import io.arcstore.server.restore.RangeRestorer;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A backup directory or one moment of an archive, with the means to run the tasks of a restore on it. */
public sealed interface RestoreSource permits DirectoryRestoreSource, ArchiveRestoreSource {
    /**
     * What the source says about itself.
     *
     * @param timeMicros the last commit time of an archive, or 0 for a directory
     * @param lastVersion at least the version of each document
     */
    record Description(
            String clusterId,
            RootDepths rootDepths,
            long timeMicros,
            long lastVersion,
            List<IndexDefinition> indexes) {}

    /** Receives the progress of tasks, on any thread. */
    interface TaskListener {
        /** {@code delta} is negative if a task starts again. */
        void addDocumentCount(long delta);

        void completeTask(RestoreTask task, RestoreCounts counts);
    }

    /** Returns a text that differs between sources, and between the moments that a command can ask for. */
    String getIdentity();

    /** Chooses the moment. {@code resumedMicros} is that of the interrupted restore, or null. It precedes the calls below. */
    Description openSource(@Nullable Long resumedMicros) throws IOException;

    /** Returns whether {@link #openSource} has checked every byte, so that no phase needs to. */
    boolean isVerified();

    /** Divides {@code interval}, the subtree of a prefix or all positions, into the intervals of tasks. It omits those in {@code completed}. */
    List<Interval> planIntervals(Interval interval, IntervalSet completed);

    /** Reads the documents of {@code task} in this process, as {@link RangeRestorer#addDocument} needs them. */
    void readDocuments(RestoreTask task, Consumer<StoredDocument> consumer) throws IOException;

    /** Returns once all {@code tasks} are complete. */
    void runTasks(List<RestoreTask> tasks, TaskListener listener) throws IOException;
}
