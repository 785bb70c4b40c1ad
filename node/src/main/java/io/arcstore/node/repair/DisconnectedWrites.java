package io.arcstore.node.repair;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Placement;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.lifecycle.DurableReplica;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Transactions;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Response;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.LogSlice;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.UnreadableEntryException;
import io.arcstore.storage.api.LogStore;
import io.arcstore.storage.api.SavedFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the readable entries that follow a gap in a damaged log. No replica can apply them, and the next checkpoint deletes them.
 * Their files are pending until an override or the repair of the replicas decides their names. They are never deleted: the owners that
 * repair a replica may have accepted a loss without this node, and the files are then the last copy.
 *
 * <p>An override also saves the open transactions and the logs of the replicas without a state machine, because it may discard them.
 */
final class DisconnectedWrites {
    private static final Logger LOGGER = LoggerFactory.getLogger(DisconnectedWrites.class);
    private static final int MAX_APPEND_BYTES = 1 << 20;
    private static final String REPAIRED_SUFFIX = "-repaired";
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Half of the space that a full disk reserves for the log. Beyond it, the log takes no entries until the save succeeds. */
    private static final long MAX_LOG_GROWTH_BYTES = 8 << 20;

    private final ReplicaRegistry replicas;
    private final LogStore logStore;
    private final SavedFiles files;
    private final NodeContext context;

    private boolean mayHavePendingFiles = true;
    private boolean hasLastSaveFailed;
    private long lastFailureNanos;
    private long writtenBytesAtFirstFailure;

    DisconnectedWrites(NodeContext context, ReplicaRegistry replicas, LogStore logStore, SavedFiles files) {
        this.replicas = replicas;
        this.logStore = logStore;
        this.files = files;
        this.context = context;
    }

    /** Returns false after an I/O error. The log then keeps the entries, since they prevent checkpoints. */
    boolean saveWrites(boolean isPermanent) {
        mayHavePendingFiles = true;
        replicas.listDurableReplicas().forEach(DurableReplica::retainDisconnectedSlices);
        try {
            for (DurableReplica replica : replicas.listDurableReplicas()) {
                saveDisconnectedSlices(replica);
                replica.releaseDisconnectedSlices();
            }
            hasLastSaveFailed = false;
            if (isPermanent) {
                saveUnappliedWrites();
                files.keepPendingFiles(this::getPermanentName);
            }
            return true;
        } catch (IOException failure) {
            LOGGER.error("Cannot save the readable writes after the lost log records.", failure);
            if (!hasLastSaveFailed && hasUnsavedSlices()) {
                hasLastSaveFailed = true;
                writtenBytesAtFirstFailure = logStore.getWrittenBytes();
            }
            lastFailureNanos = context.getNanos();
            return false;
        }
    }

    void runMaintenance() {
        if (!hasUnsavedSlices()) {
            hasLastSaveFailed = false;
        } else if (!hasLastSaveFailed || isRetryDue()) {
            saveWrites(/* isPermanent= */ false);
        }
        limitLogGrowth();

        if (mayHavePendingFiles
                && hasStateOfEachArc()
                && replicas.listDurableReplicas().stream().noneMatch(DurableReplica::hasLostEntries)) {
            mayHavePendingFiles = false;
            try {

                files.keepPendingFiles(name -> {
                    LOGGER.warn(
                            "The log is repaired. The saved file {}{} stays until an operator deletes it.",
                            name,
                            REPAIRED_SUFFIX);
                    return name + REPAIRED_SUFFIX;
                });
            } catch (IOException failure) {
                LOGGER.warn("Cannot keep the pending saved files.", failure);
            }
        }
    }

    private boolean hasStateOfEachArc() {
        return context.topology().get().getPlacements().stream()
                .map(Placement::arc)
                .noneMatch(arc -> arc.owners().contains(context.nodeId()) && findMachine(arc.id()) == null);
    }

