package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Feature;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.read.BoundedScan;
import io.arcstore.node.read.IntentPatches;
import io.arcstore.node.read.ReadBarrier;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.read.ScanReport;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.SecondaryIntents;
import io.arcstore.protocol.ArcPosition;
import io.arcstore.protocol.CapturedIntents;
import io.arcstore.protocol.PartitionRequest.ReadPartition;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.PartitionWitness;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.VisibleIntent;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the part of one partition in a cross-arc read. */
final class PartitionReader {
    /** Each holds up to two large documents without a reservation. */
    private static final int MAX_PATCHING_READS = 2;

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final ErrorResponses errorResponses;
    private final ReadConfirmer confirmer;
    private final ArcScanner scanner;
    private final CommitPauses commitPauses;
    private final StepForwarder forwarder;
    private final SnapshotRead.Services snapshotServices;
    private final ValidationCache validations = new ValidationCache();
    private final List<PendingRead> patchingReads = new ArrayList<>();

    /** What a read takes from its partition before its scans. */
    private record ScannedState(
            long validationNumber,
            SecondaryIntents.View view,
            List<VisibleIntent> visibleIntents,
            IntentPatches patches) {}

    PartitionReader(NodeContext context, ReplicaRegistry replicas, ReadConfirmer confirmer, ArcScanner scanner) {
        this.context = context;
        this.replicas = replicas;
        this.errorResponses = new ErrorResponses(context, replicas);
        this.confirmer = confirmer;
        this.scanner = scanner;
        this.commitPauses = new CommitPauses(context.scheduler());
        this.snapshotServices =
                new SnapshotRead.Services(context, errorResponses, scanner, new ChangeHistories(context.scheduler()));
        this.forwarder = new StepForwarder(
                context.scheduler(),
                context.calls(),
                context.counters(),
                scanner.getMemory().getSmallBytes());
    }

    /** A read without scans includes every committed write to its root. */
    void onRead(ReadPartition read, ReplyChannel channel, Consumer<Response> responder) {
        context.counters().increment(Counter.READS);
        ArcReplica replica = replicas.find(read.arcId());
        if (replica == null) {
            responder.accept(errorResponses.createNotOwner(read.arcId(), read.root(), "has no replica of"));
            return;
        }
        new PendingRead(replica, read, read.root().getRootHash(), channel, responder)
                .start(read.commitPauseNanos() > 0 && !read.scans().isEmpty());
    }

    /**
     * Reads the last version and the transaction rows of the whole arc. {@code onCaptured} runs while the machine is in that state.
     *
     * @param awaitsIntents whether that state must have no secondary intent
     */
    void onCapture(
            ArcReplica replica,
            ReadPartition read,
            boolean awaitsIntents,
            Consumer<ArcStateMachine> onCaptured,
            Consumer<Response> responder) {
        context.counters().increment(Counter.READS);
        new PendingRead(replica, read, Entry.ALL_KEYS, ReplyChannel.UNBUFFERED, responder) {
            @Override
            boolean mustWait(ArcStateMachine machine) {
                return awaitsIntents
                        && !machine.getTransactionRows()
                                .getSecondaries()
                                .listIntents()
                                .isEmpty();
            }

            @Override
            Response createResult(ArcStateMachine machine, long validationNumber, ScanReport report) {
                onCaptured.accept(machine);
                SecondaryIntents secondaries = machine.getTransactionRows().getSecondaries();
                CapturedIntents intents = new CapturedIntents(
                        validationNumber,
                        machine.getTransactionRows().hasWriteIntent(),
                        secondaries.listIntents().stream()
                                .map(TransactionRow::id)
                                .toList(),
                        secondaries.listVisibleIntents(Entry.ALL_KEYS));
                return new Response.PartitionResult(
                        machine.getLastVersion(),
                        getNodes(),
                        List.of(),
                        getReplica().getRaft().getLeaderId(),
                        findWitness(machine),
                        null,
                        intents);
            }
        }.start(/* isValidatedLater= */ false);
    }

