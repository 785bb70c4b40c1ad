package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.Response.CaptureResult.Snapshot;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.VisibleIntent;
import java.util.List;

/**
 * The state of {@code arc} after the write with {@code lastVersion}, as node {@code nodeId} captured it for a backup.
 *
 * @param visibleIntents its intents that belong to that state, because their primaries had committed
 * @param hasWriteIntent whether it lacks a part of a transaction that other roots may have
 */
public record CapturedArc(
        Arc arc,
        long snapshotId,
        long lastVersion,
        String nodeId,
        List<VisibleIntent> visibleIntents,
        boolean hasWriteIntent) {
    static CapturedArc fromSnapshot(Snapshot snapshot) {
        return new CapturedArc(
                snapshot.arc(),
                snapshot.snapshotId(),
                snapshot.lastVersion(),
                snapshot.nodeId(),
                snapshot.visibleIntents(),
                snapshot.hasWriteIntent());
    }

    Snapshot toSnapshot() {
        return new Snapshot(arc, snapshotId, lastVersion, nodeId, visibleIntents, hasWriteIntent);
    }

    /** Returns the request to {@link #nodeId} for up to {@code limit} documents at the start of {@code interval}. */
    public BackupRequest createRead(Interval interval, int limit) {
        return new BackupRequest.ReadCapturedArc(
                arc.id(),
                snapshotId,
                lastVersion,
                new Scan(interval, false, limit, Limits.MAX_COORDINATE_SEGMENTS),
                visibleIntents);
    }
}