    boolean hasUnsavedSlices() {
        return replicas.listDurableReplicas().stream().anyMatch(DurableReplica::hasUnsavedSlices);
    }

    /** While the log takes deletes, an attempt on a critical disk would take their space. A merely full one may need the checkpoint. */
    private boolean isRetryDue() {
        return context.getNanos() - lastFailureNanos >= RETRY_INTERVAL_NANOS
                && (context.log().isRefusingEntries()
                        || !logStore.getDiskSpace().isCritical());
    }

    /** The unsaved slices prevent checkpoints, so only a refusal of further entries bounds the log. */
    private void limitLogGrowth() {
        boolean isRefusing =
                hasLastSaveFailed && logStore.getWrittenBytes() - writtenBytesAtFirstFailure > MAX_LOG_GROWTH_BYTES;
        if (isRefusing && !context.log().isRefusingEntries()) {
            LOGGER.error(
                    "The log has grown by {} bytes since the writes after its gap could not be saved. This node takes no writes"
                            + " until it has saved them. Free space on its disk, or correct the cause of the failure.",
                    MAX_LOG_GROWTH_BYTES);
        }
        context.log().setRefusingEntries(isRefusing);
    }

    /** Like {@link #keepPendingFiles}, but first repeats a failed save. */
    Response saveAndKeepPendingFiles() {
        if (hasUnsavedSlices() && !saveWrites(/* isPermanent= */ false)) {
            return Response.ErrorResponse.of(
                    ErrorCode.UNAVAILABLE,
                    "node " + context.nodeId()
                            + " cannot save the writes after a gap in its log; its server log has the cause");
        }
        return keepPendingFiles();
    }

    Response keepPendingFiles() {
        return DocumentSaver.runFileTask(() -> {
            files.keepPendingFiles(this::getPermanentName);
            return new Response.Done();
        });
    }

    /** Marks the files of a replica that the other owners have repaired. */
    private String getPermanentName(String pendingName) {
        boolean isRepaired = replicas.listDurableReplicas().stream()
                .filter(replica -> !replica.hasLostEntries())
                .map(replica -> replica.getId().arcId())
                .anyMatch(arcId -> MutationSaver.isOwnLogFile(pendingName, arcId) && findMachine(arcId) != null);
        return isRepaired ? pendingName + REPAIRED_SUFFIX : pendingName;
    }

    private void saveUnappliedWrites() throws IOException {
        for (DurableReplica durable : replicas.listDurableReplicas()) {
            ArcStateMachine machine = findMachine(durable.getId().arcId());
            if (machine == null) {
                saveSlices(
                        createSaver(durable.getId().arcId(), MutationSaver.Source.OWN_LOG),
                        durable,
                        durable.listReadableSlices());
            } else {
                createSaver(durable.getId().arcId(), MutationSaver.Source.OPEN_TRANSACTIONS)
                        .saveEarlierMutations(listUnfinishedMutations(machine, durable.getLog()));
            }
        }
    }

    private @Nullable ArcStateMachine findMachine(long arcId) {
        ArcReplica replica = replicas.find(arcId);
        return replica == null ? null : replica.findMachine();
    }

    private MutationSaver createSaver(long arcId, MutationSaver.Source source) {
        ArcStateMachine machine = findMachine(arcId);
        List<Extent> extents = MutationSaver.listExtents(
                arcId,
                machine == null ? null : machine.getArc().extent(),
                context.topology().find());
        return new MutationSaver(
                files, arcId, context.scheduler().getWallClockMillis(), source, extents, /* isPending= */ true);
    }

