package io.arcstore.controller;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.Split;
import io.arcstore.model.Usage;
import io.arcstore.protocol.ReplicaStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** An arc without a log. While a majority is up it executes one placement operation per step: a split, a move, and the fence last. */
final class FakeArc {
    Arc descriptor;
    Usage usage;
    long movedBytes;
    boolean isStalled;
    boolean isLeaderless;
    final Set<String> damagedNodes = new HashSet<>();
    private List<Arc> lastSplitChildren = List.of();

    FakeArc(Arc descriptor, Usage usage) {
        this.descriptor = descriptor;
        this.usage = usage;
    }

    /** Returns the arcs that a split has created. */
    List<FakeArc> executeOperation(Placement row, Set<String> downNodes, boolean isMigrationSuspended) {
        if (isStalled || findLeader(downNodes) == null) {
            return List.of();
        }
        if (row.split() instanceof Split.RangeSplit split && split.epoch() > descriptor.splitEpoch()) {
            return split(split);
        }
        List<String> gainedNodes = row.getTargetOwners().stream()
                .filter(nodeId -> !descriptor.owners().contains(nodeId))
                .toList();
        if (row.move() != null
                && row.move().epoch() > descriptor.moveEpoch()
                && (gainedNodes.isEmpty() || !isMigrationSuspended)
                && gainedNodes.stream().noneMatch(downNodes::contains)) {
            movedBytes += gainedNodes.size() * usage.byteCount();
            descriptor = descriptor.withOwners(row.getTargetOwners(), row.move().epoch());
        } else if (row.isFencePending(descriptor)) {
            descriptor = descriptor.withFence(row.desiredFence());
        }
        return List.of();
    }

    String findLeader(Set<String> downNodes) {
        List<String> liveVoters = getLiveVoters(downNodes);
        return !isLeaderless && liveVoters.size() > descriptor.owners().size() / 2 ? liveVoters.getFirst() : null;
    }

    ReplicaStatus getStatus(String nodeId, Set<String> downNodes, boolean isLeaderHidden) {
        return new ReplicaStatus(
                descriptor,
                lastSplitChildren,
                isLeaderHidden ? null : findLeader(downNodes),
                true,
                usage,
                true,
                isLeaderless ? List.of() : getLiveVoters(downNodes),
                List.of(),
                0,
                0,
                damagedNodes.contains(nodeId),
                false,
                false,
                false,
                false,
                List.of(),
                List.of());
    }

    private List<String> getLiveVoters(Set<String> downNodes) {
        return descriptor.owners().stream()
                .filter(nodeId -> !downNodes.contains(nodeId))
                .toList();
    }

    List<FakeArc> split(Split.RangeSplit split) {
        List<Position> bounds = new ArrayList<>(split.boundaries());
        bounds.addFirst(descriptor.extent().interval().start());
        bounds.addLast(descriptor.extent().interval().end());
        int childArcCount = bounds.size() - 1;
        List<Arc> childArcs = new ArrayList<>();
        for (int index = 0; index < childArcCount; index++) {
            Extent extent = new Extent(new Interval(bounds.get(index), bounds.get(index + 1)), null);
            long childArcId = index == 0 ? descriptor.id() : split.firstArcId() + index - 1;
            childArcs.add(descriptor.createChildArc(childArcId, extent, 2, split.epoch()));
        }
        descriptor = childArcs.removeFirst();
        lastSplitChildren = childArcs;
        usage = new Usage(usage.documentCount() / childArcCount, usage.byteCount() / childArcCount);
        return childArcs.stream().map(childArc -> new FakeArc(childArc, usage)).toList();
    }
}
