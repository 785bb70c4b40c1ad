package io.arcstore.node.change;

import io.arcstore.protocol.Mutation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effects of one request on one root of one arc. The leader has decided everything, so a replica refuses nothing. An empty one
 * only proves, by its commit, that the entries before it are committed and that their leader still led.
 *
 * @param timeMicros exceeds the time of the arc's previous change set, and is at least the wall clock of the leader
 * @param version that of the documents that it stores, or 0 if it changes no document
 * @param changes the net effect: subtree deletes, then at most one change for each position, then rows
 * @param result what a retry of the request gets
 * @param step null unless it belongs to a transaction
 */
public record ChangeSet(
        long timeMicros,
        long version,
        List<Change> changes,
        @Nullable RecordedResult result,
        @Nullable TransactionStep step) {
    public ChangeSet(long timeMicros, long version, List<Change> changes, @Nullable RecordedResult result) {
        this(timeMicros, version, changes, result, null);
    }

    /** Returns whether a page of its root depends on it. */
    public boolean affectsPages() {
        return !changes.isEmpty() || (step != null && step.affectsPages());
    }

    /** Returns the version of its request, given the last version of the arc. A decider need not change a document itself. */
    public long getResultVersion(long lastVersion) {
        if (step != null && step.storedRow() instanceof TransactionRow.Commit commit) {
            return commit.version();
        }
        return version == 0 ? lastVersion : version;
    }

    /** On an arc that records changes, returns the time that all parts of its request share. */
    public long getCommitTimeMicros() {
        return step == null || step.commitTimeMicros() == 0 ? timeMicros : step.commitTimeMicros();
    }

    /** Returns the last version of an arc after this change set. It rises with every change of a document. */
    public long advanceVersion(long lastVersion) {
        return version == 0 ? lastVersion : Math.max(lastVersion + 1, version);
    }

    /** Returns whether applying it needs existing documents. */
    public boolean hasPatch() {
        for (Change change : changes) {
            if (change instanceof Change.Patch) {
                return true;
            }
        }
        return false;
    }

    /** Returns the changes of documents, or those of the intent that it stores, in the form that saved files have. */
    public List<Mutation> listMutations() {
        return toMutations(listOwnOrIntentChanges());
    }

    public List<Change> listOwnOrIntentChanges() {
        TransactionRow.Intent intent = findIntent();
        return intent == null ? changes : intent.changes();
    }

    /** Returns the intent that it stores, or null. */
    public TransactionRow.@Nullable Intent findIntent() {
        return step != null && step.storedRow() instanceof TransactionRow.Intent intent ? intent : null;
    }

    public static List<Mutation> toMutations(List<Change> changes) {
        return changes.stream()
                .<Mutation>mapMulti((change, mutations) -> {
                    switch (change) {
                        case Change.Put put -> mutations.accept(createMutation(Mutation.Kind.PUT, put, put.json()));
                        case Change.Patch patch ->
                            mutations.accept(createMutation(Mutation.Kind.PATCH, patch, patch.mergePatch()));
                        case Change.Delete delete ->
                            mutations.accept(createMutation(Mutation.Kind.DELETE, delete, new byte[0]));
                        case Change.DeleteSubtree delete ->
                            mutations.accept(createMutation(Mutation.Kind.DELETE_SUBTREE, delete, new byte[0]));
                        case Change.PutRow _, Change.DeleteRow _, Change.GlobalEntryChange _ -> {}
                    }
                })
                .toList();
    }

    private static Mutation createMutation(Mutation.Kind kind, Change.DocumentChange change, byte[] json) {
        return new Mutation(kind, change.position(), json, Mutation.ANY_VERSION);
    }

    public ChangeSet withChanges(List<Change> newChanges) {
        return new ChangeSet(timeMicros, version, newChanges, result, step);
    }
}
