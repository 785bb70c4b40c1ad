package io.arcstore.verification.simulation.checks;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.IdempotencyKey;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Checks that no write passes a successful drain (P4), and that none is accepted on a superseded epoch (P6). */
final class WriteMonitor {
    private static final long POLL_INTERVAL_NANOS = 50 * MILLISECOND;

    private record ClosedFence(long arcId, long epoch) {}

    private final SimulatedCluster cluster;
    /** The writes of which a retry has arrived on a current epoch. */
    private final Set<RequestId> retriedIds = new HashSet<>();

    /** The results of {@link #getResultKey} for the writes of which an attempt that can take effect has arrived on a current epoch. */
    private final Set<Record> admissibleKeys = new HashSet<>();

    /** The requests with each idempotency key of which an attempt that can take effect has arrived on a current epoch. */
    private final Map<IdempotencyKey, Set<RequestId>> admissibleIdsByKey = new HashMap<>();

    private final Set<RequestId> evictedIds = new HashSet<>();

    /** The last version behind each fence, minus the versions that salvage entries have taken. */
    private final Map<ClosedFence, Long> fencedVersions = new HashMap<>();

    /** For each replicated salvage entry that takes a version, whether it is committed. */
    private final Map<Long, Map<LogPosition, Boolean>> salvageEntriesByArcId = new HashMap<>();

