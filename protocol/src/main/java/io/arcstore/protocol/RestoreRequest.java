package io.arcstore.protocol;

import io.arcstore.model.ArchiveLocation;
import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.format.Tag;
import java.util.List;

/** Makes the process of a node run a {@link RestoreTask} on an archive. The answer is a {@link RestoreProgress}. */
public sealed interface RestoreRequest extends Request {
    /** A node abandons a task for which it has had no request for this long. */
    long TASK_TIMEOUT_SECONDS = 15;

    /** Returns a random number. */
    long taskId();

    /**
     * Starts the task, or gets OVERLOADED if the node runs too many.
     *
     * @param timeMicros the last commit time to restore
     */
    @Tag(9461)
    @Since(Feature.RESTORE_RUNS)
    record StartTask(
            long taskId,
            RestoreTask task,
            ArchiveLocation location,
            long timeMicros,
            List<ArchiveFile> baseFiles,
            List<ArchiveFile> changeFiles)
            implements RestoreRequest {}

    /** Is answered when the task ends, or after about a second. It gets UNAVAILABLE if the node does not have the task. */
    @Tag(9462)
    @Since(Feature.RESTORE_RUNS)
    record AwaitTask(long taskId) implements RestoreRequest {}
}
