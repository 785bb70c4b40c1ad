package io.arcstore.node.change;

import io.arcstore.model.StoredDocument;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.Keyspace;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreView;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Turns each {@link Change.Patch} of a committed entry into the put that it stands for, on a worker thread.
 *
 * <p>A patch stays unresolved if its base is marked as damaged, or was removed by an accepted loss. The leader has decided the
 * outcome, so the replica continues, and a repair replaces the marked document like any other.
 */
public final class PatchResolver {
    private PatchResolver() {}

    /**
     * Nothing may write to the arc until {@code callback} runs. It gets nothing if a base is unreadable but not marked, since that
     * document may yet turn out to be intact.
     */
    public static void resolvePatches(
            ChangeSet changeSet, BufferedStore store, Keyspace keyspace, Consumer<Optional<ChangeSet>> callback) {
        long rootHash = ((Change.DocumentChange) changeSet.changes().getFirst())
                .position()
                .getRootHash();
        store.readRoots(
                keyspace.keyPrefix(),
                new long[] {rootHash},
                DamagedDataException.catchIn(view -> changeSet.withChanges(changeSet.changes().stream()
                        .map(change -> change instanceof Change.Patch patch
                                ? resolvePatch(patch, view, keyspace.keyPrefix())
                                : change)
                        .toList())),
                callback);
    }

    private static Change resolvePatch(Change.Patch patch, StoreView view, int keyPrefix) {
        StoredDocument base;
        try {
            base = view.findDocument(keyPrefix, patch.position());
        } catch (DamagedDataException damage) {
            if (view.findDamagedInterval(keyPrefix, patch.getInterval()) == null) {
                throw damage;
            }
            return patch;
        }
        if (base == null) {
            return patch;
        }
        if (base.version() != patch.baseVersion()) {
            throw new IllegalStateException("the patch of " + patch.position() + " has the base version "
                    + patch.baseVersion() + ", but the document has version " + base.version());
        }
        return patch.applyToBase(base.json());
    }
}
