package io.arcstore.node.change;

import io.arcstore.model.Arc;
import io.arcstore.model.Position;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Derives hidden rows from the changes of documents. They reach the store in the same batch as those documents. */
public interface ChangeSetListener {
    /** Returns whether {@link #onEvaluated} needs the document that a write of {@code position} replaces. It runs on any thread. */
    default boolean needsPreviousDocument(Position position) {
        return false;
    }

    /** Returns how many fields {@link #onEvaluated} looks up in the documents at {@code position}. With any, no patch of it is logged. */
    default int countFields(Position position) {
        return 0;
    }

    /**
     * On the leader: passes to {@code rowChanges} what is to be logged with {@code change}, which is no {@link Change.Patch}. It runs
     * on any thread and must have no other effect, since an evaluation can be discarded. It can fail the change with an {@code ArcstoreException}.
     *
     * @param previousJson the replaced document, or null if there is none or {@link #needsPreviousDocument} is false
     */
    default void onEvaluated(
            Change.DocumentChange change, byte @Nullable [] previousJson, Consumer<Change> rowChanges) {}

    /**
     * On every replica: follows the application of {@code changeSet} to {@code arc}, while its batch is still open. Patches are
     * resolved to puts, except for those of documents that this replica has lost.
     */
    default void onApplied(Arc arc, ChangeSet changeSet) {}
}
