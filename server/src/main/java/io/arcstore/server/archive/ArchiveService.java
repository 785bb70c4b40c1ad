package io.arcstore.server.archive;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.Manifest;
import io.arcstore.archive.writer.ArchiveCoordinator;
import io.arcstore.archive.writer.ArchiveWorker;
import io.arcstore.archive.writer.FailureLog;
import io.arcstore.model.ArchiveSettings;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.node.Node;
import io.arcstore.protocol.ArchiveLag;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.protocol.ArchiveResponse;
import io.arcstore.protocol.Response;
import io.arcstore.server.net.NodeLoop;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the {@link ArchiveRequest}s of a node, and runs the coordinator while the node leads the controller. Without an archive it has no
 * thread and no timer. Only the event loop calls it, except for {@link #close}.
 */
public final class ArchiveService implements AutoCloseable {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** For each type of request. It bounds the threads and the heap that a stalled destination can hold. */
    private static final int MAX_RUNNING_COUNT = ArchiveWorker.BASE_TASKS_PER_NODE;

    private final Node node;
    private final NodeLoop loop;
    private final NodeArchiveHost host;
    private final Map<Class<?>, Integer> runningCounts = new HashMap<>();
    private volatile @Nullable ArchiveCoordinator coordinator;
    private @Nullable SharedArchive sharedArchive;
    private boolean isPolling;

    public ArchiveService(Node node, NodeLoop loop) {
        this.node = node;
        this.loop = loop;
        this.host = new NodeArchiveHost(node, loop);
    }

    /** Call it once, after the start of the node. */
    public void start() {
        node.getArchiveSource().setHandler((request, _, responder) -> onRequest((ArchiveRequest) request, responder));
        node.addTopologyListener(() -> loop.defer(this::followSettings));
        followSettings();
    }

    /** Call it after the event loop has stopped. */
    @Override
    public void close() {
        stopCoordinator();
        releaseArchive();
    }

    /** Returns null unless this node coordinates an archive. */
    public @Nullable ArchiveLag findLag() {
        ArchiveCoordinator current = coordinator;
        if (current == null) {
            return null;
        }
        ArchiveResponse.Progress progress = current.getProgress();
        ArchiveResponse.BaseSummary base = progress.lastBase();
        return new ArchiveLag(
                progress.lagSeconds(),
                base == null ? null : Math.max(0, Instant.now().getEpochSecond() - base.firstSecond()),
                progress.failure() != null);
    }

    private @Nullable ArchiveSettings findSettings() {
        Topology topology = node.getTopology();
        return topology == null
                ? null
                : topology.getCluster().getChangeConsumers().archive();
    }

    private void followSettings() {
        ArchiveSettings settings = findSettings();
        if (settings == null) {
            stopCoordinator();
            releaseArchive();
            return;
        }
        host.recordIndexes();
        long epoch = Math.max(
                settings.createdEpoch(), host.getTopology().getCluster().getOverrideEpoch());
        ArchiveCoordinator current = coordinator;
        if (!node.getArchiveSource().isCoordinator()) {
            stopCoordinator();
        } else if (current == null || !current.hasSettings(settings, epoch)) {
            stopCoordinator();
            current = new ArchiveCoordinator(host, settings, epoch);
            coordinator = current;
            current.start();
        }
        if (!isPolling) {
            isPolling = true;
            loop.schedule(POLL_INTERVAL_NANOS, () -> {
                isPolling = false;
                followSettings();
            });
        }
    }

    private void stopCoordinator() {
        ArchiveCoordinator current = coordinator;
        if (current != null) {
            current.stop();
            coordinator = null;
        }
    }

    private void releaseArchive() {
        if (sharedArchive != null) {
            Thread.ofPlatform().daemon().name("arcstore-archive-close").start(sharedArchive::close);
            sharedArchive = null;
        }
    }

    private void onRequest(ArchiveRequest request, Consumer<Response> responder) {
        switch (request) {
            case ArchiveRequest.GetArchiveProgress _ -> {
                ArchiveCoordinator current = coordinator;
                responder.accept(
                        current == null
                                ? Response.ErrorResponse.of(ErrorCode.NOT_OWNER, "the node coordinates no archive")
                                : current.getProgress());
            }
            case ArchiveRequest.CheckDestination check ->
                runOnThread(request, () -> checkDestination(check), responder);
            case ArchiveRequest.Task task -> startTask(task, responder);
        }
    }

    private Response checkDestination(ArchiveRequest.CheckDestination check) throws IOException {
        check.location().checkFields();
        try (Archive archive = check.createsArchive()
                ? Archive.createOrOpenArchive(
                        check.location(), host.getTopology().getClusterId())
                : Archive.openArchive(check.location())) {
            archive.checkAccess();
            Manifest manifest = archive.findManifest();
            return new ArchiveResponse.Destination(
                    archive.getArchiveId(), manifest == null ? 0 : manifest.retentionSeconds());
        }
    }

    private void startTask(ArchiveRequest.Task task, Consumer<Response> responder) {
        ArchiveSettings settings = findSettings();
        if (settings == null || settings.createdEpoch() != task.createdEpoch()) {
            responder.accept(createFailure(ErrorCode.UNAVAILABLE, "its topology lacks this archive"));
            return;
        }
        if (sharedArchive == null || !sharedArchive.fitsSettings(settings)) {
            releaseArchive();
            sharedArchive = new SharedArchive(settings);
        }
        SharedArchive archive = sharedArchive;
        runOnThread(
                task,
                () -> new ArchiveResponse.WrittenFiles(ArchiveWorker.runTask(host, archive.openIfAbsent(), task)),
                responder);
    }

    /** Platform threads, because compression and a stalled file system would hold the carriers of the virtual ones. */
    private void runOnThread(ArchiveRequest request, Callable<Response> work, Consumer<Response> responder) {
        if (runningCounts.getOrDefault(request.getClass(), 0) >= MAX_RUNNING_COUNT) {
            responder.accept(createFailure(ErrorCode.OVERLOADED, "earlier writes to the archive have not finished"));
            return;
        }
        runningCounts.merge(request.getClass(), 1, Integer::sum);
        Thread.ofPlatform().daemon().name("arcstore-archive-worker").start(() -> {
            Response response = callWork(work);
            loop.execute(() -> {
                runningCounts.merge(request.getClass(), -1, Integer::sum);
                responder.accept(response);
            });
        });
    }

    private Response callWork(Callable<Response> work) {
        try {
            return work.call();
        } catch (ArcstoreException e) {
            return createFailure(e.getCode(), FailureLog.describeFailure(e));
        } catch (Exception e) {
            return createFailure(ErrorCode.UNAVAILABLE, FailureLog.describeFailure(e));
        }
    }

    private Response createFailure(ErrorCode code, String reason) {
        return Response.ErrorResponse.of(code, "node " + node.getArchiveSource().getNodeId() + ": " + reason);
    }

    /** The archive of the tasks of this node. They share its connections. */
    private static final class SharedArchive {
        private final ArchiveSettings settings;
        private @Nullable Archive archive;
        private boolean isClosed;

        SharedArchive(ArchiveSettings settings) {
            this.settings = settings;
        }

        boolean fitsSettings(ArchiveSettings other) {
            return settings.archiveId() == other.archiveId()
                    && settings.location().equals(other.location());
        }

        synchronized Archive openIfAbsent() throws IOException {
            if (isClosed) {
                throw new IOException("the settings of the archive have changed");
            }
            if (archive == null) {
                archive = Archive.openArchive(settings);
            }
            return archive;
        }

        synchronized void close() {
            isClosed = true;
            if (archive != null) {
                archive.close();
            }
        }
    }
}
