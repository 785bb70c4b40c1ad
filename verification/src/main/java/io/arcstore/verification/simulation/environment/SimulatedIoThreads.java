package io.arcstore.verification.simulation.environment;

import static io.arcstore.verification.simulation.environment.EventQueue.MICROSECOND;

import io.arcstore.node.Node;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ReadCaller;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The threads that offer the requests of clients to the {@link PublishedReader} of one process. Each step of a read is an event of its own.
 * A waiting step can also run in the middle of a task of the event loop: after a publication, or during the change of a document.
 */
public final class SimulatedIoThreads {
    private static final long MAX_STEP_NANOS = 20 * MICROSECOND;
    private static final double STALL_PROBABILITY = 0.15;
    private static final double PREEMPTION_PROBABILITY = 0.3;

    private final Node node;
    private final EventLoop loop;
    private final RandomSource random;
    private final Coverage coverage;
    private final Network network;
    private final List<Step> waitingSteps = new ArrayList<>();

    private boolean isHeld;

    /** Its identity tells whether it has run. */
    private static final class Step {
        final Runnable task;

        Step(Runnable task) {
            this.task = task;
        }
    }

    SimulatedIoThreads(Node node, EventLoop loop, RandomSource random, Network network) {
        this.node = node;
        this.loop = loop;
        this.random = random;
        this.network = network;
        this.coverage = network.environment.coverage();
        // Several publications precede each change, and would otherwise leave few steps for the middle of a batch.
        node.setPreemptionListeners(random.nextBoolean() ? this::preemptLoop : () -> {}, this::preemptLoop);
    }

    /** While the threads are held, reads capture their state, and continue only through {@link #runWaitingSteps}. */
    public void setHeld(boolean shouldHold) {
        isHeld = shouldHold;
        if (!isHeld) {
            List.copyOf(waitingSteps).forEach(this::scheduleStep);
        }
    }

    public int getWaitingStepCount() {
        return waitingSteps.size();
    }

    /** Advances each waiting read by one step. */
    public void runWaitingSteps() {
        List.copyOf(waitingSteps).forEach(this::runStep);
    }

    /** Handles a request as the server does. It is called in a task of the loop. */
    public void serveRequest(Request request, Consumer<Response> responder) {
        node.getPublishedReader().offerRequest(request, new ReadCaller() {
            private boolean isCaptured;

            @Override
            public RequestClass getRequestClass() {
                return ReplyChannel.UNBUFFERED.getRequestClass();
            }

            @Override
            public void postTask(Runnable task) {
                runStep(task);
            }

            @Override
            public void runStep(Runnable task) {
                isCaptured = true;
                Step step = new Step(task);
                waitingSteps.add(step);
                scheduleStep(step);
            }

            @Override
            public void onResponse(Response response) {
                responder.accept(response);
            }

            @Override
            public void onDeclined() {
                coverage.add("captured_reads_declined", isCaptured ? 1 : 0);
                if (isCaptured || isHeld) {
                    // The loop may be in the middle of a task.
                    loop.post(0, () -> node.onRequest(request, responder));
                } else {
                    node.onRequest(request, responder);
                }
            }
        });
    }

    private void scheduleStep(Step step) {
        long maxStallNanos = network.maxIoStallNanos;
        boolean isStalled = maxStallNanos > 0 && random.drawChance(STALL_PROBABILITY);
        loop.post(random.nextLong(isStalled ? maxStallNanos : MAX_STEP_NANOS), () -> {
            if (!isHeld) {
                runStep(step);
            }
        });
    }

    private void runStep(Step step) {
        if (waitingSteps.remove(step)) {
            step.task.run();
        }
    }

    private void preemptLoop() {
        if (!isHeld && !waitingSteps.isEmpty() && random.drawChance(PREEMPTION_PROBABILITY)) {
            do {
                coverage.increment("read_steps_inside_loop_tasks");
                runStep(random.drawElement(waitingSteps));
            } while (!waitingSteps.isEmpty() && random.nextBoolean());
        }
    }
}
