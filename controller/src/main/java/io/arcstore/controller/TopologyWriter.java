package io.arcstore.controller;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Response;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Commits edits of the topology one epoch at a time, during one term of the controller. An edit runs on the latest
 * topology when its turn comes, and the commit is conditional on that epoch, so whatever the edit checked still holds.
 */
final class TopologyWriter {
    /** Further edits are refused with OVERLOADED. */
    private static final int MAX_QUEUED_EDITS = 1024;

    private final ControllerHost host;
    private final long term;
    private final Queue<QueuedEdit> queue = new ArrayDeque<>();
    private boolean isCommitting;

    TopologyWriter(ControllerHost host, long term) {
        this.host = host;
        this.term = term;
    }

    boolean isLeading() {
        return host.getControllerTerm() == term;
    }

    boolean isIdle() {
        return !isCommitting;
    }

    /**
     * Queues an edit, which may refuse by throwing {@link ArcstoreException}. An edit that changes nothing still commits
     * an epoch: only that proves that this node has the latest topology, and that no earlier commit will land later.
     *
     * <p>A refusal is reported only once the cluster state has changed after {@code requestEpoch}, so that no other copy of the request
     * takes effect later. If the commit of that change is not confirmed, the outcome is unknown.
     */
    void submit(
            long requestEpoch,
            Consumer<TopologyDraft> edit,
            LongConsumer onCommitted,
            Consumer<Response.ErrorResponse> onFailed) {
        if (queue.size() >= MAX_QUEUED_EDITS) {
            onFailed.accept(Response.ErrorResponse.of(
                    ErrorCode.OVERLOADED, "the controller has " + queue.size() + " topology changes queued"));
            return;
        }
        queue.add(new QueuedEdit(requestEpoch, edit, onCommitted, onFailed));
        commitQueuedEdits();
    }

    /** Reports {@code refusal} in the way that {@link #submit} reports that of an edit. */
    void submitRefusal(long requestEpoch, ArcstoreException refusal, Consumer<Response.ErrorResponse> onFailed) {
        submit(
                requestEpoch,
                _ -> {
                    throw refusal;
                },
                _ -> {},
                onFailed);
    }

    /** Commits a draft of the latest topology while the writer is idle. Its author repeats what did not commit. */
    void commitIfChanged(TopologyDraft draft) {
        if (!draft.isEmpty()) {
            commit(draft, epoch -> {}, errorResponse -> {});
        }
    }

    /** Returns the latest topology with {@code edit} applied, or throws {@link ArcstoreException}. */
    TopologyDraft createDraft(Consumer<TopologyDraft> edit) {
        if (!isLeading()) {
            throw new ArcstoreException(
                    ErrorCode.NOT_OWNER, "node " + host.getNodeId() + " no longer leads the controller");
        }
        TopologyDraft draft = new TopologyDraft(host.getTopology());
        edit.accept(draft);
        return draft;
    }

    static Response.ErrorResponse toRefusal(ArcstoreException errorResponse) {
        return Response.ErrorResponse.of(errorResponse.getCode(), String.valueOf(errorResponse.getMessage()));
    }

    private void commitQueuedEdits() {
        while (!isCommitting && !queue.isEmpty()) {
            QueuedEdit queued = queue.remove();
            TopologyDraft draft;
            try {
                draft = createDraft(queued.edit());
            } catch (ArcstoreException errorResponse) {
                refuseEdit(queued, toRefusal(errorResponse));
                continue;
            }
            commit(draft, queued.onCommitted(), queued.onFailed());
        }
    }

    private void refuseEdit(QueuedEdit queued, Response.ErrorResponse refusal) {
        boolean isRetried = refusal.code() == ErrorCode.NOT_OWNER || refusal.code() == ErrorCode.UNAVAILABLE;
        if (isRetried || host.getTopology().getCluster().updatedEpoch() > queued.requestEpoch()) {
            queued.onFailed().accept(refusal);
            return;
        }
        TopologyDraft draft = new TopologyDraft(host.getTopology());
        draft.supersedeEarlierRequests();
        commit(draft, _ -> queued.onFailed().accept(refusal), queued.onFailed());
    }

    private void commit(TopologyDraft draft, LongConsumer onCommitted, Consumer<Response.ErrorResponse> onFailed) {
        isCommitting = true;
        host.commit(draft.toDelta(), isCommitted -> {
            isCommitting = false;
            if (isCommitted) {
                onCommitted.accept(draft.getEpoch());
            } else {
                onFailed.accept(Response.ErrorResponse.of(
                        ErrorCode.OUTCOME_UNKNOWN, "the commit of epoch " + draft.getEpoch() + " was not confirmed"));
            }
            commitQueuedEdits();
        });
    }

    private record QueuedEdit(
            long requestEpoch,
            Consumer<TopologyDraft> edit,
            LongConsumer onCommitted,
            Consumer<Response.ErrorResponse> onFailed) {}
}