    /** An unapplied entry can open a transaction too, whose end is lost. */
    private static List<LoggedMutation> listUnfinishedMutations(ArcStateMachine machine, RaftLog log) {
        List<LoggedMutation> mutations = new ArrayList<>();
        LoggedMutation.listOpenWrites(machine).forEach(mutations::addAll);
        for (long index = machine.getAppliedIndex() + 1; index <= log.getLastIndex(); index++) {
            Command command = UnappliedWrites.decodeCommand(log.getEntry(index));
            if (command instanceof Command.BeginTransaction
                    || command instanceof Command.PrepareTransaction
                    || (command instanceof Command.ApplyChangeSet(ChangeSet changeSet)
                            && changeSet.findIntent() != null)) {
                LoggedMutation.listWrites(
                                machine.getArc().id(), log.getPosition(index), command, machine.getTransactions())
                        .forEach(mutations::addAll);
            }
        }
        return mutations;
    }

    /** A node saves before it replays its log, so the state machine and the stored topology can both precede a split. */
    private boolean mayHaveUnappliedSplit(DurableReplica replica) {
        ArcStateMachine machine = findMachine(replica.getId().arcId());
        RaftLog log = replica.getLog();
        long appliedIndex = Math.max(log.getBaseIndex(), machine == null ? 0 : machine.getAppliedIndex());
        try {
            for (long index = appliedIndex + 1; index <= log.getLastIndex(); index++) {
                if (UnappliedWrites.decodeCommand(log.getEntry(index)) instanceof Command.SplitArc) {
                    return true;
                }
            }
            return false;
        } catch (UnreadableEntryException _) {
            return true;
        }
    }

    /** Returns the mutations of {@code command} that can write another arc, whatever the extent of this one is. */
    private static List<Mutation> listCrossArcMutations(@Nullable Command command) {
        return UnappliedWrites.listWrites(command).stream()
                .flatMap(List::stream)
                .filter(mutation -> command instanceof Command.BeginTransaction
                        || (command instanceof Command.PrepareTransaction
                                && mutation.kind() == Mutation.Kind.DELETE_SUBTREE))
                .toList();
    }

    /** A failure leaves no partial file, since the log keeps the slices for the next attempt. */
    private void saveDisconnectedSlices(DurableReplica replica) throws IOException {
        MutationSaver saver = createSaver(replica.getId().arcId(), MutationSaver.Source.OWN_LOG);
        try {
            saveSlices(saver, replica, replica.listDisconnectedSlices());
        } catch (IOException failure) {
            saver.deletePendingFiles();
            throw failure;
        }
    }

    private void saveSlices(MutationSaver saver, DurableReplica replica, List<Supplier<LogSlice>> slices)
            throws IOException {
        if (replica.getId().arcId() == Arc.CONTROLLER_ID || slices.isEmpty()) {
            return;
        }
        boolean isExtentUnknown = !saver.hasExtent() || mayHaveUnappliedSplit(replica);
        Set<Mutation> unordered = Collections.newSetFromMap(new IdentityHashMap<>());
        long arcId = replica.getId().arcId();
        ArcStateMachine machine = findMachine(arcId);
        Transactions transactions = machine == null ? null : machine.getTransactions();
        List<LoggedMutation> newestFirst = new ArrayList<>();
        long byteCount = 0;
        for (int sliceIndex = slices.size() - 1; sliceIndex >= 0; sliceIndex--) {
            LogSlice slice = slices.get(sliceIndex).get();
            long index = slice.getEnd().index();
            for (Entry entry : slice.entries().reversed()) {
                Command command = UnappliedWrites.decodeCommand(entry);
                LoggedMutation.listWrites(arcId, new LogPosition(entry.term(), index--), command, transactions)
                        .reversed()
                        .forEach(write -> newestFirst.addAll(write.reversed()));
                if (isExtentUnknown) {
                    unordered.addAll(listCrossArcMutations(command));
                }
                byteCount += entry.getByteCount();
            }
            if (byteCount >= MAX_APPEND_BYTES || sliceIndex == 0) {
                saver.saveEarlierMutations(
                        newestFirst.reversed(),
                        mutation -> unordered.contains(mutation)
                                || (saver.hasExtent() && saver.mayWriteOtherArc(mutation)));
                unordered.clear();
                newestFirst.clear();
                byteCount = 0;
            }
        }
    }
}
