package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.Selection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The scans of one {@link Subring}: one for its own document and one for its descendants, either of which may be absent.
 *
 * <p>The payload of its cursor is one byte that tells whether the own document has been passed, then the position of the
 * last descendant relative to the subring, which is empty before the first.
 */
final class SubringPlan {
    private static final byte BEFORE_OWN_DOCUMENT = 0;
    private static final byte AFTER_OWN_DOCUMENT = 1;

    private final Subring subring;
    private final Position position;
    private final Position resumePosition;
    private final @Nullable Scan ownScan;
    private final @Nullable Scan descendantScan;

    SubringPlan(Coordinate base, Subring subring, RootDepths rootDepths) {
        requireNotNegative("depth", subring.depth());
        requireNotNegative("limit", subring.limit());
        Coordinate coordinate = base.resolve(subring.path());
        this.subring = subring;
        this.position = PositionCodec.encode(coordinate, rootDepths);
        byte[] payload = subring.cursor() == null
                ? new byte[] {BEFORE_OWN_DOCUMENT}
                : CursorCodec.decode(getCursorKind(subring), position, subring.cursor(), 1);
        this.resumePosition = payload.length == 1 ? position : appendSuffix(position, payload);
        this.ownScan = payload[0] == BEFORE_OWN_DOCUMENT ? addSelection(Scan.ofDocument(position)) : null;
        this.descendantScan =
                selectsDescendants(subring) || (subring.depth() > 0 && !rootDepths.isAboveRoot(coordinate))
                        ? createDescendantScan(coordinate, rootDepths)
                        : null;
    }

    static boolean selectsDescendants(Subring subring) {
        return subring.depth() > 0 && subring.limit() > 0;
    }

    Position getPosition() {
        return position;
    }

    void addScans(List<Scan> scans) {
        if (ownScan != null) {
            scans.add(ownScan);
        }
        if (descendantScan != null) {
            scans.add(descendantScan);
        }
    }

    /** Consumes one result for each scan of {@link #addScans}. */
    SubringResult createResult(Iterator<ScanResult> results) {
        ScanResult own = ownScan == null ? null : results.next();
        ScanResult descendants = descendantScan == null ? null : results.next();
        if (own != null && own.documents().isEmpty() && own.count() == 0 && own.hasMore()) {
            // The reply had no room for the own document, which must precede any descendant.
            return createResult(List.of(), 0, encodeCursor(BEFORE_OWN_DOCUMENT, position));
        }
        List<Document> documents = new ArrayList<>(
                1 + (descendants == null ? 0 : descendants.documents().size()));
        if (own != null && !own.documents().isEmpty()) {
            documents.add(new Document(own.documents().get(0)));
        }
        long ownCount = own == null ? 0 : own.count();
        if (descendants == null) {
            return createResult(documents, ownCount, null);
        }
        Position last = resumePosition;

        for (StoredDocument stored : descendants.documents()) {
            documents.add(new Document(stored));
            last = stored.position();
        }
        if (descendants.suspension() != null) {
            last = descendants.suspension().boundary();
        }
        return createResult(
                documents,
                ownCount + descendants.count(),
                descendants.hasMore() ? encodeCursor(AFTER_OWN_DOCUMENT, last) : null);
    }

    private @Nullable Scan createDescendantScan(Coordinate coordinate, RootDepths rootDepths) {
        Position start = subring.after() == null
                ? position.getSuccessor()
                : encodeChild(coordinate, subring.after(), rootDepths).getSubtreeEnd();
        Position end = subring.before() == null
                ? position.getSubtreeEnd()
                : encodeChild(coordinate, subring.before(), rootDepths);
        int maxSegmentCount =
                (int) Math.min((long) coordinate.segments().size() + subring.depth(), Limits.MAX_COORDINATE_SEGMENTS);
        // With a limit of 0, the scan only tells whether the result needs a cursor.
        Scan scan = new Scan(new Interval(start, end), subring.isDescending(), subring.limit(), maxSegmentCount);
        if (!resumePosition.equals(position)) {
            scan = scan.withInterval(
                    scan.continueAfter(resumePosition).interval().intersect(scan.interval()));
        }
        return scan.interval().isEmpty() ? null : addSelection(scan);
    }

    private Scan addSelection(Scan scan) {
        return subring.selection().equals(Selection.ALL) ? scan : scan.withSelection(subring.selection());
    }

    private SubringResult createResult(List<Document> documents, long count, @Nullable String cursor) {
        return new SubringResult(subring.path(), documents, cursor, subring.countsDocuments() ? count : null);
    }

    private String encodeCursor(byte state, Position last) {
        // The copy starts one byte before the suffix, to leave room for the state.
        byte[] payload = Arrays.copyOfRange(last.bytes(), position.bytes().length - 1, last.bytes().length);
        payload[0] = state;
        return CursorCodec.encode(getCursorKind(subring), position, payload);
    }

    private static Position appendSuffix(Position prefix, byte[] payload) {
        ByteBuffer buffer = ByteBuffer.allocate(prefix.bytes().length + payload.length - 1);
        return new Position(
                buffer.put(prefix.bytes()).put(payload, 1, payload.length - 1).array());
    }

    private static Position encodeChild(Coordinate parent, String segment, RootDepths rootDepths) {
        List<String> segments = new ArrayList<>(parent.segments());
        segments.add(segment);
        return PositionCodec.encode(new Coordinate(segments), rootDepths);
    }

    private static CursorCodec.Kind getCursorKind(Subring subring) {
        return subring.isDescending() ? CursorCodec.Kind.DESCENDING : CursorCodec.Kind.ASCENDING;
    }

    private static void requireNotNegative(String name, int value) {
        if (value < 0) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, name + " is " + value + "; expected at least 0");
        }
    }
}