    void onClientStep(
            ArcReplica replica,
            Request.Read read,
            Request.@Nullable TentativeRead tentativeRead,
            ReplyChannel channel,
            Consumer<Response> responder) {
        PartitionStep step = Objects.requireNonNull(read.partitionStep());
        Arc arc = Objects.requireNonNull(replica.findMachine()).getArc();
        Position root = read.root();
        if (arc.splitEpoch() != step.splitEpoch()) {
            responder.accept(errorResponses.createWithReason(arc.id(), root, ErrorCode.STALE_EPOCH, "has split"));
        } else if (root == null || !isPartitionOf(arc.extent(), root, read.scans(), step)) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.INVALID_REQUEST,
                    "a partition step needs scans inside a partition of a split root; arc " + arc.id() + " is none"));
        } else if (step.snapshotQuery() != null
                && (Scan.findIndex(read.scans()) != null
                        || read.scans().stream().anyMatch(Scan::countsDocuments))) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.INVALID_REQUEST, "a step with a snapshotQuery cannot count, nor scan an index"));
        } else {
            boolean isScan = step.kind() == PartitionStep.Kind.SCAN;

            if (step.kind() == PartitionStep.Kind.VALIDATE) {
                context.counters().increment(Counter.PARTITION_VALIDATIONS);
                validations.recordArrival(step.commitPauseId());
            }
            ReadPartition partitionRead = new ReadPartition(
                    arc.id(),
                    arc.extent(),
                    root,
                    step.kind() == PartitionStep.Kind.VALIDATE
                                    && step.putIntentIds().isEmpty()
                            ? List.of()
                            : step.isForCommitRows() ? ReadPartition.createCommitRowScans(root) : read.scans(),
                    step.commitPauseId(),
                    isScan ? Math.clamp(step.commitPauseNanos(), 0, PartitionStep.MAX_COMMIT_PAUSE_NANOS) : 0,
                    ScanLimit.FULL_REPLY.stopBytes(),
                    Math.clamp(step.maxBytes(), 0, ScanLimit.FULL_REPLY.maxBytes()),
                    0,
                    0,
                    step.putIntentIds());
            forwarder.routeStep(replica, read, tentativeRead, responder, localResponder -> {
                if (step.kind() == PartitionStep.Kind.READ && step.snapshotQuery() != null) {
                    confirmer.confirm(new SnapshotRead(
                            snapshotServices,
                            replica,
                            partitionRead,
                            step.snapshotQuery(),
                            tentativeRead,
                            channel,
                            localResponder));
                } else {
                    new ClientRead(replica, partitionRead, step, tentativeRead, channel, localResponder).start(isScan);
                }
            });
        }
    }

    /** A token is checked against the scans, so this also keeps a client from pausing an arc of a root that it may not read. */
    private static boolean isPartitionOf(Extent extent, Position root, List<Scan> scans, PartitionStep step) {
        return !scans.isEmpty()
                && (step.putIntentIds().isEmpty()
                        || (step.putIntentIds().size() == scans.size() && !step.isForCommitRows()))
                && !extent.encloses(Interval.ofSubtree(root))
                && (step.isForCommitRows()
                        ? extent.overlaps(Interval.ofSubtree(root))
                        : scans.stream()
                                .allMatch(scan -> !scan.interval().isEmpty()
                                        && (scan.index() == null
                                                ? extent.interval().encloses(scan.interval())
                                                : extent.overlaps(scan.getDocumentInterval()))));
    }

    private final class ClientRead extends PendingRead {
        private final PartitionStep step;
        private final Request.@Nullable TentativeRead tentativeRead;

        ClientRead(
                ArcReplica replica,
                ReadPartition read,
                PartitionStep step,
                Request.@Nullable TentativeRead tentativeRead,
                ReplyChannel channel,
                Consumer<Response> responder) {
            super(replica, read, read.root().getRootHash(), channel, responder);
            this.step = step;
            this.tentativeRead = tentativeRead;
        }

        @Override
        long getRank() {
            return step.rank();
        }

        @Override
        protected Request.@Nullable TentativeRead findTentativeRead() {
            return tentativeRead;
        }

        @Override
        public boolean isContinuation() {
            return false;
        }

        /** A scan probes no voter, so that a client without its answer still knows which nodes took part. */
        @Override
        void awaitReadableState() {
            if (step.kind() != PartitionStep.Kind.SCAN) {
                super.awaitReadableState();
            } else if (isLocked()) {
                getReplica().await(() -> !isLocked(), getDeadlineNanos(), this::scanIfUnlocked);
            } else {
                scanIfUnlocked();
            }
        }

        private boolean isLocked() {
            ArcStateMachine machine = getReplica().findMachine();
            return machine != null && machine.getTransactions().isLocked(getRootHash());
        }

        private void scanIfUnlocked() {
            ArcStateMachine machine = getReplica().findMachine();
            if (machine == null) {
                onFailed(ErrorCode.NOT_OWNER, "has no replica of");
            } else if (isLocked()) {
                onFailed(ErrorCode.UNAVAILABLE, "awaits the end of a transaction in");
            } else {
                onPassed(machine);
            }
        }

        @Override
        boolean appliesIntents() {
            return step.appliesIntents();
        }

        @Override
        Response createResult(ArcStateMachine machine, long validationNumber, ScanReport report) {
            long version = step.kind() == PartitionStep.Kind.VALIDATE && getLeaderTerm() != 0
                    ? validations.resolveVersion(
                            getReplica().getArcId(), step.commitPauseId(), getLeaderTerm(), validationNumber)
                    : validationNumber;
            Response.ReadResult result = new Response.ReadResult(
                    context.topology().get().getEpoch(),
                    machine.getAppliedIndex(),
                    getNodes(),
                    report.results(),
                    new PartitionStep.State(version, getReplica().getRaft().getLeaderId(), report.intents()));
            return createResponse(result, context.peers().isSlow(context.nodeId()));
        }
    }

    private class PendingRead extends ReadBarrier implements BoundedScan.Caller {
        private final ReadPartition read;
        private final ReplyChannel channel;
        private final Consumer<Response> responder;
        private final long startNanos = context.getNanos();

        PendingRead(
                ArcReplica replica,
                ReadPartition read,
                long rootHash,
                ReplyChannel channel,
                Consumer<Response> responder) {
            super(replica, rootHash, context.getNanos() + ReadConfirmer.TIMEOUT_NANOS);
            this.read = read;
            this.channel = channel;
            this.responder = responder;
        }

        /** A new leader can pause commits only after its first one, which takes about two round trips. */
        void start(boolean isValidatedLater) {
            if (read.commitPauseNanos() > 0 && isBecomingLeader()) {
                getReplica()
                        .await(
                                () -> !isBecomingLeader(),
                                context.getNanos() + read.commitPauseNanos(),
                                () -> startBarrier(isValidatedLater));
            } else {
                startBarrier(isValidatedLater);
            }
        }

        private boolean isBecomingLeader() {
            return getReplica().getRaft().isLeader() && !getReplica().getRaft().isEstablishedLeader();
        }

        /**
         * A scan that {@code isValidatedLater} needs no barrier: if this state is stale, the validation finds a later version. In
         * a read that a node coordinates, a follower that stands in for a pausing leader still catches up first, because that partition is being written.
         */
        private void startBarrier(boolean isValidatedLater) {
            ArcStateMachine machine = getReplica().findMachine();
            if (machine != null
                    && isValidatedLater
                    && (read.commitPauseNanos() == 0 || getReplica().getRaft().isEstablishedLeader())) {
                onPassed(machine);
            } else {
                awaitReadableState();
            }
        }

        /** Ends with {@link #onPassed} or {@link #onFailed}. */
        void awaitReadableState() {
            confirmer.confirm(this);
        }

        final long getDeadlineNanos() {
            return startNanos + ReadConfirmer.TIMEOUT_NANOS;
        }

        /** Returns whether the reader understands a {@link ScanReport} with overlays. */
        boolean appliesIntents() {
            return true;
        }

        /** Returns whether the read cannot use the present state of {@code machine}. */
        @SuppressWarnings("UnusedVariable") // An override reads it.
        boolean mustWait(ArcStateMachine machine) {
            return false;
        }

        Response createResult(ArcStateMachine machine, long validationNumber, ScanReport report) {
            return new Response.PartitionResult(
                    validationNumber,
                    getNodes(),
                    report.results(),
                    getReplica().getRaft().getLeaderId(),
                    findWitness(machine),
                    report.intents(),
                    null);
        }

        /** A scan that pauses commits is followed by a validation, which has the witness. */
        final @Nullable PartitionWitness findWitness(ArcStateMachine machine) {
            if (read.commitPauseNanos() > 0 || !context.topology().isEnabled(Feature.ARC_POSITIONS)) {
                return null;
            }
            ArcPosition position = machine.getLineage()
                    .createPosition(machine.getArc(), machine.getAppliedTerm(), machine.getAppliedIndex());
            LogPosition logEnd = getReplica().getRaft().getLog().getEnd();
            return new PartitionWitness(
                    machine.getArc().extent(),
                    position,
                    logEnd.term() == position.term() ? logEnd.index() : position.index(),
                    machine.getLineage(),
                    /* isSealed= */ false);
        }

        @Override
        protected void onPassed(ArcStateMachine machine) {
            ArcReplica replica = getReplica();
            if (!isCurrent(machine)) {
                onFailed(ErrorCode.STALE_EPOCH, "has split");
            } else if (read.commitPauseNanos() > 0
                    && replica.getRaft().isEstablishedLeader()
                    && !validations.hasArrival(read.commitPauseId())) {
                commitPauses.acquire(
                        replica,
                        new CommitPauses.Reader(
                                read.commitPauseId(),
                                read.commitPauseNanos(),
                                getRank(),
                                () -> scanWhenApplied(machine)));
            } else {
                runScans(machine);
                commitPauses.release(read.arcId(), read.commitPauseId());
            }
        }

        @Override
        protected void onFailed(ErrorCode code, String reason) {
            patchingReads.remove(this);
            commitPauses.release(read.arcId(), read.commitPauseId());
            responder.accept(errorResponses
                    .createWithReason(read.arcId(), read.root(), code, reason)
                    .withNodes(getNodes()));
        }

        long getRank() {
            return CommitPauses.LOWEST_RANK;
        }

        private void scanWhenApplied(ArcStateMachine machine) {
            ArcReplica replica = getReplica();
            if (replica.isApplied()) {
                runScans(machine);
            } else {
                replica.await(
                        replica::isApplied, context.getNanos() + read.commitPauseNanos(), () -> runScans(machine));
            }
        }

        /** The scans may see a later state than the validation number, but then the coordinator's validation fails. */
        private void runScans(ArcStateMachine machine) {
            long validationNumber = machine.getValidationNumber();
            if (!isCurrent(machine)
                    || machine.getTransactions().isLocked(read.root().getRootHash())) {
                restartBarrier();
            } else if (mustWait(machine)) {
                commitPauses.release(read.arcId(), read.commitPauseId());
                getReplica().await(() -> !mustWait(machine), getDeadlineNanos(), this::restartBarrier);
            } else if (read.scans().isEmpty()) {
                respond(machine, validationNumber, ScanReport.EMPTY);
            } else if (!read.putIntentIds().isEmpty()) {
                readPuts(machine, validationNumber);
            } else {
                resolvePatches(machine, validationNumber);
            }
        }

        private void readPuts(ArcStateMachine machine, long validationNumber) {
            ScanReport report = ScanReport.ofPuts(
                    read.scans(),
                    read.putIntentIds(),
                    machine.getTransactionRows().getSecondaries());
            if (report.countBytes() > read.maxBytes()) {
                onTooLarge(report.countBytes());
            } else {
                respond(machine, validationNumber, report);
            }
        }

        private void resolvePatches(ArcStateMachine machine, long validationNumber) {
            SecondaryIntents secondaries = machine.getTransactionRows().getSecondaries();
            IntentPatches patches = new IntentPatches(read.scans(), secondaries.listIntents());
            ScannedState state = new ScannedState(
                    validationNumber, secondaries.openView(), secondaries.listVisibleIntents(getRootHash()), patches);
            if (patches.isEmpty()) {
                scanWithIntents(machine, state);
            } else if (patchingReads.size() >= MAX_PATCHING_READS) {
                onFailed(ErrorCode.NO_READ_MEMORY, "resolves the patches of too many intents to read");
            } else {
                patchingReads.add(this);
                scanner.scan(
                        machine,
                        read.root(),
                        patches.listBaseScans(),
                        new ScanLimit(Math.min(read.stopBytes(), Limits.MAX_DOCUMENT_BYTES), read.maxBytes()),
                        this,
                        bases -> context.store()
                                .computeOffLoop(
                                        () -> patches.applyToBases(bases), _ -> scanWithIntents(machine, state)));
            }
        }

        private void scanWithIntents(ArcStateMachine machine, ScannedState state) {
            Consumer<List<ScanResult>> onResults = results -> {
                patchingReads.remove(this);
                List<TransactionRow.Intent> intents = state.view().findIntents();
                ScanReport report = ScanReport.create(
                        read.scans(),
                        results,
                        new ScanLimit(read.stopBytes(), read.maxBytes()),
                        intents == null ? null : state.patches().replacePatches(intents),
                        state.visibleIntents(),
                        position -> Objects.requireNonNull(
                                context.topology().get().getArcIndex().findContaining(position)));
                if (report.hasOverlay() && (!appliesIntents() || exceedsLimit(report))) {
                    onTooLarge(report.countBytes());
                } else {
                    respond(machine, state.validationNumber(), report);
                }
            };
            if (read.scans().stream().allMatch(scan -> scan.interval().isEmpty())) {
                onResults.accept(Collections.nCopies(read.scans().size(), new ScanResult(List.of(), false)));
            } else {
                scanner.scan(
                        machine,
                        read.root(),
                        read.scans(),
                        new ScanLimit(read.stopBytes(), read.maxBytes()),
                        this,
                        onResults);
            }
        }

        /** A single scan with room for a document beyond its stop is never refused, because its reader has no slower path. */
        private boolean exceedsLimit(ScanReport report) {
            return report.countBytes() > read.maxBytes()
                    && (read.scans().size() > 1
                            || read.maxBytes()
                                    < ScanLimit.stopAfter(read.stopBytes()).maxBytes());
        }

        private void respond(ArcStateMachine machine, long validationNumber, ScanReport report) {
            if (isCurrent(machine)) {
                getReplica().countRead();
                Response result = createResult(machine, validationNumber, report);
                // A commit pause would delay the outcomes, so the validation waits for them instead.
                if (read.commitPauseNanos() > 0) {
                    responder.accept(result);
                } else {
                    runWhenLogged(machine, context.getNanos(), () -> responder.accept(result));
                }
            } else {
                restartBarrier();
            }
        }

        @Override
        public boolean isContinuation() {
            return true;
        }

        @Override
        public boolean pausesCommits() {
            return read.commitPauseNanos() > 0;
        }

        @Override
        public boolean allowsLongScan() {
            return read.skipTimeoutNanos() > 0;
        }

        @Override
        public int getConflictCount() {
            return read.conflictCount();
        }

        @Override
        public ReplyChannel getChannel() {
            return channel;
        }

        @Override
        public void onRefused(ErrorCode code, String reason) {
            onFailed(code, reason);
        }

        @Override
        public void onUnreadable() {
            patchingReads.remove(this);
            commitPauses.release(read.arcId(), read.commitPauseId());
            responder.accept(errorResponses.createDamaged(read.arcId()));
        }

        private void restartBarrier() {
            commitPauses.release(read.arcId(), read.commitPauseId());
            awaitReadableState();
        }

        private boolean isCurrent(ArcStateMachine machine) {
            return machine.equals(getReplica().findMachine())
                    && machine.getArc().extent().equals(read.extent());
        }
    }
}
