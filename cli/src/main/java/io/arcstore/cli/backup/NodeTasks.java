package io.arcstore.cli.backup;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.RestoreProgress;
import io.arcstore.protocol.RestoreRequest;
import io.arcstore.protocol.RestoreTask;
import io.arcstore.server.bulk.PartTasks;
import io.arcstore.server.bulk.Retries;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Runs the tasks of one phase on the members of the cluster. Each node has workers in this process, which take the next task from one queue and
 * poll it. A task whose node fails goes back to the queue.
 */
final class NodeTasks {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration QUEUE_POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration NO_NODE_TIMEOUT = Duration.ofMinutes(2);
    private static final int MAX_ATTEMPTS = 10;

    private final ArcstoreClient client;
    private final Function<RestoreTask, RestoreRequest.StartTask> requestFactory;
    private final RestoreSource.TaskListener listener;
    private final BlockingDeque<Attempt> queue = new LinkedBlockingDeque<>();
    private final AtomicInteger remainingCount = new AtomicInteger();
    private volatile long lastAnswerNanos = System.nanoTime();

    private record Attempt(RestoreTask task, int number) {}

    NodeTasks(
            ArcstoreClient client,
            Function<RestoreTask, RestoreRequest.StartTask> requestFactory,
            RestoreSource.TaskListener listener) {
        this.client = client;
        this.requestFactory = requestFactory;
        this.listener = listener;
    }

    void runTasks(List<RestoreTask> tasks, int tasksPerNode) throws IOException {
        tasks.forEach(task -> queue.add(new Attempt(task, 1)));
        remainingCount.set(tasks.size());
        List<Member> members = client.fetchTopology().getCluster().members();
        int workerCount = tasksPerNode * members.size();
        PartTasks.runAll(
                workerCount,
                workerCount,
                index -> runWorker(members.get(index % members.size()).id()));
    }

    private boolean runWorker(String nodeId) throws IOException, InterruptedException {
        long nextTakeNanos = System.nanoTime();
        while (remainingCount.get() > 0) {
            Attempt attempt = System.nanoTime() - nextTakeNanos >= 0 ? queue.poll() : null;
            if (attempt == null) {
                Thread.sleep(QUEUE_POLL_INTERVAL);
            } else {
                long startNanos = System.nanoTime();
                if (!tryTask(nodeId, attempt)) {
                    // A node that has let a call time out would delay each task that it takes.
                    long lostNanos = Math.min(System.nanoTime() - startNanos, CALL_TIMEOUT.toNanos());
                    nextTakeNanos = System.nanoTime() + RETRY_DELAY.toNanos() + 2 * lostNanos;
                }
            }
        }
        return true;
    }

    /** Returns false if it has queued the task again. */
    private boolean tryTask(String nodeId, Attempt attempt) throws IOException {
        RestoreRequest.StartTask start = requestFactory.apply(attempt.task());
        Response response = client.callNode(nodeId, start, CALL_TIMEOUT);
        if (response instanceof Response.ErrorResponse refusal) {
            requeueUnstarted(attempt, refusal);
            return false;
        }
        long reportedCount = 0;
        while (response instanceof RestoreProgress progress && progress.failure() == null) {
            lastAnswerNanos = System.nanoTime();
            listener.addDocumentCount(progress.counts().getDocumentCount() - reportedCount);
            reportedCount = progress.counts().getDocumentCount();
            if (progress.isComplete()) {
                listener.completeTask(attempt.task(), progress.counts());
                remainingCount.decrementAndGet();
                return true;
            }
            response = client.callNode(nodeId, new RestoreRequest.AwaitTask(start.taskId()), CALL_TIMEOUT);
        }
        listener.addDocumentCount(-reportedCount);
        RestoreProgress.Failure failure = response instanceof Response.ErrorResponse error
                ? new RestoreProgress.Failure(error.code(), error.message(), Retries.isTransient(error.code()))
                : Objects.requireNonNull(
                        response.requireType(RestoreProgress.class).failure());
        if (!failure.isTransient() || attempt.number() == MAX_ATTEMPTS) {
            if (failure.code() == null) {
                throw new IOException(failure.message());
            }
            throw new ArcstoreException(failure.code(), failure.message());
        }
        System.err.println("Retrying a task of node " + nodeId + ": " + failure.message());
        queue.addFirst(new Attempt(attempt.task(), attempt.number() + 1));
        return false;
    }

    private void requeueUnstarted(Attempt attempt, Response.ErrorResponse refusal) {
        if (refusal.code() == ErrorCode.OVERLOADED) {
            lastAnswerNanos = System.nanoTime();
        }
        if (!Retries.isTransient(refusal.code()) || System.nanoTime() - lastAnswerNanos > NO_NODE_TIMEOUT.toNanos()) {
            throw new ArcstoreException(refusal.code(), refusal.message());
        }
        queue.addFirst(attempt);
    }
}
