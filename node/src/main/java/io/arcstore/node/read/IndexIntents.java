package io.arcstore.node.read;

import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.protocol.IndexScope;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import java.util.ArrayList;
import java.util.List;

/** Translates intents into what they do to the result of the scan of an index. No intent has a patch of an indexed document. */
final class IndexIntents {
    private IndexIntents() {}

    /** Returns {@code intents}, whose changes have entry positions if {@code scan} has an index. {@code stored} is its result. */
    static List<TransactionRow.Intent> translateIntents(
            List<TransactionRow.Intent> intents, Scan scan, ScanResult stored) {
        IndexScope scope = scan.index();
        if (scope != null && scope.definition().scope() == IndexDefinition.Scope.GLOBAL) {
            return List.of();
        } else if (scope == null || intents.isEmpty()) {
            return intents;
        }
        CompiledIndex index = new CompiledIndex(scope.indexId(), scope.definition());
        List<Position> storedOwners = stored.documents().stream()
                .map(document -> scope.getDocumentPosition(document.position()))
                .toList();
        List<TransactionRow.Intent> translated = new ArrayList<>();
        for (TransactionRow.Intent intent : intents) {
            List<Change> changes = new ArrayList<>();
            List<Interval> changed = new ArrayList<>();
            for (Change change : intent.changes()) {
                if (change instanceof Change.DocumentChange document
                        && document.getInterval().overlaps(scan.getDocumentInterval())) {
                    changed.add(document.getInterval());
                    addEntry(document, index, scope, changes);
                }
            }
            IntervalSet changedOwners = IntervalSet.copyOf(changed);
            for (int offset = 0; offset < storedOwners.size() && !changed.isEmpty(); offset++) {
                if (changedOwners.findContaining(storedOwners.get(offset)) != null) {
                    changes.add(new Change.Delete(stored.documents().get(offset).position()));
                }
            }
            translated.add(intent.withChanges(changes));
        }
        return translated;
    }

    private static void addEntry(
            Change.DocumentChange change, CompiledIndex index, IndexScope scope, List<Change> target) {
        if (change instanceof Change.Put put && index.getPattern().matchesPosition(put.position())) {
            byte[] values = index.findValues(put.json());
            if (values != null) {
                target.add(new Change.Put(scope.createPosition(values, put.position()), put.json(), put.expiresAt()));
            }
        }
    }
}
