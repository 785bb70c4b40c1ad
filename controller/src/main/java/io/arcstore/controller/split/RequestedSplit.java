package io.arcstore.controller.split;

import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Stripe;
import io.arcstore.model.Topology;
import java.math.BigInteger;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the next step of a split that an operator has asked for. It keeps no state: the operator repeats the request
 * until the topology satisfies it, so a failover of the controller loses nothing.
 */
public final class RequestedSplit {
    private static final int MAX_PARTITION_COUNT = 64;

    /** A proposal also cuts on both sides of the root. */
    public static final int MAX_ARCS_PER_PROPOSAL = MAX_PARTITION_COUNT + 2;

    private final Topology topology;
    private final Coordinate coordinate;
    private final Position position;
    private final Consumer<SplitProposal> proposalConsumer;

    /** Throws {@link ArcstoreException}, as do the methods, if the request cannot be met. */
    public RequestedSplit(Topology topology, String path, Consumer<SplitProposal> proposalConsumer) {
        this.topology = topology;
        this.coordinate = Coordinate.parse(path);
        this.position = PositionCodec.encode(coordinate, topology.getSettings().rootDepths());
        this.proposalConsumer = proposalConsumer;
        if (topology.getSettings().rootDepths().isAboveRoot(coordinate)) {
            throw createError("it is above the root depth, so its children are already spread by hash");
        }
    }

    /** Returns whether the tail of the collection is striped, or else proposes the next step. */
    public boolean advanceToStripes(int stripeCount) {
        requireCount("stripe count", stripeCount, 2, Stripe.MAX_COUNT);
        Interval children = Interval.ofDescendants(position);
        Arc tail = topology.getArcIndex().findOverlapping(children).getLast();
        Stripe stripe = tail.extent().stripe();
        if (stripe == null) {
            Position nextChild = findChildAfter(tail.extent().interval().start());
            proposalConsumer.accept(
                    nextChild == null
                            ? SplitProposal.ofStripes(tail, position, stripeCount)
                            : SplitProposal.ofRanges(tail, position, List.of(nextChild)));
            return false;
        }
        if (stripe.collectionLength() != position.bytes().length || stripe.count() != stripeCount) {
            Position collection = tail.extent().interval().start().getPrefix(stripe.collectionLength());
            throw createError(PositionCodec.decode(collection) + " already has " + stripe.count() + " stripes");
        }
        return true;
    }

    /** Returns whether a partition starts at each of {@code children}, or else proposes the missing cuts. */
    public boolean advanceToBoundaries(List<String> children) {
        requireCount("boundary count", children.size(), 1, MAX_PARTITION_COUNT);
        List<Position> boundaries = children.stream()
                .map(child -> PositionCodec.encode(
                        coordinate.resolve(Coordinate.parse(child).toString()),
                        topology.getSettings().rootDepths()))
                .sorted()
                .toList();
        boolean isComplete = true;
        for (Arc arc : findArcs()) {
            Interval interval = arc.extent().interval();
            List<Position> inside = boundaries.stream()
                    .filter(boundary -> interval.contains(boundary) && !boundary.equals(interval.start()))
                    .toList();
            if (!inside.isEmpty()) {
                proposalConsumer.accept(SplitProposal.ofRanges(arc, position, inside));
                isComplete = false;
            }
        }
        return isComplete;
    }

    /** Returns whether the root has {@code partitionCount} partitions or more, or else has its largest partition divided. */
    public boolean advanceToPartitions(
            int partitionCount, LongFunction<Optional<ArcReport>> reportFinder, RootSplitter splitter) {
        requireCount("partition count", partitionCount, 2, MAX_PARTITION_COUNT);
        Coordinate root = topology.getSettings().rootDepths().getRoot(coordinate);
        if (!root.equals(coordinate)) {
            throw createError("only a whole root, such as " + root + ", can be divided into equal partitions");
        }
        List<Arc> arcs = findArcs();
        if (arcs.size() >= partitionCount) {
            return true;
        }
        List<ArcReport> reports = arcs.stream()
                .flatMap(arc -> reportFinder.apply(arc.id()).stream())
                .filter(report -> report.status().isUsageExact())
                .toList();
        if (reports.size() == arcs.size()) {
            ArcReport largest = Collections.max(
                    reports,
                    Comparator.comparingLong(report -> report.getUsage().documentCount()));
            // Only a report from after the root was given its own arc is certain to count the writes before the
            // request.
            if (!Interval.ofRootHash(position)
                    .encloses(largest.getArc().extent().interval())) {
                proposalConsumer.accept(SplitProposal.ofRanges(largest.getArc(), position, List.of()));
            } else if (largest.getUsage().documentCount() < 2) {
                throw createError(
                        "it has too few documents for " + partitionCount + " partitions; name the boundaries instead");
            } else {
                splitter.proposeEqualPartitions(largest, partitionCount - arcs.size() + 1, proposalConsumer);
            }
        }
        return false;
    }

    /**
     * If {@code boundary} is the end of a child's subtree, returns a child just after it. A split into stripes leaves the arc its
     * first child, so an empty arc that starts between two children must be cut at one first.
     */
    private @Nullable Position findChildAfter(Position boundary) {
        Position child = boundary.getPrefix(Math.max(
                position.bytes().length, PositionCodec.findSegmentEnd(boundary.bytes(), position.bytes().length)));
        if (!boundary.startsWith(position) || !boundary.equals(child.getSubtreeEnd())) {
            return null;
        }
        String segment = PositionCodec.decodeLastSegment(child);
        return PositionCodec.encode(
                coordinate.resolve(computeNextSegment(segment)),
                topology.getSettings().rootDepths());
    }

    /** Numbers have at most 20 digits, so the smallest text segment follows the largest number. */
    private static String computeNextSegment(String segment) {
        if (segment.matches("9{20}")) {
            return " ";
        }
        return segment.matches("[0-9]{1,20}")
                ? new BigInteger(segment).add(BigInteger.ONE).toString()
                : segment + " ";
    }

    private List<Arc> findArcs() {
        return topology.getArcIndex().findOverlapping(Interval.ofSubtree(position));
    }

    private void requireCount(String name, int count, int minCount, int maxCount) {
        if (count < minCount || count > maxCount) {
            throw createError("the " + name + " is " + count + "; expected " + minCount + " to " + maxCount);
        }
    }

    private ArcstoreException createError(String reason) {
        return new ArcstoreException(ErrorCode.INVALID_REQUEST, "cannot split " + coordinate + ": " + reason);
    }
}
