package io.arcstore.node.topology;

import io.arcstore.node.core.NodeContext;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Asks members for their status, for a {@link RecoveryPoll}. Any of them may be the only witness, so the round waits for each one that
 * exchanges heartbeats with this node. It cannot tell another from a machine without power, and waits until answers have stopped arriving.
 */
final class StatusRound {
    private static final long LATE_CALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final NodeContext context;
    private final Set<String> silentNodeIds;
    private final long intervalNanos;
    private final long idleTimeoutNanos;
    private final BiConsumer<String, Response.NodeStatus> statusListener;
    private final Consumer<Set<String>> onComplete;
    private final Set<String> pendingNodeIds = new TreeSet<>();
    private final Set<String> answeredNodeIds = new TreeSet<>();
    private long lastAnswerNanos;
    private boolean isChecking;
    private boolean isComplete;

    /**
     * @param silentNodeIds the members that an earlier round has awaited in vain, which get only {@code intervalNanos}. This round updates it.
     * @param statusListener also gets the answers that arrive after the end of the round
     */
    StatusRound(
            NodeContext context,
            Set<String> silentNodeIds,
            long intervalNanos,
            long idleTimeoutNanos,
            BiConsumer<String, Response.NodeStatus> statusListener,
            Consumer<Set<String>> onComplete) {
        this.context = context;
        this.silentNodeIds = silentNodeIds;
        this.intervalNanos = intervalNanos;
        this.idleTimeoutNanos = idleTimeoutNanos;
        this.statusListener = statusListener;
        this.onComplete = onComplete;
    }

    void start(Collection<String> nodeIds) {
        lastAnswerNanos = context.getNanos();
        pendingNodeIds.addAll(nodeIds);
        nodeIds.forEach(nodeId -> callMember(nodeId, /* isFirstCall= */ true));
        if (nodeIds.isEmpty()) {
            completeRound();
        }
    }

    private void callMember(String nodeId, boolean isFirstCall) {
        long timeoutNanos = isFirstCall ? intervalNanos : LATE_CALL_TIMEOUT_NANOS;
        long deadlineNanos = context.getNanos() + timeoutNanos;
        context.calls().call(nodeId, new Request.GetNodeStatus(), timeoutNanos, response -> {
            if (response instanceof Response.NodeStatus status) {
                silentNodeIds.remove(nodeId);
                answeredNodeIds.add(nodeId);
                lastAnswerNanos = context.getNanos();
                statusListener.accept(nodeId, status);
                completeMember(nodeId);
            } else if (!isReachable(nodeId) && context.getNanos() - deadlineNanos < 0) {
                // The connection was refused or reset.
                completeMember(nodeId);
            } else if (isFirstCall) {
                awaitLateMember(nodeId);
            }
        });
    }

    private void awaitLateMember(String nodeId) {
        callMember(nodeId, /* isFirstCall= */ false);
        if (!isChecking) {
            isChecking = true;
            checkPendingMembers(0);
        }
    }

    private void completeMember(String nodeId) {
        if (pendingNodeIds.remove(nodeId) && pendingNodeIds.isEmpty()) {
            completeRound();
        }
    }

    private void checkPendingMembers(int checkNumber) {
        if (isComplete) {
            return;
        }
        List<String> reachableNodeIds =
                pendingNodeIds.stream().filter(this::isReachable).toList();
        boolean isIdle = context.getNanos() - lastAnswerNanos >= idleTimeoutNanos;
        if (reachableNodeIds.isEmpty() && (isIdle || silentNodeIds.containsAll(pendingNodeIds))) {
            completeRound();
            return;
        }
        // A call can be lost. The delay doubles, so that the answers to its copies do not fill a slow link.
        if (Integer.bitCount(checkNumber) == 1) {
            reachableNodeIds.forEach(nodeId -> callMember(nodeId, /* isFirstCall= */ false));
        }
        context.scheduler().schedule(intervalNanos, () -> checkPendingMembers(checkNumber + 1));
    }

    private void completeRound() {
        isComplete = true;
        silentNodeIds.addAll(pendingNodeIds);
        pendingNodeIds.clear();
        onComplete.accept(new TreeSet<>(answeredNodeIds));
    }

    private boolean isReachable(String nodeId) {
        return context.peers().getState(nodeId).isReachable();
    }
}
