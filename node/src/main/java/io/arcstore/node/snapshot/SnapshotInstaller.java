package io.arcstore.node.snapshot;

import io.arcstore.model.Interval;
import io.arcstore.model.Placement;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.row.Row;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.lifecycle.PartialSnapshots;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Integrity;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.storage.api.DocumentImport;
import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the state of a replica by a snapshot.
 *
 * <ol>
 *   <li>The documents and rows collect in an import, which a crash discards. The old state stays, since the source may fail or be damaged.
 *   <li>One batch deletes the old state and documents, stores a marker, and prepares the import with the new state. A replica without
 *       documents has stored the marker at the first chunk.
 *   <li>A flush makes that durable. From here on the store completes the installation at a restart, so a crash leaves the old copy or the
 *       new one. Release 0.3.1 finds only the marker, and deletes the documents of the arc. The log stays.
 *   <li>The import is committed, which also stores the new state and deletes the marker.
 *   <li>A second flush makes that durable, and only then does the replica accept entries.
 * </ol>
 */
final class SnapshotInstaller {
    /** Each flush adds a file that has to be compacted, so snapshots that complete within this time share theirs. */
    private static final long GROUPING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final DeferredTask groupTask;
    private final List<Installation> completed = new ArrayList<>();
    private final Set<Long> installingArcIds = new HashSet<>();

    /** A snapshot whose first chunk has arrived. {@code machine} is not yet stored or attached to {@code replica}. */
    record Installation(ArcReplica replica, ArcStateMachine machine, DocumentImport documents, boolean keepsOldState) {
        /** Drops what lies outside the extent of {@code machine}, which can be narrower than that of the source. */
        void appendChunk(ChunkContent content, Runnable onAppended) {
            Interval interval = machine.getArc().extent().interval();
            List<StoredDocument> enclosedDocuments = content.documents().stream()
                    .filter(document -> interval.contains(document.position()))
                    .toList();
            List<Row> enclosedRows = content.rows().stream()
                    .filter(row -> interval.contains(row.key().owner()))
                    .toList();
            Runnable appendDocuments = () -> documents.append(enclosedDocuments, !content.hasMore(), onAppended);
            if (enclosedRows.isEmpty()) {
                appendDocuments.run();
            } else {
                documents.appendRows(
                        enclosedRows, () -> (documents.isOutOfSpace() ? onAppended : appendDocuments).run());
            }
        }
    }

    SnapshotInstaller(NodeContext context, ReplicaRegistry replicas) {
        this.replicas = replicas;
        this.context = context;
        this.groupTask = new DeferredTask(context.scheduler(), GROUPING_DELAY_NANOS, this::installCompleted);
    }

    /** Returns whether a snapshot of the arc is between {@link #addCompleted} and its last step. */
    boolean isInstalling(long arcId) {
        return installingArcIds.contains(arcId);
    }

    boolean isInstallingAny() {
        return !installingArcIds.isEmpty();
    }

    /** Returns null if {@code replica} does not need the snapshot, or cannot take it yet. */
    @Nullable
    Installation beginInstallation(ArcReplica replica, ArcStateMachine machine) {
        narrowToPlacement(replica, machine);
        if (!canInstall(replica, machine)) {
            return null;
        }
        ArcStateMachine oldMachine = replica.findMachine();
        if (oldMachine != null && replica.getIntegrity() != Integrity.INTACT) {
            oldMachine.getDamage().setRebuilding(true);
            replica.restartApplier();
        }
        boolean keepsOldState = oldMachine != null
                || replicas.getRetainedRanges().overlaps(machine.getArc().extent());
        if (!keepsOldState) {
            reserveExtent(replica, machine);
        }
        return new Installation(replica, machine, context.store().startImport(machine.getArc()), keepsOldState);
    }

    void abortInstallation(Installation installation) {
        context.counters().increment(Counter.SNAPSHOTS_ABORTED);
        installation.documents().abort();
        installation.replica().abortSnapshot();
        ArcStateMachine oldMachine = installation.replica().findMachine();
        if (oldMachine != null) {
            oldMachine.getDamage().setRebuilding(false);
            installation.replica().markDirty();
        }
    }

    /** Takes over a snapshot whose documents are all in its import. */
    void addCompleted(Installation installation) {

        installingArcIds.add(installation.replica().getArcId());
        completed.add(installation);
        groupTask.request();
    }

    /** Installs the completed snapshots without waiting for more. */
    void installCompleted() {
        List<Installation> group = new ArrayList<>();
        for (Installation installation : completed) {
            if (!installation.keepsOldState()) {
                prepareImport(installation);
                group.add(installation);
            } else if (canInstall(installation.replica(), installation.machine())) {
                reserveExtent(installation.replica(), installation.machine());
                prepareImport(installation);
                group.add(installation);
            } else {
                installingArcIds.remove(installation.replica().getArcId());
                abortInstallation(installation);
            }
        }
        completed.clear();
        if (!group.isEmpty()) {
            context.store().flush(() -> {
                List<Runnable> lastSteps = new ArrayList<>();
                group.forEach(installation -> commitInstallation(installation, lastSteps));
                context.store().flush(() -> lastSteps.forEach(Runnable::run));
            });
        }
    }

    /**
     * A leader that has lost a split covers child arcs of this node, and may need this replica to commit the entry that narrows it.
     * A frozen replica stores that entry, and then takes a second snapshot.
     */
    private void narrowToPlacement(ArcReplica replica, ArcStateMachine machine) {
        Placement placement = replica.findPlacement();
        if (replica.findMachine() == null
                && placement != null
                && placement.arc().splitEpoch() > machine.getArc().splitEpoch()
                && replicas.isOccupiedByOther(machine.getArc())) {
            machine.freezeWithExtent(placement.arc().extent());
        }
    }

    private boolean canInstall(ArcReplica replica, ArcStateMachine machine) {
        return replica.needsSnapshot(machine.getState()) && !replicas.isOccupiedByOther(machine.getArc());
    }

    private void reserveExtent(ArcReplica replica, ArcStateMachine machine) {
        replica.beginSnapshot(machine.getState());
        PartialSnapshots.storeMarker(context.store(), machine.getArc());
    }

    private void prepareImport(Installation installation) {
        if (installation.replica().isClosed()) {
            return;
        }
        ArcStateMachine machine = installation.machine();
        installation.replica().setInstallingMachine(machine);
        List<StoreOperation.MetadataChange> completion = new ArrayList<>(machine.prepareStore());
        completion.add(PartialSnapshots.createMarkerDeletion(machine.getArc()));
        context.store().add(new StoreOperation.PrepareImport(installation.documents(), completion), 0);
    }

    private void commitInstallation(Installation installation, List<Runnable> lastSteps) {
        ArcReplica replica = installation.replica();
        lastSteps.add(() -> installingArcIds.remove(replica.getArcId()));
        if (replica.isClosed()) {
            abortInstallation(installation);
            return;
        }
        installation.documents().commit();
        lastSteps.add(() -> {
            if (!replica.isClosed()) {
                context.counters().increment(Counter.SNAPSHOTS_INSTALLED);
                replica.completeSnapshot(installation.machine());
            }
        });
    }
}