    WriteMonitor(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns the check of the response to a request that a node is about to handle. */
    Consumer<Response> observeCall(Request request) {
        if (request instanceof Request.Write write) {
            return observeWrite(write);
        } else if (request instanceof ControllerRequest.Drain drain) {
            return response -> checkDrain(drain.nodeIds(), response);
        }
        return _ -> {};
    }

    /** Checks from now on that all replicas behind one closed fence have the same last version, plus 1 per applied salvage with a loss. */
    void pollFences() {
        if (cluster.getTopology().getCluster().isDraining()) {
            for (String nodeId : cluster.getNodeIds()) {
                cluster.getInspector().listReplicas(nodeId).forEach(this::checkFence);
            }
        }
        cluster.getEnvironment().events().schedule(POLL_INTERVAL_NANOS, this::pollFences);
    }

    void forgetFencedVersions(LongPredicate isDamaged) {
        fencedVersions.keySet().removeIf(fence -> isDamaged.test(fence.arcId()));
    }

    void observeMessage(Envelope envelope) {
        if (envelope.message() instanceof PeerMessage.Consensus(long arcId, RaftMessage.Append append)) {
            long index = append.previousIndex();
            for (Entry entry : append.entries()) {
                index++;
                if (entry.key() == Entry.ALL_KEYS
                        && entry.command().length > 0
                        && Command.CODEC.decode(entry.command()) instanceof Command.RecordSalvage salvage
                        && !salvage.lostIntervals().isEmpty()) {
                    salvageEntriesByArcId
                            .computeIfAbsent(arcId, _ -> new HashMap<>())
                            .putIfAbsent(new LogPosition(entry.term(), index), false);
                }
            }
            if (salvageEntriesByArcId.containsKey(arcId)) {
                ArcReplica leader = cluster.getInspector().findReplica(envelope.senderId(), arcId);
                if (leader != null) {
                    recordCommittedSalvages(leader);
                }
            }
        }
    }

    private Map<LogPosition, Boolean> getSalvageEntries(long arcId) {
        return salvageEntriesByArcId.getOrDefault(arcId, Map.of());
    }

    /** The result outlasts the compaction of the log, and also serves replicas that have installed a snapshot. */
    private void recordCommittedSalvages(ArcReplica replica) {
        RaftLog log = replica.getRaft().getLog();
        for (Map.Entry<LogPosition, Boolean> salvage :
                getSalvageEntries(replica.getArcId()).entrySet()) {
            LogPosition position = salvage.getKey();
            long term = log.getTerm(position.index());
            if (position.index() <= log.getCommitIndex() && term != RaftLog.UNKNOWN_TERM) {
                salvage.setValue(term == position.term());
            }
        }
    }

    private void checkFence(ArcReplica replica) {
        ArcStateMachine machine = replica.findMachine();
        if (machine != null && machine.getArc().fence().isClosed()) {
            recordCommittedSalvages(replica);
            long salvageCount = getSalvageEntries(replica.getArcId()).entrySet().stream()
                    .filter(salvage -> salvage.getValue() && salvage.getKey().index() <= machine.getAppliedIndex())
                    .count();
            ClosedFence fence =
                    new ClosedFence(replica.getArcId(), machine.getArc().fence().epoch());
            long expectedVersion =
                    fencedVersions.computeIfAbsent(fence, _ -> machine.getLastVersion() - salvageCount) + salvageCount;
            if (expectedVersion != machine.getLastVersion()) {
                throw new AssertionError("P4: the last version is " + machine.getLastVersion() + " behind " + fence
                        + "; expected " + expectedVersion + " after " + salvageCount + " salvage entries");
            }
        }
    }

    private Consumer<Response> observeWrite(Request.Write write) {
        Consumer<Response> evictionCounter = response -> countEviction(write, response);
        Placement placement = cluster.getTopology().findPlacement(write.arcId());
        if (placement != null && write.arcEpoch() < placement.arc().getEpoch()) {
            return evictionCounter.andThen(response -> checkStaleWrite(write, placement.arc(), response));
        }
        if (write.canTakeEffect()) {
            admissibleKeys.add(getResultKey(write.id()));
            if (write.id().key() != null) {
                admissibleIdsByKey
                        .computeIfAbsent(write.id().key(), _ -> new HashSet<>())
                        .add(write.id());
            }
        }
        if (write.isRetry()) {
            retriedIds.add(write.id());
        }
        return evictionCounter;
    }

    /** Returns the value under which a later attempt finds the recorded result. */
    private static Record getResultKey(RequestId id) {
        return id.key() == null ? id : id.key();
    }

    private void countEviction(Request.Write write, Response response) {
        if (write.isRetry()
                && response instanceof Response.ErrorResponse errorResponse
                && errorResponse.code() == ErrorCode.STALE_FLOOR
                && evictedIds.add(write.id())) {
            cluster.getEnvironment().coverage().increment("retries_after_eviction");
        }
    }

    private void checkStaleWrite(Request.Write write, Arc arc, Response response) {
        cluster.getEnvironment().coverage().increment("stale_epoch_writes_checked");
        // A first attempt that its retry has overtaken gets the recorded result of that retry. The successor of an
        // attempt that cannot take effect is not marked as a retry.
        boolean mayBeRecorded = (write.isRetry() || !write.canTakeEffect())
                ? admissibleKeys.contains(getResultKey(write.id()))
                : retriedIds.contains(write.id());
        boolean isRepetition = admissibleIdsByKey.getOrDefault(write.id().key(), Set.of()).stream()
                .anyMatch(id -> !id.equals(write.id()));
        if (response instanceof Response.WriteResult && !mayBeRecorded && !isRepetition) {
            throw new AssertionError(
                    "P6: arc " + arc.id() + " was on epoch " + arc.getEpoch() + " and accepted " + write);
        }
    }

    private void checkDrain(List<String> nodeIds, Response response) {
        Topology topology = cluster.getTopology();
        if (!(response instanceof ControllerResponse.FenceProgress progress)
                || !progress.isInForce(nodeIds)
                || !progress.pendingArcIds().isEmpty()
                || progress.epoch() != topology.getEpoch()) {
            return;
        }
        cluster.getEnvironment().coverage().increment("drains_checked");
        for (Placement placement : topology.getPlacements()) {
            Arc arc = placement.arc();
            if (arc.id() != Arc.CONTROLLER_ID
                    && !arc.fence().isClosed()
                    && !Collections.disjoint(placement.getInvolvedNodes(), nodeIds)) {
                throw new AssertionError("P4: the drain of " + nodeIds + " succeeded without a fence in " + placement);
            }
        }
    }
}
