package io.arcstore.node.transaction;

import io.arcstore.model.Arc;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.core.PeerCalls;
import io.arcstore.node.crossarc.PartitionRouter;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.PartAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the steps of transactions. The router follows leaders and hedges, which costs a busy decider a sixth of its event loop. So a busy node
 * first tries one of two cheaper paths, and uses the router only after a failure. That is safe, because every step may be repeated.
 *
 * <ul>
 *   <li>It calls the believed leader once.
 *   <li>The decider of a split root sends the few steps of one phase to the leader of another partition, as a {@link CommitRequest.StepGroup}. That
 *       adds a hop, but its messages go to few nodes and so share frames, and the partitions divide the calls to the other roots.
 * </ul>
 */
final class StepSender {

    private static final double MIN_BUSY_UTILIZATION = 0.5;
    private static final long FIRST_TRY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    /** A group is answered as a whole, so one step that waits for a lock delays the votes of the others. */
    private static final int MAX_GROUP_STEPS = 4;

    private final NodeContext context;
    private final PartitionRouter router;

    /** The steps of the running {@link #sendTogether}, or null. */
    private @Nullable List<FirstTry> collectedSteps;

    private record StepToSend(
            PartAddress address,
            long byteCount,
            Function<Arc, @Nullable CommitRequest> requestFactory,
            Consumer<Response> callback) {}

    private record FirstTry(StepToSend step, Arc arc, CommitRequest request) {}

    StepSender(NodeContext context, PartitionRouter router) {
        this.context = context;
        this.router = router;
    }

    /** Has the contract of {@link PartitionRouter#callPart}. */
    void sendStep(
            PartAddress address,
            long byteCount,
            Function<Arc, @Nullable CommitRequest> requestFactory,
            Consumer<Response> callback) {
        StepToSend step = new StepToSend(address, byteCount, requestFactory, callback);
        Arc arc = isBusy() && address.stripeIndex() == null ? router.findArc(address.position()) : null;
        CommitRequest request = arc == null ? null : requestFactory.apply(arc);
        if (arc == null || request == null || !PeerCalls.isSmallStep(request)) {
            routeStep(step);
        } else if (collectedSteps != null) {
            collectedSteps.add(new FirstTry(step, arc, request));
        } else {
            callLeader(new FirstTry(step, arc, request));
        }
    }

    /** Runs {@code sender}, whose steps of one transaction may form a group. Its decider is in the root {@code rootHash}. */
    void sendTogether(long rootHash, Runnable sender) {
        if (!isBusy() || collectedSteps != null) {
            sender.run();
            return;
        }
        List<FirstTry> steps = new ArrayList<>(2);
        collectedSteps = steps;
        sender.run();
        collectedSteps = null;
        FirstTry receiver = null;
        boolean canGroup = steps.size() > 1 && steps.size() <= MAX_GROUP_STEPS;
        for (FirstTry step : steps) {
            canGroup &= !(step.request() instanceof CommitRequest.Prepare prepare && prepare.hasResults());
            if (receiver == null && step.request().address().position().getRootHash() == rootHash) {
                receiver = step;
            }
        }
        String leaderId = canGroup && receiver != null ? router.findLeaderId(receiver.arc()) : null;
        if (receiver == null || leaderId == null || leaderId.equals(context.nodeId())) {
            steps.forEach(this::callLeader);
        } else {
            sendGroup(leaderId, receiver.request(), steps);
        }
    }

    /** Sends the steps of {@code group} for its decider. One whose arc has been split gets a refusal. */
    void forwardGroup(CommitRequest.StepGroup group, Consumer<Response> responder) {
        context.counters().increment(Counter.FORWARDED_STEP_GROUPS);
        Response[] responses = new Response[group.steps().size()];
        int[] remainingCount = {responses.length};
        for (int index = 0; index < responses.length; index++) {
            int stepIndex = index;
            CommitRequest step = group.steps().get(index);
            sendStep(step.address(), 0, arc -> arc.id() == step.arcId() ? step : null, response -> {
                responses[stepIndex] = response;
                if (--remainingCount[0] == 0) {
                    responder.accept(new CommitResponse.GroupResponses(Arrays.asList(responses)));
                }
            });
        }
    }

    private boolean isBusy() {
        return context.scheduler().getUtilization() >= MIN_BUSY_UTILIZATION;
    }

    private void sendGroup(String leaderId, CommitRequest ownStep, List<FirstTry> steps) {
        List<CommitRequest> requests = new ArrayList<>(steps.size());
        steps.forEach(step -> requests.add(step.request()));
        CommitRequest group = new CommitRequest.StepGroup(ownStep.arcId(), ownStep.address(), requests);
        context.calls().call(leaderId, group, FIRST_TRY_TIMEOUT_NANOS, response -> {
            for (int index = 0; index < steps.size(); index++) {
                completeFirstTry(
                        steps.get(index),
                        response instanceof CommitResponse.GroupResponses(List<Response> responses)
                                ? responses.get(index)
                                : response);
            }
        });
    }

    private void callLeader(FirstTry first) {
        String leaderId = router.findLeaderId(first.arc());
        if (leaderId == null) {
            routeStep(first.step());
        } else {
            context.calls()
                    .call(
                            leaderId,
                            first.request(),
                            FIRST_TRY_TIMEOUT_NANOS,
                            response -> completeFirstTry(first, response));
        }
    }

    private void completeFirstTry(FirstTry first, Response response) {
        if (response instanceof Response.ErrorResponse) {
            routeStep(first.step());
        } else if (response instanceof CommitResponse.Relayed relayed) {
            // The next step takes the router, which decides between the follower and its leader.
            router.forgetLeader(first.arc());
            first.step().callback().accept(relayed.response());
        } else {
            first.step().callback().accept(response);
        }
    }

    private void routeStep(StepToSend step) {
        router.callPart(step.address(), step.byteCount(), step.requestFactory()::apply, step.callback());
    }
}
