package io.arcstore.server.security;

import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.CoordinatePattern;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * The positions under the prefixes of a token, and the arcs as that token may see them.
 *
 * <p>A boundary of an arc can be the coordinate of a stored document. One outside the prefixes is rounded down to an anchor,
 * a position that the client can compute from its own prefixes. No permitted position, and no ancestor of one, lies between a
 * boundary and its anchor, so the client routes as with the true boundaries. The rounding depends on nothing but the boundary,
 * so descriptors from different nodes and epochs fit together.
 */
final class PrefixScope {
    /** The extent of every arc that rounds to nothing. It lies above the controller's arc, where no lookup reaches. */
    private static final Extent HIDDEN_EXTENT = new Extent(
            new Interval(
                    Arc.CONTROLLER_EXTENT.interval().end(),
                    Arc.CONTROLLER_EXTENT.interval().end()),
            null);

    private final List<Position> subtrees = new ArrayList<>();

    /** The descendants of these share their encoded segments, but can have any hash. */
    private final List<Position> prefixesAboveRoot = new ArrayList<>();

    private final NavigableSet<Position> anchors = new TreeSet<>(List.of(Position.MIN));
    private final RootDepths rootDepths;

    PrefixScope(List<Coordinate> prefixes, RootDepths allDepths) {
        rootDepths = new RootDepths(allDepths.rules().stream()
                .filter(rule -> prefixes.stream()
                        .anyMatch(prefix -> prefix.segments().getFirst().equals(rule.firstSegment())))
                .toList());
        for (Coordinate prefix : prefixes) {
            Position position = PositionCodec.encode(prefix, rootDepths);
            if (rootDepths.isAboveRoot(prefix)) {
                prefixesAboveRoot.add(position);
                continue;
            }
            subtrees.add(position);
            anchors.add(position.getSubtreeEnd());
            for (int depth = rootDepths.getDepth(prefix);
                    depth < prefix.segments().size();
                    depth++) {
                anchors.add(PositionCodec.truncate(position, depth).getSuccessor());
            }
        }
    }

    /** Returns the depths of the prefixes, without the first segments of other coordinates. */
    RootDepths getRootDepths() {
        return rootDepths;
    }

    /** Returns whether the client can name roots of its own, and so construct one with the hash of a foreign root. */
    boolean permitsAnyHash() {
        return !prefixesAboveRoot.isEmpty();
    }

    /** Returns whether every match of {@code pattern} lies under a prefix above the root depth. */
    boolean permitsInAllRoots(CoordinatePattern pattern) {
        Coordinate literalPrefix = pattern.findLiteralPrefix();
        if (literalPrefix == null) {
            return false;
        }
        return isUnderPrefixAboveRoot(PositionCodec.encode(literalPrefix, rootDepths));
    }

    /** Returns whether {@code pattern} can match a document under a prefix. */
    boolean permitsAnyMatch(CoordinatePattern pattern) {
        return subtrees.stream().anyMatch(pattern::matchesInSubtree)
                || prefixesAboveRoot.stream().anyMatch(pattern::matchesInSubtree);
    }

    /** A scan counts the keys that it skips, so a bound among foreign keys would reveal how many follow it. */
    boolean permitsScanBound(Position bound) {
        return bound.bytes().length <= Position.HASH_BYTES
                || bound.equals(Position.MAX)
                || isUnderPrefixAboveRoot(bound);
    }

    private boolean isUnderPrefixAboveRoot(Position position) {
        return prefixesAboveRoot.stream()
                .anyMatch(prefix -> position.startsWith(prefix.withRootHash(position.getRootHash())));
    }

    /** Nodes track writes and locks by root hash, so permitted segments under another hash would reveal those of another root. */
    boolean permitsAccess(Interval interval) {
        Position start = interval.start();
        return encloses(interval) && PositionCodec.hasOwnHash(start, getRootDepth(start));
    }

    private int getRootDepth(Position position) {
        return rootDepths.rules().isEmpty()
                ? RootDepths.DEFAULT_DEPTH
                : rootDepths.getDepth(PositionCodec.decode(PositionCodec.truncate(position, 1)));
    }

    /** Returns whether {@code interval} lies under one prefix, and has one root hash. */
    boolean encloses(Interval interval) {
        for (Position subtree : subtrees) {
            if (isInSubtree(interval, subtree)) {
                return true;
            }
        }
        for (Position prefix : prefixesAboveRoot) {
            if (isInSubtree(interval, prefix.withRootHash(interval.start().getRootHash()))) {
                return true;
            }
        }
        return false;
    }

    /** Omits a pending split, which has the boundaries of its partitions. */
    Placement redactPlacement(Placement placement) {
        return new Placement(
                placement.updatedEpoch(),
                redactArc(placement.arc()),
                placement.preferredLeader(),
                placement.desiredFence(),
                placement.move(),
                null);
    }

    Arc redactArc(Arc arc) {
        Interval interval = arc.extent().interval();
        Interval rounded = new Interval(roundBoundary(interval.start()), roundBoundary(interval.end()));
        return arc.withExtent(
                rounded.isEmpty()
                        ? HIDDEN_EXTENT
                        : new Extent(rounded, arc.extent().stripe()));
    }

    private Position roundBoundary(Position boundary) {
        if (!boundary.isBefore(Position.MAX) || encloses(new Interval(boundary, boundary))) {
            return boundary;
        }
        Position anchor = Objects.requireNonNull(anchors.floor(boundary));
        long hash = boundary.getRootHash();
        for (Position prefix : prefixesAboveRoot) {
            Position end = prefix.withRootHash(hash).getSubtreeEnd();
            anchor = Position.max(anchor, boundary.isBefore(end) ? Position.fromHash(hash) : end);
        }
        return anchor;
    }

    private static boolean isInSubtree(Interval interval, Position subtree) {
        return interval.start().startsWith(subtree) && interval.end().startsWith(subtree);
    }
}
