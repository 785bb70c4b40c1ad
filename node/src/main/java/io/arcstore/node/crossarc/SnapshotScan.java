package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.read.OverlayBuilder;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.ChangeHistory;
import io.arcstore.node.state.ChangeHistory.RecentChange;
import io.arcstore.node.state.SecondaryIntents;
import io.arcstore.protocol.PrimarySnapshot;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.VisibleIntent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives what scans of a partition would have returned at the moment of a {@link PrimarySnapshot}. It starts after a read barrier that began
 * after that moment, so the replica has applied every intent and every change that the moment includes. A result then differs from the stored one by:
 *
 * <ul>
 *   <li>The intents that the snapshot lists, which are applied. Another intent of that primary was not visible, since a commit row outlives it.
 *   <li>The transactions that the primary has decided later, and that have already finished here. Their inserts are omitted.
 *   <li>Any other change since the known validation number, and any intent of another primary. Their order relative to the moment is unknown,
 *       so they are a conflict, as is a later transaction that has replaced a document. That concerns only the positions that the result depends on.
 * </ul>
 */
final class SnapshotScan {

    /** A widened limit is a multiple of this, and has at least as many spare documents, for the inserts during the scan. */
    private static final int LIMIT_STEP = 8;

    private final ChangeHistories histories;
    private final ArcStateMachine machine;
    private final Arc primary;
    private final long timeMicros;
    private final long knownNumber;
    private final List<TransactionRow.Intent> visibleIntents = new ArrayList<>();
    private final List<TransactionRow.Intent> foreignIntents = new ArrayList<>();
    private final Map<Long, Long> versionsByIntentId = new HashMap<>();

    /** {@code primary} has the extent that it had in {@code snapshot}. */
    SnapshotScan(
            ChangeHistories histories,
            ArcStateMachine machine,
            Arc primary,
            PrimarySnapshot snapshot,
            long knownNumber) {
        this.histories = histories;
        this.machine = machine;
        this.primary = primary;
        this.timeMicros = snapshot.timeMicros();
        this.knownNumber = knownNumber;
        SecondaryIntents secondaries = machine.getTransactionRows().getSecondaries();
        for (TransactionRow.Intent intent : secondaries.listIntents()) {
            if (!primary.extent().contains(intent.primary())) {
                foreignIntents.add(intent);
            }
        }
        for (VisibleIntent visible :
                secondaries.listIntents().isEmpty() ? List.<VisibleIntent>of() : snapshot.visibleIntents()) {
            TransactionRow.Intent intent = secondaries.findIntent(visible.intentId());
            if (intent != null && versionsByIntentId.put(intent.id(), visible.version()) == null) {
                visibleIntents.add(intent);
            }
        }
    }

    /** Returns {@code scans} with room for the omitted inserts and for the document that proves {@code hasMore}, or null after a conflict. */
    @Nullable
    List<Scan> widenScans(List<Scan> scans) {
        List<RecentChange> changes = findLaterChanges();
        if (changes == null) {
            return null;
        }
        List<Scan> widened = new ArrayList<>(scans.size());
        for (Scan scan : scans) {
            long limit = scan.limit() + 1L;
            for (RecentChange change : changes) {
                limit += change.isInsert() && change.overlaps(scan.interval()) ? 1 : 0;
            }
            if (limit > scan.limit() + 1L
                    || !machine.getTransactionRows()
                            .getSecondaries()
                            .listIntents()
                            .isEmpty()) {
                limit = Math.ceilDiv(limit + LIMIT_STEP, LIMIT_STEP) * LIMIT_STEP;
            }
            widened.add(scan.withLimit((int) Math.min(limit, Integer.MAX_VALUE)));
        }
        return widened;
    }

    /** Returns the results of {@code scans} from {@code stored}, those of {@code widened}, or null after a conflict. */
    @Nullable
    List<ScanResult> deriveResults(List<Scan> scans, List<Scan> widened, List<ScanResult> stored) {
        List<RecentChange> changes = findLaterChanges();
        if (changes == null) {
            return null;
        }
        Set<Position> insertedPositions = new HashSet<>();
        for (RecentChange change : changes) {
            if (change.isInsert()) {
                insertedPositions.add(change.position());
            }
        }
        List<ScanResult> results = new ArrayList<>(scans.size());
        for (int index = 0; index < scans.size(); index++) {
            Scan scan = scans.get(index);
            ScanResult prefix = applyVisibleIntents(widened.get(index), stored.get(index));
            List<StoredDocument> documents = new ArrayList<>(prefix.documents());
            documents.removeIf(document -> insertedPositions.contains(document.position()));
            boolean hasMore = documents.size() > scan.limit();
            Interval dependency = hasMore
                    ? scan.getIntervalThrough(documents.get(scan.limit()).position())
                    : scan.interval();
            if ((!hasMore && prefix.hasMore()) || hasConflict(changes, dependency)) {
                return null;
            }
            results.add(new ScanResult(hasMore ? List.copyOf(documents.subList(0, scan.limit())) : documents, hasMore));
        }
        return results;
    }

    private @Nullable List<RecentChange> findLaterChanges() {
        long currentNumber = machine.getValidationNumber();
        if (currentNumber == knownNumber && machine.findChangeHistory() == null) {
            return List.of();
        }
        ChangeHistory history = histories.acquireHistory(machine, primary);
        return history == null ? null : history.findLaterChanges(timeMicros, knownNumber, currentNumber);
    }

    private ScanResult applyVisibleIntents(Scan scan, ScanResult stored) {
        OverlayBuilder builder = new OverlayBuilder(scan, stored, visibleIntents);
        if (!builder.isAffected()) {
            return stored;
        }
        OverlayBuilder.Built built =
                builder.buildOverlay(0, ScanLimit.FULL_REPLY.stopBytes(), /* mayDeferPuts= */ false, _ -> primary);
        return built.overlay()
                .mergeWith(scan, built.result(), versionsByIntentId)
                .result();
    }

    private boolean hasConflict(List<RecentChange> changes, Interval dependency) {
        for (RecentChange change : changes) {
            if (!change.isInsert() && change.overlaps(dependency)) {
                return true;
            }
        }
        return foreignIntents.stream().anyMatch(intent -> intent.changesInterval(dependency));
    }
}
