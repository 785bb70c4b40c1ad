package io.arcstore.cli.backup;

import io.arcstore.cli.admin.ControllerCalls;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Member;
import io.arcstore.model.RestoreRun;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.server.bulk.PartTasks;
import io.arcstore.server.bulk.Retries;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The {@link RestoreRun} of this process in the topology. On a cluster without them, it records nothing. It is thread-safe. */
final class RunRecord {
    /** Each record is an epoch. */
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration EPOCH_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration EPOCH_POLL_INTERVAL = Duration.ofMillis(10);

    private final ArcstoreClient client;
    private final long id;
    private final IntervalSet completed;
    private long nextRecordNanos = System.nanoTime();

    private RunRecord(ArcstoreClient client, long id, List<Interval> completed) {
        this.client = client;
        this.id = id;
        this.completed = IntervalSet.copyOf(completed);
    }

    /** Adds {@code run} to the topology, which ends the writes of each run that it overlaps. */
    static RunRecord beginRun(ArcstoreClient client, RestoreRun run) throws IOException {
        if (!client.fetchTopology().isEnabled(Feature.RESTORE_RUNS)) {
            return new RunRecord(client, RestoreRun.NO_ID, List.of());
        }
        commitChange(() -> ControllerCalls.callAtLatestEpoch(
                client, epoch -> new ControllerRequest.BeginRestore(run, epoch), ControllerResponse.Committed.class));
        Topology topology = commitChange(() -> ControllerCalls.fetchLatestTopology(client));
        long id = topology.getCluster().restores().stream()
                .filter(listed -> listed.nonce() == run.nonce())
                .findFirst()
                .orElseThrow(RunRecord::createReplacedError)
                .id();
        awaitEpoch(client, topology);
        return new RunRecord(client, id, run.completed());
    }

    long getId() {
        return id;
    }

    /** Records {@code interval} now or with a later one. A failure only makes a resumed restore repeat more. */
    synchronized void addCompleted(Interval interval) {
        completed.add(interval);
        if (id != RestoreRun.NO_ID && System.nanoTime() - nextRecordNanos >= 0) {
            nextRecordNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
            List<Interval> intervals = completed.toList().stream()
                    .limit(RestoreRun.MAX_COMPLETED_INTERVALS)
                    .toList();
            var _ = client.callControllerAsync(
                    new ControllerRequest.RecordRestoreProgress(id, intervals), CALL_TIMEOUT);
        }
    }

    /** Removes the run, after which no abandoned task of it can write. It throws if another restore has replaced the run meanwhile. */
    void endRun() throws IOException {
        if (id == RestoreRun.NO_ID) {
            return;
        }
        if (!commitChange(() -> ControllerCalls.fetchLatestTopology(client))
                .getCluster()
                .hasRestore(id)) {
            throw createReplacedError();
        }
        commitChange(() ->
                ControllerCalls.call(client, new ControllerRequest.EndRestore(id), ControllerResponse.Committed.class));
        awaitEpoch(client, commitChange(() -> ControllerCalls.fetchLatestTopology(client)));
    }

    static <T> T commitChange(Supplier<T> call) throws IOException {
        return Retries.runStep("a call of the controller", _ -> call.get());
    }

    private static ArcstoreException createReplacedError() {
        return new ArcstoreException(
                ErrorCode.CONDITION_FAILED, "another restore of these coordinates has replaced this one");
    }

    /** Waits until each member that answers has the epoch of {@code topology}. */
    private static void awaitEpoch(ArcstoreClient client, Topology topology) throws IOException {
        List<Member> members = topology.getCluster().members();
        long deadlineNanos = System.nanoTime() + EPOCH_TIMEOUT.toNanos();
        Request request = new Request.GetTopology(topology.getEpoch());
        PartTasks.runAll(members.size(), members.size(), index -> {
            while (client.callNode(members.get(index).id(), request, CALL_TIMEOUT)
                            instanceof Response.TopologyResult result
                    && result.delta().epoch() < topology.getEpoch()
                    && System.nanoTime() - deadlineNanos < 0) {
                Thread.sleep(EPOCH_POLL_INTERVAL);
            }
            return index;
        });
    }
}
