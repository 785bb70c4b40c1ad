package io.arcstore.server.restore;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.RestoreTask;
import io.arcstore.routing.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the documents of a source by their prefix, and gives them their positions in the target. */
public final class RestoreMapping {
    private final RestoreTask.Selection selection;
    private final RootDepths rootDepths;

    /** Null if all documents are selected. */
    private final @Nullable Subtrees subtrees;

    private record Subtree(Coordinate coordinate, Position position, boolean spansRoots) {
        static Subtree parse(String text, RootDepths rootDepths) {
            Coordinate coordinate = Coordinate.parseStrictly(text);
            return new Subtree(
                    coordinate, PositionCodec.encode(coordinate, rootDepths), rootDepths.isAboveRoot(coordinate));
        }

        /** Above the root depth, the descendants share the encoded segments, but not the hash. */
        boolean contains(Position other) {
            byte[] bytes = position.bytes();
            return other.bytes().length >= bytes.length
                    && Arrays.equals(
                            other.bytes(), Position.HASH_BYTES, bytes.length, bytes, Position.HASH_BYTES, bytes.length);
        }

        Interval getInterval() {
            return spansRoots ? Interval.ALL : Interval.ofSubtree(position);
        }
    }

    private record Subtrees(Subtree source, Subtree target) {
        boolean isRenaming() {
            return !source.equals(target);
        }
    }

    /** Throws INVALID_REQUEST or INVALID_COORDINATE if {@code selection} cannot be restored. */
    public RestoreMapping(RestoreTask.Selection selection, RootDepths rootDepths) {
        this.selection = selection;
        this.rootDepths = rootDepths;
        this.subtrees = selection.prefix() == null || selection.target() == null
                ? null
                : new Subtrees(
                        Subtree.parse(selection.prefix(), rootDepths), Subtree.parse(selection.target(), rootDepths));
        if (isExact() && (subtrees == null || !preservesOrder())) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "--exact needs --prefix; with --into, each of the two coordinates must lie in one root");
        }
    }

    /** Returns positions that enclose the selected documents. */
    public Interval getSourceInterval() {
        return subtrees == null ? Interval.ALL : subtrees.source().getInterval();
    }

    /** Returns positions that enclose the restored documents. */
    public Interval getTargetInterval() {
        return subtrees == null ? Interval.ALL : subtrees.target().getInterval();
    }

    /** Returns whether a task of {@code phase} compares the source with the cluster, for which its documents must be sorted. */
    public boolean isCompared(RestoreTask.Phase phase) {
        return selection.mode() != RestoreTask.Mode.EMPTY
                && preservesOrder()
                && (phase == RestoreTask.Phase.COMPARE || (phase == RestoreTask.Phase.WRITE && hasPrefix()));
    }

    public boolean hasPrefix() {
        return subtrees != null;
    }

    public boolean isSelected(Position sourcePosition) {
        return subtrees == null || subtrees.source().contains(sourcePosition);
    }

    boolean isExact() {
        return selection.mode() == RestoreTask.Mode.EXACT;
    }

    public boolean isInTarget(Position position) {
        return subtrees == null || subtrees.target().contains(position);
    }

    /** Returns the target of the documents in {@code sourceInterval}, if they are compared. */
    Interval mapInterval(Interval sourceInterval) {
        return subtrees != null && subtrees.isRenaming()
                ? getTargetInterval()
                : sourceInterval.intersect(getTargetInterval());
    }

    /** Throws INVALID_COORDINATE if the new coordinate of {@code document} is too long. */
    StoredDocument mapDocument(StoredDocument document) {
        if (subtrees == null || !subtrees.isRenaming()) {
            return document;
        }
        List<String> segments = PositionCodec.decode(document.position()).segments();
        List<String> mapped = new ArrayList<>(subtrees.target().coordinate().segments());
        mapped.addAll(segments.subList(subtrees.source().coordinate().segments().size(), segments.size()));
        Position position = PositionCodec.encode(new Coordinate(mapped), rootDepths);
        return new StoredDocument(position, document.version(), document.json(), document.expiresAt());
    }

    /** Returns the root of a position of the target, or the target itself if that lies inside the root. */
    public Position findScope(Position position) {
        return subtrees != null && !subtrees.target().spansRoots()
                ? subtrees.target().position()
                : PositionCodec.truncate(position, rootDepths.getDepth(PositionCodec.decode(position)));
    }

    /** Returns the operation that deletes all documents of a result of {@link #findScope}. */
    Operation createScopeDelete(Position scope) {
        Coordinate coordinate = PositionCodec.decode(scope);
        return rootDepths.isAboveRoot(coordinate)
                ? Operation.delete(coordinate.toString())
                : Operation.deleteSubtree(coordinate.toString());
    }

    private boolean preservesOrder() {
        return subtrees == null
                || !subtrees.isRenaming()
                || (!subtrees.source().spansRoots() && !subtrees.target().spansRoots());
    }
}
