package io.arcstore.node.read;

import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The {@link Change.Patch}es of secondary intents that some scans meet first. An intent has one instead of a much larger result, so a read
 * loads its base, which the intent has locked. An {@link OverlayBuilder} ends its overlay before a patch that stays unresolved.
 */
public final class IntentPatches {
    private static final int MAX_PATCHES = 100;

    private final List<Change.Patch> patches = new ArrayList<>();
    private final Map<Position, Change> resultsByPosition = new HashMap<>();

    public IntentPatches(List<Scan> scans, List<TransactionRow.Intent> intents) {
        List<Change.Patch> candidates = new ArrayList<>();
        for (TransactionRow.Intent intent : intents) {
            for (Change change : intent.changes()) {
                if (change instanceof Change.Patch patch) {
                    candidates.add(patch);
                }
            }
        }
        for (Scan scan : candidates.isEmpty() ? List.<Scan>of() : scans) {
            Comparator<Change.Patch> order = Comparator.comparing(Change.Patch::position);
            candidates.stream()
                    .filter(patch -> scan.interval().contains(patch.position())
                            && scan.createFilter().findSkipBoundary(patch.position()) == null)
                    .sorted(scan.isDescending() ? order.reversed() : order)
                    .limit(MAX_PATCHES - patches.size())
                    .forEach(patches::add);
        }
    }

    public boolean isEmpty() {
        return patches.isEmpty();
    }

    public List<Scan> listBaseScans() {
        return patches.stream().map(patch -> Scan.ofDocument(patch.position())).toList();
    }

    /** Takes the results of {@link #listBaseScans}, of which the last may have had no room. It can take long, and may run on any thread. */
    public IntentPatches applyToBases(List<ScanResult> bases) {
        for (int index = 0; index < patches.size(); index++) {
            Change.Patch patch = patches.get(index);
            List<StoredDocument> found = bases.get(index).documents();
            if (!found.isEmpty() && found.getFirst().version() == patch.baseVersion()) {

                resultsByPosition.put(
                        patch.position(), patch.applyToBase(found.getFirst().json()));
            } else if (!bases.get(index).hasMore()) {
                // Either an accepted loss has removed the base, or the intent has ended, and the validation fails.
                resultsByPosition.put(patch.position(), new Change.Delete(patch.position()));
            }
        }
        return this;
    }

    /** Returns {@code intents} with the result of each resolved patch in its place. */
    public List<TransactionRow.Intent> replacePatches(List<TransactionRow.Intent> intents) {
        return resultsByPosition.isEmpty()
                ? intents
                : intents.stream()
                        .map(intent -> intent.withChanges(intent.changes().stream()
                                .map(change -> change instanceof Change.Patch patch
                                        ? resultsByPosition.getOrDefault(patch.position(), patch)
                                        : change)
                                .toList()))
                        .toList();
    }
}
