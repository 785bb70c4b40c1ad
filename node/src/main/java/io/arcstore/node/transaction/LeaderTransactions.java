package io.arcstore.node.transaction;

import io.arcstore.model.Placement;
import io.arcstore.model.Split;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.state.TransactionRows;
import io.arcstore.node.write.Arrival;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** What the leader of one term knows of transactions beyond its log. A failover discards it, which aborts the running attempts. */
final class LeaderTransactions {
    /** A split gets this long to find the arc without an intent. */
    private static final long SPLIT_TRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** An intent whose decider is unavailable blocks every try, so new ones are admitted between two. */
    private static final long SPLIT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(4);

    final CommitServices services;
    final ArcLeader leader;
    final CommitFinisher finisher;
    final IntentResolver resolver;
    final DecisionOrder order;
    final TransactionAdmission admission;
    final RecentFailures recentFailures = new RecentFailures();
    final Map<ExpensivePrepare.Id, ExpensivePrepare> expensivePrepares = new HashMap<>();

    private final Set<RequestId> runningRequestIds = new HashSet<>();
    private long triedSplitEpoch;
    private long splitStartNanos;

    LeaderTransactions(CommitServices services, ArcLeader leader) {
        this.services = services;
        this.leader = leader;
        this.finisher = new CommitFinisher(services, leader, this::submitStep);
        this.order = new DecisionOrder(services.scheduler(), leader.getMachine().getTransactionRows());
        this.admission = new TransactionAdmission(services.scheduler());
        this.resolver = new IntentResolver(services, leader, this::submitStep);
    }

    TransactionRows getRows() {
        return leader.getMachine().getTransactionRows();
    }

    /** Continues with the rows that an earlier leader, or the parent of the arc, has left. */
    void resumeRows() {
        finisher.resumeCommits();
        resolver.watchIntents();
    }

    void addAttempt(long attemptId, RequestId requestId) {
        order.addAttempt(attemptId);
        runningRequestIds.add(requestId);
    }

    void removeAttempt(long attemptId, RequestId requestId) {
        if (order.removeAttempt(attemptId)) {
            runningRequestIds.remove(requestId);
        }
    }

    boolean isAttemptRunning(long attemptId) {
        return order.isRunning(attemptId);
    }

    boolean isRequestRunning(RequestId requestId) {
        return runningRequestIds.contains(requestId);
    }

    /** Returns whether the arc takes no new intent now, so that it can split. */
    boolean isTryingToSplit() {
        Placement placement = leader.getReplica().findPlacement();
        Split split = placement == null ? null : placement.split();
        if (split == null || split.epoch() <= leader.getMachine().getArc().splitEpoch()) {
            return false;
        }
        long nowNanos = services.scheduler().getNanos();
        if (split.epoch() != triedSplitEpoch) {
            triedSplitEpoch = split.epoch();
            splitStartNanos = nowNanos;
        }
        return (nowNanos - splitStartNanos) % SPLIT_PERIOD_NANOS < SPLIT_TRY_NANOS;
    }

    private void submitStep(Consumer<RowStep> action, Consumer<Response> responder) {
        Arrival arrival = Arrival.ofStep(services.scheduler().getNanos(), ReplyChannel.UNBUFFERED);
        leader.submitPart(new RowStep(new StepCall(this, null, arrival, responder), action));
    }
}
