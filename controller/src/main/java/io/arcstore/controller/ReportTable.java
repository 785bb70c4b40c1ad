package io.arcstore.controller;

import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.EncodedReport;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.wire.Codec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes have reported during one term of the controller: one entry per member and one per arc. Nothing here
 * is durable, and the next leader learns it again within one report interval.
 */
final class ReportTable {

    /** Rates are measured over at least this long, since reports of changes can follow each other closely. */
    private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final ControllerHost host;
    private final Map<String, NodeEntry> nodes = new HashMap<>();
    private final Map<Long, ArcEntry> arcs = new HashMap<>();
    private final Map<Long, ReplicaStatus> unfoldedDescriptors = new TreeMap<>();
    private final UnplacedArcs unplacedArcs = new UnplacedArcs();

    private int replicationFactor;

    /** Only a later report shows that a replica is still intact after the command has verified it. */
    private long factorChangeNanos;

    ReportTable(ControllerHost host) {
        this.host = host;
    }

    void addReport(EncodedReport encoded) {
        long nowNanos = getNanos();
        NodeReport report = Codec.of(NodeReport.class).decode(encoded.body());
        nodes.put(encoded.nodeId(), new NodeEntry(nowNanos, report));
        for (ReplicaStatus replica : report.ledArcs()) {
            long arcId = replica.arc().id();
            // A child arc can report before its parent has reported the split. It reports again.
            Placement row = host.getTopology().findPlacement(arcId);
            if (row == null) {
                unplacedArcs.addArc(replica.arc());
                replica.lastSplitChildren().forEach(unplacedArcs::addArc);
            }
            if (row == null || replica.arc().revision() < row.arc().revision()) {
                continue;
            }
            if (replica.arc().revision() > row.arc().revision()) {
                unfoldedDescriptors.merge(
                        arcId,
                        replica,
                        (old, added) -> added.arc().revision() > old.arc().revision() ? added : old);
            }
            if (!replica.liveVoters().isEmpty()) {
                arcs.put(arcId, createArcEntry(arcs.get(arcId), replica, nowNanos, encoded.ageNanos()));
            }
        }
    }

    /** Folds the descriptors that are newer than their rows. They stay here until an epoch with them has committed. */
    void foldDescriptors(TopologyDraft draft) {
        Topology topology = draft.getBase();
        unplacedArcs.removePlaced(topology);
        Iterator<ReplicaStatus> replicas = unfoldedDescriptors.values().iterator();
        while (replicas.hasNext() && !draft.isFull()) {
            ReplicaStatus replica = replicas.next();
            if (replica.arc().revision()
                    > topology.getPlacement(replica.arc().id()).arc().revision()) {
                List<Arc> childArcs =
                        findChildArcs(topology.getPlacement(replica.arc().id()), replica);
                if (childArcs != null) {
                    draft.foldDescriptor(replica.arc(), childArcs);
                }
            } else {
                replicas.remove();
            }
        }
    }

    /** Returns the arcs that have reported the fence that their rows still show as pending, and no split. */
    Set<Long> findUnfoldedFences() {
        Topology topology = host.getTopology();
        Set<Long> arcIds = new HashSet<>();
        unfoldedDescriptors.forEach((arcId, replica) -> {
            Placement row = topology.getPlacement(arcId);
            if (row.isFencePending()
                    && replica.arc().fence().equals(row.desiredFence())
                    && replica.arc().splitEpoch() == row.arc().splitEpoch()) {
                arcIds.add(arcId);
            }
        });
        return arcIds;
    }

    /** Returns the recent report of the leader of an arc, if it describes the revision in {@code row}. */
    @Nullable
    ArcEntry findCurrentReport(Placement row) {
        ArcEntry entry = arcs.get(row.arc().id());
        return entry != null
                        && entry.status().arc().revision() == row.arc().revision()
                        && isRecent(entry.receivedNanos())
                ? entry
                : null;
    }

    /** Returns the last report of a leader of each arc, however old, in no particular order. */
    List<ArcEntry> copyArcEntries() {
        return new ArrayList<>(arcs.values());
    }

