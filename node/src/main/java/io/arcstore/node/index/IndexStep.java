package io.arcstore.node.index;

import io.arcstore.node.claim.GlobalEntries;
import io.arcstore.node.evaluation.ChangeWatch;
import io.arcstore.node.state.Command;
import io.arcstore.storage.api.StoreView;
import org.jspecify.annotations.Nullable;

/**
 * One bounded step of a build or a sweep. It reads the applied state on a worker thread while writes continue, and the event loop then
 * corrects its findings by those writes. So its entry is right for the state that it is applied to.
 */
interface IndexStep {
    /** Runs on a worker thread. Returns how many of the {@code maxWork} units it has used; one is about the reading of a small document. */
    int readStore(StoreView view, int maxWork);

    /** Makes the calls to other arcs that the findings need for global indexes, and then runs {@code onDone}. */
    void callArcs(GlobalEntries entries, Runnable onDone);

    /** {@code changes} has what the leader has logged beyond the view. Returns null if the step must be repeated. */
    Command.@Nullable AdvanceIndexes createCommand(ChangeWatch changes);
}
