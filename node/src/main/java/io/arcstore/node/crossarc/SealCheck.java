package io.arcstore.node.crossarc;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.node.read.ReadBarrier;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import java.util.List;
import java.util.function.BiConsumer;

/** Confirms on the local replica of a coordinator arc that it has not invalidated the seals above {@code sealIndex}. */
final class SealCheck extends ReadBarrier {
    private final Position root;
    private final long sealIndex;
    private final BiConsumer<Boolean, List<String>> callback;

    /** {@code callback} gets whether the seals hold, and the nodes that took part. */
    SealCheck(
            ArcReplica coordinatorArc,
            Position root,
            long sealIndex,
            long deadlineNanos,
            BiConsumer<Boolean, List<String>> callback) {
        super(coordinatorArc, root.getRootHash(), deadlineNanos);
        this.root = root;
        this.sealIndex = sealIndex;
        this.callback = callback;
    }

    @Override
    protected void onPassed(ArcStateMachine machine) {
        callback.accept(
                machine.getArc().extent().contains(root) && machine.getLastDecisionIndex() <= sealIndex, getNodes());
    }

    @Override
    protected void onFailed(ErrorCode code, String reason) {
        callback.accept(false, getNodes());
    }
}
