package io.arcstore.node.change;

import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Position;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.store.BufferedRows;

/**
 * The rows of {@link KeyFamily#EXPIRY}, by which a leader finds the documents that are due. Every replica derives them at apply.
 *
 * <p>Invariant: a document with an expiry time has the row of that second, unless {@link ExpiryState#lacksRows}. The converse does not
 * hold: a write that does not read its document leaves a <i>stale</i> row, so the leader checks each row against its document.
 */
public final class ExpiryRows {
    public static final long NO_ROW = Long.MAX_VALUE;

    private static final byte[] EMPTY = {};

    private ExpiryRows() {}

    public static Row createRow(Position position, long expiresAt) {
        return new Row(new RowKey(KeyFamily.EXPIRY, expiresAt, position, EMPTY), EMPTY);
    }

    public static boolean hasExpiryTime(Change change) {
        return change instanceof Change.DocumentChange document && document.expiresAt() != ExpiryTimes.NEVER;
    }

    /** Adds the derived rows of {@code changeSet} to the open batch. Returns the first second of those and of its logged ones, or {@link #NO_ROW}. */
    public static long writeRows(ChangeSet changeSet, BufferedRows rows) {
        long firstSecond = NO_ROW;
        for (Change change : changeSet.changes()) {
            if (change instanceof Change.DocumentChange document && hasExpiryTime(change)) {
                rows.putRow(createRow(document.position(), document.expiresAt()));
                firstSecond = Math.min(firstSecond, document.expiresAt());
            } else if (change instanceof Change.PutRow put && put.key().family() == KeyFamily.EXPIRY) {
                firstSecond = Math.min(firstSecond, put.key().second());
            }
        }
        return firstSecond;
    }
}
