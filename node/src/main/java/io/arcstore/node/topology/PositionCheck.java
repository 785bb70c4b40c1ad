package io.arcstore.node.topology;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.History;
import io.arcstore.node.core.TopologyCache;
import io.arcstore.node.read.ReadBarrier;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.ArcLineage;
import io.arcstore.protocol.ArcPosition;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.SignedPosition;
import io.arcstore.raft.Entry;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftNode;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes clients witnesses against old disks that no epoch reveals.
 *
 * <ol>
 *   <li>Each result names the {@link ArcPosition} of its replica, and the client returns the latest one with its requests.
 *   <li>A replica whose {@link ArcLineage} excludes that position refuses the request. This needs no signature, because it affects only
 *       the sender.
 *   <li>The refused client reports the {@link SignedPosition} of its last write. If the leader lacks it after a read barrier, the write
 *       is lost, and the {@link HistoryGuard} stops the cluster for all clients.
 * </ol>
 */
public final class PositionCheck {
    private static final long VERIFICATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Scheduler scheduler;
    private final TopologyCache topology;
    private final ReplicaRegistry replicas;
    private final ReadConfirmer confirmer;
    private final HistoryGuard guard;

    public PositionCheck(
            Scheduler scheduler,
            TopologyCache topology,
            ReplicaRegistry replicas,
            ReadConfirmer confirmer,
            HistoryGuard guard) {
        this.scheduler = scheduler;
        this.topology = topology;
        this.replicas = replicas;
        this.confirmer = confirmer;
        this.guard = guard;
    }

    /** Returns whether the leader must refuse {@code write} before it proposes it. Other replicas name their leader instead. */
    public boolean refusesWrite(Request.Write write) {
        return refusesWrite(write.arcId(), write.seenPosition());
    }

    /** The same for the part of a transaction in {@code arcId}. */
    public boolean refusesWrite(long arcId, @Nullable ArcPosition seen) {
        ArcReplica replica = seen == null ? null : replicas.find(arcId);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        return seen != null
                && replica != null
                && machine != null
                && replica.getRaft().isLeader()
                && lacksPosition(replica.getRaft(), machine, seen);
    }

    /** The check happens at the response, because a request can wait for the election that starts the new branch. */
    public Consumer<Response> wrapResponder(long arcId, @Nullable ArcPosition seen, Consumer<Response> responder) {
        return topology.isEnabled(Feature.ARC_POSITIONS)
                ? response -> responder.accept(checkResponse(arcId, seen, response))
                : responder;
    }

    public void onReport(Request.ReportPosition report) {
        SignedPosition write = report.write();
        if (report.isVerified()) {
            guard.onLostWrite(write);
            return;
        }
        ArcReplica replica = replicas.find(write.position().arcId());
        if (replica != null && isLostByLeader(replica, write)) {
            confirmer.confirm(new Verification(replica, write));
        }
    }

    private Response checkResponse(long arcId, @Nullable ArcPosition seen, Response response) {
        ArcReplica replica = replicas.find(arcId);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (replica == null
                || machine == null
                || (response instanceof Response.ErrorResponse error && !error.isFinal())) {
            return response;
        }
        if (seen != null && lacksPosition(replica.getRaft(), machine, seen)) {
            return new Response.PositionRefusal(response instanceof Response.WriteResult);
        }
        ArcPosition position = machine.getLineage()
                .createPosition(machine.getArc(), machine.getAppliedTerm(), machine.getAppliedIndex());
        return switch (response) {
            case Response.ReadResult result -> addPosition(result, position);
            case Response.TentativeResult tentative -> tentative.withResult(addPosition(tentative.result(), position));
            case Response.WriteResult result -> {
                History history = topology.get().getHistory();
                yield result.withPosition(new SignedPosition(position, history.epoch(), history.getRecoveryId(), ""));
            }
            default -> response;
        };
    }

    /** A step that a follower has forwarded keeps the position of the leader. */
    private static Response.ReadResult addPosition(Response.ReadResult result, ArcPosition position) {
        return result.position() == null ? result.withPosition(position) : result;
    }

    private boolean isLostByLeader(ArcReplica replica, SignedPosition write) {
        ArcStateMachine machine = replica.findMachine();
        return machine != null
                && replica.getRaft().isEstablishedLeader()
                && lacksPosition(replica.getRaft(), machine, write.position());
    }

    /** Snapshots of machines can lose an entry within a term. A follower that has yet to receive it costs the client a retry. */
    private static boolean lacksPosition(RaftNode raft, ArcStateMachine machine, ArcPosition seen) {
        ArcLineage lineage = machine.getLineage();
        RaftLog log = raft.getLog();
        return lineage.excludesPosition(seen, machine.getAppliedTerm(), machine.getAppliedIndex())
                || (seen.lossStamp() == lineage.lossStamp()
                        && seen.index() > machine.getAppliedIndex()
                        && log.getTerm(seen.index()) != seen.term());
    }

    /** The barrier rules out that the replica is merely deposed or behind. After a failure, the client repeats its report. */
    private final class Verification extends ReadBarrier {
        private final SignedPosition write;

        Verification(ArcReplica replica, SignedPosition write) {
            super(replica, Entry.ALL_KEYS, scheduler.getNanos() + VERIFICATION_TIMEOUT_NANOS);
            this.write = write;
        }

        @Override
        protected void onPassed(ArcStateMachine machine) {
            if (getLeaderTerm() == machine.getAppliedTerm() && isLostByLeader(getReplica(), write)) {
                guard.onLostWrite(write);
            }
        }

        @Override
        protected void onFailed(ErrorCode code, String reason) {}
    }
}
