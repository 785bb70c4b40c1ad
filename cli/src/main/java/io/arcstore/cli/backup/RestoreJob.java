package io.arcstore.cli.backup;

import io.arcstore.cli.admin.ControllerCalls;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Index;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.RestoreRun;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.RestoreCounts;
import io.arcstore.protocol.RestoreTask;
import io.arcstore.routing.Document;
import io.arcstore.routing.ScanQuery;
import io.arcstore.server.bulk.PartTasks;
import io.arcstore.server.bulk.Retries;
import io.arcstore.server.restore.RestoreMapping;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One restore, from either kind of source. It checks the cluster, reads all that it needs once, and only then writes.
 *
 * <p>While it writes, the topology lists it with the intervals that are complete. An equal command resumes from there, at the same moment. An
 * exact restore starts again instead, because it must also undo the writes since; it skips the roots that are equal anyway.
 *
 * @param restarts whether to ignore an interrupted run
 * @param progressFactory takes the verb of a phase, and returns a receiver of each change of its number of documents
 */
public record RestoreJob(
        ArcstoreClient client,
        RestoreSource source,
        RestoreTask.Selection selection,
        boolean restarts,
        Function<String, LongConsumer> progressFactory) {
    private static final int VERSION_PARALLELISM = 16;

    /** One scan visits the arcs in turn. */
    private static final int SCAN_SEGMENT_COUNT = 16;

    /** {@code counts} omit what an interrupted run has completed. {@code indexes} are those that the restore creates. */
    public record Result(
            long timeMicros,
            RestoreCounts counts,
            boolean isCompared,
            boolean isResumed,
            List<IndexDefinition> indexes) {}

    /** With {@code isDryRun} it changes nothing, and returns what it would do. */
    public Result runRestore(boolean isDryRun) throws IOException {
        Topology topology = RunRecord.commitChange(() -> ControllerCalls.fetchLatestTopology(client));
        RestoreMapping mapping =
                new RestoreMapping(selection, topology.getSettings().rootDepths());
        if (!isDryRun && topology.getCluster().isDraining()) {
            throw new ArcstoreException(
                    ErrorCode.DRAINING, "the cluster is drained, and a restore writes; run 'arcstore resume' first");
        }
        RestoreRun resumed = findInterruptedRun(topology);
        RestoreSource.Description description = source.openSource(resumed == null ? null : resumed.timeMicros());
        if (resumed != null) {
            System.err.println("Resuming an interrupted restore. Pass --restart to begin again.");
        } else if (selection.mode() == RestoreTask.Mode.EMPTY) {
            requireEmptyTarget(mapping);
        }
        requireEqualDepths(description.rootDepths(), topology.getSettings().rootDepths());
        List<IndexDefinition> indexes = mapping.hasPrefix() ? List.of() : listMissingIndexes(description, topology);
        List<Interval> completed = resumed == null ? List.of() : resumed.completed();
        List<Interval> intervals = source.planIntervals(mapping.getSourceInterval(), IntervalSet.copyOf(completed));
        RestoreTask.Phase phase = isDryRun ? RestoreTask.Phase.COMPARE : RestoreTask.Phase.WRITE;
        long previewId = topology.isEnabled(Feature.RESTORE_RUNS) ? RestoreTask.PREVIEW_ID : RestoreRun.NO_ID;
        RestoreCounts counts;
        if (isDryRun) {
            counts = runPhase(phase, intervals, previewId, (_, _) -> {});
        } else {
            // With a prefix, a root can exceed one write, and a new coordinate can be too long.
            if (!source.isVerified() || mapping.hasPrefix()) {
                warnOfNonAtomicRoots(
                        runPhase(RestoreTask.Phase.VERIFY, intervals, previewId, (_, _) -> {}),
                        "Nothing is written yet. Stop the writers of these roots, and repeat the restore if one was still running.");
            }
            // The versions of one cluster only rise, so restoring a prefix of its own needs no new range.
            if (!mapping.hasPrefix() || !description.clusterId().equals(topology.getClusterId())) {
                VersionRange.startNewRange(
                        client, mapping.getTargetInterval(), description.lastVersion(), VERSION_PARALLELISM);
            }
            RestoreRun run = new RestoreRun(
                    RestoreRun.NO_ID,
                    new SecureRandom().nextLong(),
                    computeFingerprint(selection.mode()),
                    selection.target(),
                    description.timeMicros(),
                    completed);
            RunRecord record = RunRecord.beginRun(client, run);
            if (resumed == null && selection.mode() == RestoreTask.Mode.EMPTY) {
                requireStillEmptyTarget(record, mapping);
            }
            counts = writeDocuments(record, intervals, indexes);
        }
        return new Result(
                description.timeMicros(),
                counts,
                selection.mode() == RestoreTask.Mode.EMPTY || mapping.isCompared(phase),
                resumed != null,
                indexes);
    }

    /** Prints a warning that ends with {@code advice}, if {@code counts} has such roots. */
    public static void warnOfNonAtomicRoots(RestoreCounts counts, String advice) {
        if (counts.nonAtomicRootCount() > 0) {
            System.err.println("Warning: " + counts.nonAtomicRootCount()
                    + " roots exceed one write, so their restore is not atomic: "
                    + String.join(", ", counts.nonAtomicRoots())
                    + (counts.nonAtomicRootCount() > counts.nonAtomicRoots().size() ? " and others" : "")
                    + ". " + advice);
        }
    }

    /** An index is built after the documents, which is faster, and which a unique one needs. */
    private RestoreCounts writeDocuments(RunRecord record, List<Interval> intervals, List<IndexDefinition> indexes)
            throws IOException {
        try {
            RefusedRoots refusedRoots = new RefusedRoots(client, source, selection, record.getId());
            RestoreCounts counts = runPhase(RestoreTask.Phase.WRITE, intervals, record.getId(), (task, taskCounts) -> {
                if (taskCounts.refusedRoots().isEmpty()) {
                    record.addCompleted(task.interval());
                } else {
                    refusedRoots.addRoots(task, taskCounts.refusedRoots());
                }
            });
            refusedRoots.restoreRoots();
            for (IndexDefinition index : indexes) {
                long indexId = new SecureRandom().nextLong();
                RunRecord.commitChange(() -> ControllerCalls.callAtLatestEpoch(
                        client,
                        epoch -> new ControllerRequest.CreateIndex(index, indexId, epoch),
                        ControllerResponse.Committed.class));
            }
            record.endRun();
            return counts;
        } catch (IOException | RuntimeException failure) {
            System.err.println("The restore is incomplete. Remove the cause below, then repeat it"
                    + (record.getId() == RestoreRun.NO_ID && selection.mode() == RestoreTask.Mode.EMPTY
                            ? " with --overwrite."
                            : "."));
            throw failure;
        }
    }

    private RestoreCounts runPhase(
            RestoreTask.Phase phase,
            List<Interval> intervals,
            long restoreId,
            BiConsumer<RestoreTask, RestoreCounts> onCompleted)
            throws IOException {
        LongConsumer progress = progressFactory.apply(phase == RestoreTask.Phase.WRITE ? "Restored" : "Verified");
        AtomicReference<RestoreCounts> total = new AtomicReference<>(RestoreCounts.ZERO);
        source.runTasks(
                intervals.stream()
                        .map(interval -> new RestoreTask(selection, phase, interval, restoreId))
                        .toList(),
                new RestoreSource.TaskListener() {
                    @Override
                    public void addDocumentCount(long delta) {
                        progress.accept(delta);
                    }

                    @Override
                    public void completeTask(RestoreTask task, RestoreCounts counts) {
                        total.accumulateAndGet(counts, RestoreCounts::add);
                        onCompleted.accept(task, counts);
                    }
                });
        return Objects.requireNonNull(total.get());
    }

    /** An added {@code --overwrite} continues too, since a later moment would leave the documents that were deleted before it. */
    private @Nullable RestoreRun findInterruptedRun(Topology topology) {
        List<String> fingerprints =
                List.of(computeFingerprint(selection.mode()), computeFingerprint(RestoreTask.Mode.EMPTY));
        return restarts || selection.mode() == RestoreTask.Mode.EXACT
                ? null
                : topology.getCluster().restores().stream()
                        .filter(run -> fingerprints.contains(run.fingerprint()))
                        .findFirst()
                        .orElse(null);
    }

    private String computeFingerprint(RestoreTask.Mode mode) {
        String text = String.join(
                "\n", source.getIdentity(), "/" + selection.prefix(), "/" + selection.target(), mode.name());
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
    }

    /** An earlier run can write until {@code record} has replaced it. A run that stayed listed would be resumed without this check. */
    private void requireStillEmptyTarget(RunRecord record, RestoreMapping mapping) throws IOException {
        try {
            Retries.runStep("the check for an empty target", _ -> {
                requireEmptyTarget(mapping);
                return true;
            });
        } catch (IOException | RuntimeException failure) {
            record.endRun();
            throw failure;
        }
    }

    /** An export above the root depth passes the whole cluster through this process, and a scan cannot name a segment that is a wildcard. */
    private void requireEmptyTarget(RestoreMapping mapping) throws IOException {
        String target = selection.target();
        Consumer<Document> refusal = document -> {
            throw new ArcstoreException(
                    ErrorCode.CONDITION_FAILED,
                    target == null
                            ? "the cluster is not empty: it holds '" + document.getCoordinate()
                                    + "'; restore into a new cluster, or pass --overwrite"
                            : "'" + target + "' is not empty: it holds '" + document.getCoordinate()
                                    + "'; pass --overwrite, --exact or --into");
        };
        if (target != null
                && !target.contains("*")
                && mapping.getTargetInterval().equals(Interval.ALL)
                && client.fetchTopology().isEnabled(Feature.SELECTIONS)) {
            PartTasks.runWithRetries(client, SCAN_SEGMENT_COUNT, SCAN_SEGMENT_COUNT, segment -> {
                client.scan(ScanQuery.of(target + "/**")
                                .withSegment(segment, SCAN_SEGMENT_COUNT)
                                .withLimit(1))
                        .forEach(refusal);
                return segment;
            });
        } else {
            client.export(target, refusal);
        }
    }

    private static List<IndexDefinition> listMissingIndexes(RestoreSource.Description description, Topology topology) {
        List<IndexDefinition> missing = new ArrayList<>();
        for (IndexDefinition index : description.indexes()) {
            Index existing = topology.getCluster().getIndexCatalog().findIndex(index.name());
            if (!topology.isEnabled(Feature.INDEXES)) {
                throw new ArcstoreException(
                        ErrorCode.CONDITION_FAILED,
                        "the source has the index '" + index.name() + "'; finalize the upgrade of this cluster first");
            } else if (existing == null) {
                missing.add(index);
            } else if (!existing.definition().equals(index)) {
                throw new ArcstoreException(
                        ErrorCode.CONDITION_FAILED,
                        "the index '" + index.name()
                                + "' of this cluster differs from that of the source; delete it first");
            }
        }
        return missing;
    }

    /** Another root depth would change which batches and reads of the application are local. */
    private static void requireEqualDepths(RootDepths backup, RootDepths cluster) {
        Stream.concat(backup.rules().stream(), cluster.rules().stream()).forEach(rule -> {
            Coordinate segment = new Coordinate(List.of(rule.firstSegment()));
            if (backup.getDepth(segment) != cluster.getDepth(segment)) {
                throw new ArcstoreException(
                        ErrorCode.CONDITION_FAILED,
                        "the root depth of '" + segment + "' is " + cluster.getDepth(segment)
                                + " in this cluster; the backup needs one created with --root-depth " + segment + "="
                                + backup.getDepth(segment));
            }
        });
    }
}
