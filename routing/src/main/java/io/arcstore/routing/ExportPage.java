package io.arcstore.routing;

import io.arcstore.model.Position;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Scan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of an export. It may be empty; the export is complete when {@code cursor} is null. */
public record ExportPage(List<Document> documents, @Nullable String cursor) {
    /** Returns whether this page of an export of the whole cluster is followed by positions before {@code end}. */
    public boolean endsBefore(Position end) {
        return cursor != null
                && new Position(CursorCodec.decode(CursorCodec.Kind.EXPORT, Position.MIN, cursor, Position.HASH_BYTES))
                        .isBefore(end);
    }

    /** Returns whether {@code read} has the form of the reads of an export. A page has a root, and a scan across roots has a selection. */
    public static boolean isExportRead(Request.Read read) {
        if (read.root() != null || read.scans().size() != 1) {
            return false;
        }
        Scan scan = read.scans().get(0);
        return scan.selection() == null && scan.limit() == ExportStep.MAX_DOCUMENTS_PER_SCAN;
    }

    /** Returns the cursor with which an export of the whole cluster continues at {@code start}. */
    public static String createCursor(Position start) {
        return CursorCodec.encode(CursorCodec.Kind.EXPORT, Position.MIN, start.bytes());
    }
}
