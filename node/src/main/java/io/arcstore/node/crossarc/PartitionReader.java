package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.read.BoundedScan;
import io.arcstore.node.read.ReadBarrier;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.read.SkipDeadline;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.PartitionRequest.ReadPartition;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.raft.Entry;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Serves the part of one partition in a cross-arc read. */
final class PartitionReader {
    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final ErrorResponses errorResponses;
    private final ReadConfirmer confirmer;
    private final ArcScanner scanner;
    private final CommitPauses commitPauses;
    private final StepForwarder forwarder;
    private final ValidationCache validations = new ValidationCache();

    PartitionReader(NodeContext context, ReplicaRegistry replicas, ReadConfirmer confirmer, ArcScanner scanner) {
        this.context = context;
        this.replicas = replicas;
        this.errorResponses = new ErrorResponses(context, replicas);
        this.confirmer = confirmer;
        this.scanner = scanner;
        this.commitPauses = new CommitPauses(context.scheduler());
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

    /** Reads the last version of the whole arc. {@code onVersionRead} runs while the store is at that version. */
    void onCapture(ArcReplica replica, ReadPartition read, LongConsumer onVersionRead, Consumer<Response> responder) {
        context.counters().increment(Counter.READS);
        new PendingRead(replica, read, Entry.ALL_KEYS, ReplyChannel.UNBUFFERED, responder) {
            @Override
            Response createResult(ArcStateMachine machine, long lastVersion, List<ScanResult> results) {
                onVersionRead.accept(lastVersion);
                return super.createResult(machine, lastVersion, results);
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
        } else if (root == null || !isPartitionOf(arc.extent(), root, read.scans())) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.INVALID_REQUEST,
                    "a partition step needs scans inside a partition of a split root; arc " + arc.id() + " is none"));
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
                    step.kind() == PartitionStep.Kind.VALIDATE ? List.of() : read.scans(),
                    step.commitPauseId(),
                    isScan ? Math.clamp(step.commitPauseNanos(), 0, PartitionStep.MAX_COMMIT_PAUSE_NANOS) : 0,
                    ScanLimit.FULL_REPLY.stopBytes(),
                    Math.clamp(step.maxBytes(), 0, ScanLimit.FULL_REPLY.maxBytes()),
                    0);
            forwarder.routeStep(
                    replica,
                    read,
                    tentativeRead,
                    responder,
                    () -> new ClientRead(replica, partitionRead, step, tentativeRead, channel, responder)
                            .start(isScan));
        }
    }

    /** A token is checked against the scans, so this also keeps a client from pausing an arc that it may not read. */
    private static boolean isPartitionOf(Extent extent, Position root, List<Scan> scans) {
        return !scans.isEmpty()
                && !extent.encloses(Interval.ofSubtree(root))
                && scans.stream()
                        .allMatch(scan ->
                                !scan.interval().isEmpty() && extent.interval().encloses(scan.interval()));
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
        Response createResult(ArcStateMachine machine, long lastVersion, List<ScanResult> results) {
            long version = step.kind() == PartitionStep.Kind.VALIDATE && getLeaderTerm() != 0
                    ? validations.resolveVersion(
                            getReplica().getArcId(), step.commitPauseId(), getLeaderTerm(), lastVersion)
                    : lastVersion;
            Response.ReadResult result = new Response.ReadResult(
                    context.topology().get().getEpoch(),
                    machine.getAppliedIndex(),
                    getNodes(),
                    results,
                    new PartitionStep.State(version, getReplica().getRaft().getLeaderId()));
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

        Response createResult(ArcStateMachine machine, long lastVersion, List<ScanResult> results) {
            return new Response.PartitionResult(
                    lastVersion, getNodes(), results, getReplica().getRaft().getLeaderId());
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

        /** The scans may see a later state than {@code lastVersion}, but then the coordinator's validation fails. */
        private void runScans(ArcStateMachine machine) {
            long lastVersion = machine.getLastVersion();
            if (!isCurrent(machine)
                    || machine.getTransactions().isLocked(read.root().getRootHash())) {
                restartBarrier();
            } else if (read.scans().isEmpty()) {
                respond(machine, lastVersion, List.of());
            } else {
                scanner.scan(
                        machine,
                        read.root(),
                        read.scans(),
                        new ScanLimit(read.stopBytes(), read.maxBytes()),
                        this,
                        results -> respond(machine, lastVersion, results));
            }
        }

        private void respond(ArcStateMachine machine, long lastVersion, List<ScanResult> results) {
            if (isCurrent(machine)) {
                getReplica().countRead();
                Response result = createResult(machine, lastVersion, results);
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
        public @Nullable SkipDeadline findSkipDeadline() {
            return SkipDeadline.findForTimeout(read.skipTimeoutNanos(), startNanos);
        }

        @Override
        public ReplyChannel getChannel() {
            return channel;
        }

        @Override
        public void onRefused(ErrorCode code, String reason) {
            // The caller may be a node of an earlier release.
            onFailed(context.topology().isEnabled(code) ? code : ErrorCode.UNAVAILABLE, reason);
        }

        @Override
        public void onUnreadable() {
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