    /** Returns the arcs with a damaged replica in the last report of any member. */
    Set<Long> findDamagedArcIds() {
        return nodes.values().stream()
                .map(NodeEntry::report)
                .filter(Objects::nonNull)
                .flatMap(report -> report.damagedArcIds().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the last report of a member, however old. */
    @Nullable
    NodeReport findReport(String nodeId) {
        return getNodeEntry(nodeId).report();
    }

    boolean isReachable(String nodeId) {
        NodeEntry entry = getNodeEntry(nodeId);
        return entry.report() != null && isRecent(entry.heardNanos());
    }

    /**
     * Returns whether a move of {@code arc} to {@code targetOwners} only drops owners, and keeps none that is known to be intact. A new owner
     * would get an intact copy.
     */
    boolean dropsLastIntactOwner(Arc arc, List<String> targetOwners) {
        return targetOwners.size() < arc.owners().size()
                && arc.owners().containsAll(targetOwners)
                && targetOwners.stream().noneMatch(nodeId -> isIntact(nodeId, arc.id()));
    }

    /** Returns the time since the last report of a member, or without one, since this table first knew the member. */
    long getSilenceNanos(String nodeId) {
        NodeEntry entry = nodes.get(nodeId);
        return entry == null ? 0 : getNanos() - entry.heardNanos();
    }

    /** Returns whether a member has been silent for {@code minSilenceNanos} and for several report intervals. */
    boolean isDown(String nodeId, long minSilenceNanos) {
        return getSilenceNanos(nodeId) > Math.max(minSilenceNanos, StatusReporter.getMaxReportAgeNanos(host));
    }

    /** Returns whether every member has either reported or been down for {@code minSilenceNanos}. */
    boolean isEveryMemberKnown(long minSilenceNanos) {
        return host.getTopology().getCluster().members().stream()
                .allMatch(member -> findReport(member.id()) != null || isDown(member.id(), minSilenceNanos));
    }

    /** Starts the timers of new members, and drops the entries of removed ones. */
    void updateMembers(Topology topology) {
        if (replicationFactor != topology.getSettings().replicationFactor()) {
            replicationFactor = topology.getSettings().replicationFactor();
            factorChangeNanos = getNanos();
        }
        for (Member member : topology.getCluster().members()) {
            getNodeEntry(member.id());
        }
        topology.getCluster().removedNodeIds().forEach(nodes::remove);
    }

    /** Forgets when the members were heard, after this process has itself been paused and could not hear them. */
    void resetSilence() {
        nodes.clear();
    }

    /** Returns the arcs that were split from {@code row}, or null if those of a lost epoch have not all reported. */
    private @Nullable List<Arc> findChildArcs(Placement row, ReplicaStatus replica) {
        long splitEpoch = replica.arc().splitEpoch();
        if (splitEpoch
                <= (row.split() == null ? row.arc().splitEpoch() : row.split().epoch())) {
            return replica.lastSplitChildren();
        }
        replica.lastSplitChildren().forEach(unplacedArcs::addArc);
        return unplacedArcs.findDescendants(row.arc().extent(), replica.arc().extent());
    }

    private boolean isIntact(String nodeId, long arcId) {
        NodeReport report = findReport(nodeId);
        return report != null
                && isReachable(nodeId)
                && getNodeEntry(nodeId).heardNanos() - factorChangeNanos > 0
                && !report.damagedArcIds().contains(arcId);
    }

    private NodeEntry getNodeEntry(String nodeId) {
        return nodes.computeIfAbsent(nodeId, id -> new NodeEntry(getNanos(), null));
    }

    private boolean isRecent(long nanos) {
        return getNanos() - nanos <= StatusReporter.getMaxReportAgeNanos(host);
    }

    private long getNanos() {
        return host.getScheduler().getNanos();
    }

    private static ArcEntry createArcEntry(
            @Nullable ArcEntry previous, ReplicaStatus status, long nowNanos, long ageNanos) {
        CounterSample sample = new CounterSample(nowNanos - ageNanos, status.readCount(), status.writeCount());
        if (previous == null
                || previous.status().arc().splitEpoch() != status.arc().splitEpoch()) {
            return new ArcEntry(status, nowNanos, sample, 0, 0);
        }
        CounterSample start = previous.windowStart();
        // The counters belong to one replica instance, so a new leader or a restart begins a new window.
        boolean isSameInstance =
                String.valueOf(status.leader()).equals(previous.status().leader())
                        && sample.readCount() >= start.readCount()
                        && sample.writeCount() >= start.writeCount();
        long elapsedNanos = sample.nanos() - start.nanos();
        if (!isSameInstance || elapsedNanos < RATE_WINDOW_NANOS) {
            return new ArcEntry(
                    status,
                    nowNanos,
                    isSameInstance ? start : sample,
                    previous.readsPerSecond(),
                    previous.writesPerSecond());
        }
        double elapsedSeconds = elapsedNanos / 1e9;
        return new ArcEntry(
                status,
                nowNanos,
                sample,
                (sample.readCount() - start.readCount()) / elapsedSeconds,
                (sample.writeCount() - start.writeCount()) / elapsedSeconds);
    }

    /** The last report of a leader that had committed in its term, and the rates of the last complete window. */
    record ArcEntry(
            ReplicaStatus status,
            long receivedNanos,
            CounterSample windowStart,
            double readsPerSecond,
            double writesPerSecond) {}

    record CounterSample(long nanos, long readCount, long writeCount) {}

    private record NodeEntry(long heardNanos, @Nullable NodeReport report) {}
}
