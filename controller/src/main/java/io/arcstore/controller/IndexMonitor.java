package io.arcstore.controller;

import io.arcstore.model.Arc;
import io.arcstore.model.Index;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.IndexProgress;
import io.arcstore.protocol.IndexStatus;
import io.arcstore.protocol.Request;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * While an index is being built, polls the members for the progress of their arcs, and records the outcome in the topology. An arc keeps a
 * complete index, and its children inherit it, so the answers need not be of one moment.
 *
 * <p>An arc that accepts a loss can lack the global entries of any other, so all then build those indexes again. The loss can include the arc's
 * knowledge of the index, so the monitor compares the loss stamps of all arcs.
 */
final class IndexMonitor {
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Limits the polls to 250 calls per second. */
    private static final long INTERVAL_PER_MEMBER_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final long LOSS_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ControllerHost host;
    private final Map<String, IndexProgress> progressByNodeId = new TreeMap<>();
    private final Set<String> calledNodeIds = new HashSet<>();
    private long lastPollNanos;
    private boolean hasNewProgress;
    private long checkedEpoch;

    IndexMonitor(ControllerHost host) {
        this.host = host;
        this.lastPollNanos = host.getScheduler().getNanos();
    }

    /** Changes at most one index. */
    void addOutcomes(TopologyDraft draft) {
        Topology topology = draft.getBase();
        List<Index> watched = topology.getCluster().getIndexCatalog().indexes().stream()
                .filter(index -> index.getState() == Index.State.BUILDING
                        || (index.isGlobal() && index.getState() == Index.State.READY))
                .toList();
        if (watched.isEmpty()) {
            progressByNodeId.clear();
            return;
        }
        boolean isChanged = hasNewProgress || topology.getEpoch() != checkedEpoch;
        for (int offset = 0; isChanged && offset < watched.size(); offset++) {
            if (tryAddOutcome(draft, watched.get(offset))) {
                return;
            }
        }
        hasNewProgress = false;
        checkedEpoch = topology.getEpoch();
        pollMembersIfDue(topology, watched.stream().anyMatch(index -> index.getState() == Index.State.BUILDING));
    }

    ControllerResponse.IndexList listIndexes() {
        Topology topology = host.getTopology();
        int arcCount = countDataArcs(topology);
        return new ControllerResponse.IndexList(
                topology.getEpoch(),
                topology.getCluster().getIndexCatalog().indexes().stream()
                        .map(index -> new IndexStatus(
                                index,
                                switch (index.getState()) {
                                    case BUILDING -> countBuiltArcs(collectProgress(topology, index), index);
                                    case READY -> arcCount;
                                    case FAILED -> 0;
                                },
                                arcCount))
                        .toList());
    }

    private boolean tryAddOutcome(TopologyDraft draft, Index index) {
        Topology topology = draft.getBase();
        Collection<IndexProgress.ArcProgress> arcs = collectProgress(topology, index);
        String failure = progressByNodeId.values().stream()
                .flatMap(progress -> progress.failures().stream())
                .filter(reported -> reported.indexId() == index.id())
                .map(IndexProgress.Failure::message)
                .findFirst()
                .orElse(null);
        boolean hasAllArcs = arcs.size() == countDataArcs(topology);
        long lossDigest = hasAllArcs
                ? arcs.stream()
                        .mapToLong(IndexProgress.ArcProgress::lossStamp)
                        .distinct()
                        .sum()
                : index.lossDigest();
        if (failure != null) {
            IndexEdits.failIndex(draft, index, failure);
        } else if (index.isGlobal()
                && (lossDigest != index.lossDigest()
                        || index.buildEpoch() < topology.getCluster().getOverrideEpoch()
                        || arcs.stream().anyMatch(arc -> arc.lostIndexIds().contains(index.id())))) {
            IndexEdits.rebuildIndex(draft, index, lossDigest);
        } else if (index.getState() == Index.State.BUILDING && countBuiltArcs(arcs, index) == countDataArcs(topology)) {
            IndexEdits.completeIndex(draft, index);
        } else {
            return false;
        }
        return true;
    }

    /** Returns one report of each arc that has started the current build of {@code index}. */
    private Collection<IndexProgress.ArcProgress> collectProgress(Topology topology, Index index) {
        Map<Long, IndexProgress.ArcProgress> arcsById = new TreeMap<>();
        for (IndexProgress progress : progressByNodeId.values()) {
            for (IndexProgress.ArcProgress arc : progress.arcs()) {
                Placement placement = topology.findPlacement(arc.arcId());
                // After a split that the topology lacks, the arc speaks for only a part of its positions.
                if (placement != null
                        && arc.arcId() != Arc.CONTROLLER_ID
                        && arc.splitEpoch() <= placement.arc().splitEpoch()
                        && arc.catalogEpoch() >= index.buildEpoch()) {
                    arcsById.merge(
                            arc.arcId(),
                            arc,
                            (first, second) -> first.lossStamp() < second.lossStamp() ? second : first);
                }
            }
        }
        return arcsById.values();
    }

    private static int countBuiltArcs(Collection<IndexProgress.ArcProgress> arcs, Index index) {
        return (int) arcs.stream()
                .filter(arc -> arc.completeIndexIds().contains(index.id()))
                .count();
    }

    private static int countDataArcs(Topology topology) {
        return topology.getPlacements().size() - 1;
    }

    private void pollMembersIfDue(Topology topology, boolean isBuilding) {
        long nowNanos = host.getScheduler().getNanos();
        long intervalNanos =
                INTERVAL_PER_MEMBER_NANOS * topology.getCluster().members().size();
        if (nowNanos - lastPollNanos
                < (isBuilding ? intervalNanos : Math.max(intervalNanos, LOSS_POLL_INTERVAL_NANOS))) {
            return;
        }
        lastPollNanos = nowNanos;
        progressByNodeId.keySet().removeIf(nodeId -> topology.findMember(nodeId) == null);
        for (Member member : topology.getCluster().members()) {
            if (calledNodeIds.add(member.id())) {
                host.call(member.id(), new Request.GetIndexProgress(), CALL_TIMEOUT_NANOS, response -> {
                    calledNodeIds.remove(member.id());
                    if (response instanceof IndexProgress progress) {
                        hasNewProgress |= !progress.equals(progressByNodeId.put(member.id(), progress));
                    } else {
                        progressByNodeId.remove(member.id());
                    }
                });
            }
        }
    }
}
