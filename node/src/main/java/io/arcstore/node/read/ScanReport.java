package io.arcstore.node.read;

import io.arcstore.model.Arc;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.state.SecondaryIntents;
import io.arcstore.protocol.IntentOverlay;
import io.arcstore.protocol.IntentReport;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.VisibleIntent;
import io.arcstore.protocol.wire.ReplyBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The results of the scans of one partition, and what its transaction rows add to them. {@code intents} is null if that is nothing. */
public record ScanReport(List<ScanResult> results, @Nullable IntentReport intents) {
    public static final ScanReport EMPTY = new ScanReport(List.of(), null);

    /**
     * Adds the overlays to the {@code stored} results.
     *
     * @param limit that of the {@code scans}
     * @param intents all that have existed during the scans, or null if they are unknown
     * @param visibleIntents from before the scans
     */
    public static ScanReport create(
            List<Scan> scans,
            List<ScanResult> stored,
            ScanLimit limit,
            @Nullable List<TransactionRow.Intent> intents,
            List<VisibleIntent> visibleIntents,
            Function<Position, Arc> arcFinder) {
        List<ScanResult> results = new ArrayList<>(stored);
        List<IntentOverlay> overlays = new ArrayList<>();
        if (intents == null) {
            // Any overlay makes the reader validate, and the added intents make that fail.
            overlays.add(new IntentOverlay(0, scans.getFirst().interval(), false, List.of()));
        }
        for (int index = 0; intents != null && !intents.isEmpty() && index < scans.size(); index++) {
            OverlayBuilder builder = new OverlayBuilder(scans.get(index), stored.get(index), intents);
            if (builder.isAffected()) {
                // The last position can have both a stored document and a put.
                OverlayBuilder.Built built = builder.buildOverlay(
                        index,
                        Math.min(
                                limit.stopBytes(),
                                ScanLimit.FULL_REPLY.stopBytes() - ScanLimit.MAX_DOCUMENT_REPLY_BYTES),
                        /* mayDeferPuts= */ limit.maxBytes() < ScanLimit.MAX_DOCUMENT_REPLY_BYTES,
                        arcFinder);
                results.set(index, built.result());
                overlays.add(built.overlay());
            }
        }
        return new ScanReport(
                results,
                overlays.isEmpty() && visibleIntents.isEmpty() ? null : new IntentReport(overlays, visibleIntents));
    }

    /** Returns for each scan the document that the intent with the same index in {@code intentIds} puts at its start. */
    public static ScanReport ofPuts(List<Scan> scans, List<Long> intentIds, SecondaryIntents secondaries) {
        List<ScanResult> results = new ArrayList<>();
        for (int index = 0; index < scans.size(); index++) {
            Position position = scans.get(index).interval().start();
            TransactionRow.Intent intent = secondaries.findIntent(intentIds.get(index));
            List<StoredDocument> documents = new ArrayList<>(1);
            for (Change change : intent == null ? List.<Change>of() : intent.changes()) {
                if (change instanceof Change.Put put && put.position().equals(position)) {
                    documents.add(put.toDocument(0));
                }
            }
            results.add(new ScanResult(documents, false));
        }
        return new ScanReport(results, null);
    }

    public boolean hasOverlay() {
        return intents != null && !intents.overlays().isEmpty();
    }

    public long countBytes() {
        return ReplyBytes.sumResults(results) + (intents == null ? 0 : intents.countBytes());
    }
}
