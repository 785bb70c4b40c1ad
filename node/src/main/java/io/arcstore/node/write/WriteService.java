package io.arcstore.node.write;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterVersion;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.model.RootDepths;
import io.arcstore.node.core.ByteSemaphore;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.replica.ResultEviction;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.KeyClock;
import io.arcstore.node.state.Outcome;
import io.arcstore.node.state.Transactions;
import io.arcstore.node.state.WorkingSet;
import io.arcstore.node.state.WriteResolver;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits the writes of clients to the log of their arc, and answers with what the state machine decided.
 *
 * <p>A refusal from here concerns only its own attempt. Another attempt may be on its way, even when this one is the
 * first, so only the log can make a refusal final.
 */
public final class WriteService {
    /** How long a write waits for a transfer of the leadership, a transaction, or a placement operation that the arc is about to apply. */
    private static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long UNSEAL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Half the default timeout of a client, so that it receives the refusal instead of an unknown outcome. */
    private static final long CAPACITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long CAPACITY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final WritePacer pacer;
    private final ErrorResponses errorResponses;
    private final TransactionGroups groups;
    private final KeyAdmission keyAdmission;
    private final TransactionService transactions;
    private boolean isWriteAwaitingCapacity;

    public WriteService(
            NodeContext context, ReplicaRegistry replicas, ArcScanner scanner, TransactionService transactions) {
        this.pacer = new WritePacer(context.scheduler(), scanner);
        this.transactions = transactions;
        this.context = context;
        this.replicas = replicas;
        this.groups = new TransactionGroups(context.scheduler(), context.topology(), transactions);
        this.errorResponses = new ErrorResponses(context, replicas);
        this.keyAdmission = new KeyAdmission(context, replicas);
    }

    public void onWrite(Request.Write request, ReplyChannel channel, Consumer<Response> responder) {
        Request.Write write = request.withoutTiming();
        context.counters().add(Counter.WRITES, write.canTakeEffect() ? 1 : 0);
        Arrival arrival = new Arrival(context.getNanos(), channel, request.timing(), request.deadlineMillis());
        if (WriteValidator.isLarge(write) && isNewForLeader(write)) {
            pacer.submitLargeWrite(
                    Mutation.countBytes(write.mutations()),
                    arrival,
                    () -> !isNewForLeader(write),
                    () -> startWrite(write, responder, arrival),
                    () -> responder.accept(errorResponses.createOverloaded(write.arcId())));
        } else {
            startWrite(write, responder, arrival);
        }
    }

    /** Returns whether this node would apply {@code write}, rather than refuse it or answer with a recorded result. */
    private boolean isNewForLeader(Request.Write write) {
        ArcReplica replica = replicas.find(write.arcId());
        ArcStateMachine machine = replica == null || !replica.getRaft().isLeader() ? null : replica.findMachine();
        return machine != null
                && write.canTakeEffect()
                && write.arcEpoch() >= machine.getArc().getEpoch()
                && machine.getResults().find(write.id()) == null;
    }

    private void startWrite(Request.Write write, Consumer<Response> responder, Arrival arrival) {
        ArcReplica replica = write.arcId() == Arc.CONTROLLER_ID ? null : replicas.find(write.arcId());
        if (replica == null || !replica.getRaft().isLeader()) {
            responder.accept(errorResponses.createNotOwner(write.arcId(), write.root(), "does not lead"));
            return;
        }
        if (replica.isOverloaded() || context.log().isOverCapacity()) {
            restartOrRefuse(write, responder, arrival);
            return;
        }
        RootDepths rootDepths = context.topology().get().getSettings().rootDepths();
        PendingWrite pending = new PendingWrite(replica, write, responder, arrival);
        if (!WriteValidator.isLarge(write)) {
            pending.onValidated(WriteValidator.findRefusal(
                    write, rootDepths, context.topology().getVersion()));
            return;
        }
        ArcStateMachine machine = Objects.requireNonNull(replica.findMachine());
        Request.Write shared = machine.getTransactions().shareMutations(write);
        if (shared != null) {
            new PendingWrite(replica, shared, responder, arrival).admit();
        } else if (machine.getResults().find(write.id()) != null
                || replicas.getWriteBudgets().admitWrite(replica, write)) {
            pending.prepareOffLoop(rootDepths);
        } else {
            restartOrRefuse(write, responder, arrival);
        }
    }

    private void restartOrRefuse(Request.Write write, Consumer<Response> responder, Arrival arrival) {
        if (!tryAwaitCapacity(arrival, () -> startWrite(write, responder, arrival))) {
            responder.accept(errorResponses.createOverloaded(write.arcId()));
        }
    }

    /**
     * Schedules {@code retry}, unless another write waits or this one has timed out. A follower applies a write after its
     * acknowledgement, so a single client can find the memory of a node taken by its own previous write. That is no overload.
     */
    private boolean tryAwaitCapacity(Arrival arrival, Runnable retry) {
        if (isWriteAwaitingCapacity || context.getNanos() - arrival.nanos() >= CAPACITY_TIMEOUT_NANOS) {
            return false;
        }
        isWriteAwaitingCapacity = true;
        context.scheduler().schedule(CAPACITY_POLL_NANOS, () -> {
            isWriteAwaitingCapacity = false;
            retry.run();
        });
        return true;
    }

    private final class PendingWrite implements TransactionGroups.Candidate {
        private final ArcReplica replica;
        private final Request.Write write;
        private final Consumer<Response> responder;
        private final Arrival arrival;
        private final long deadlineNanos = context.getNanos() + WAIT_NANOS;
        private int proposalCount;
        /** While this attempt may be in a transaction, no refusal may claim that it had no effect. */
        private boolean mayBeInTransaction;
        /** The machine for which this attempt last joined a group. */
        private @Nullable ArcStateMachine groupMachine;

        private byte @Nullable [] encodedCommand;
        private @Nullable Command largeCommand;

        PendingWrite(ArcReplica replica, Request.Write write, Consumer<Response> responder, Arrival arrival) {
            this.arrival = arrival;
            this.replica = replica;
            this.write = write;
            this.responder = responder;
        }

        /** Validates a large write and encodes its command on a worker thread. */
        void prepareOffLoop(RootDepths rootDepths) {
            ByteSemaphore budget = replicas.getWriteBudgets().getLargeWrites();
            long heapBytes = WriteValidator.getMaxHeapBytes(write) + Mutation.countBytes(write.mutations());
            Command command = createCommand(write);
            largeCommand = command;
            ClusterVersion version = context.topology().getVersion();
            budget.acquire(
                    heapBytes,
                    () -> context.store()
                            .computeOffLoop(() -> validateAndEncode(command, rootDepths, version), errorResponse -> {
                                budget.release(heapBytes);
                                onValidated(errorResponse);
                            }));
        }

        private Optional<Outcome.Refused> validateAndEncode(
                Command command, RootDepths rootDepths, ClusterVersion version) {
            Optional<Outcome.Refused> errorResponse = WriteValidator.findRefusal(write, rootDepths, version);
            if (errorResponse.isEmpty() && !write.isCrossArc()) {
                encodedCommand = Command.CODEC.encode(command);
            }
            return errorResponse;
        }

        private Command createCommand(Request.Write logged) {
            return new Command.ApplyWrite(context.scheduler().getWallClockMillis(), logged);
        }

        void onValidated(Optional<Outcome.Refused> errorResponse) {
            if (errorResponse.isPresent()) {
                responder.accept(errorResponses.create(write.arcId(), null, errorResponse.get()));
            } else if (!cacheDependencies()) {
                admit();
            }
        }

        /** Reads the documents that {@link WriteResolver} needs, and then admits the write. Returns false if it does neither. */
        private boolean cacheDependencies() {
            ArcStateMachine machine = replica.findMachine();
            if (machine == null || write.isCrossArc() || encodedCommand != null) {
                return false;
            }
            List<Scan> scans =
                    WriteResolver.createDependencyScans(write, machine.getArc().extent());
            if (!scans.isEmpty()) {
                pacer.readDependencies(machine, write.root(), scans, this::onDependenciesRead);
            }
            return !scans.isEmpty();
        }

        private void onDependenciesRead(long byteCount) {
            if (byteCount <= WorkingSet.MAX_JSON_BYTES || !isNewForLeader(write)) {
                admit();
            } else if (arrival.channel().getRequestClass() == RequestClass.SMALL && !write.isRetry()) {
                refuse(
                        ErrorCode.TOO_LARGE,
                        "the write reads " + byteCount + " bytes, but its connection is for small requests");
            } else {
                pacer.submitLargeEvaluation(
                        byteCount,
                        arrival,
                        () -> !isNewForLeader(write),
                        onAnswered -> new PendingWrite(
                                        replica, write, responder.andThen(_ -> onAnswered.run()), arrival)
                                .admit(),
                        () -> responder.accept(errorResponses.createOverloaded(write.arcId())));
            }
        }

        void admit() {
            ArcStateMachine machine = replica.findMachine();
            if (machine == null || !replica.getRaft().isLeader()) {
                refuse(ErrorCode.NOT_OWNER, "node " + context.nodeId() + " no longer leads arc " + write.arcId());
                return;
            }
            mayBeInTransaction = mayBeInTransaction && !hasEndedWithoutEffect(machine);
            // The applied state can be behind the log, so of a retry it proves only a recorded result.
            Outcome early = write.isRetry() ? machine.getResults().find(write.id()) : machine.screenWrite(write);
            if (early instanceof Outcome.Refused refused
                    && refused.code() == ErrorCode.SPANS_ARCS
                    && !admitKey(machine)) {
                // This arc would record the key as a participant, when it can no longer refuse.
                refuseKey(machine);
            } else if (early != null) {
                onOutcome(early);
            } else if (arrival.isExpired()) {
                refuse(
                        ErrorCode.UNAVAILABLE,
                        "the deadline of the write passed before arc " + write.arcId() + " could log it");
            } else if (mustWait() || (proposalCount > 0 && context.getNanos() - deadlineNanos >= 0)) {
                awaitAdmission();
            } else if (!write.isRetry() && proposalCount == 0 && isFenced(machine)) {
                refuse(ErrorCode.DRAINING, machine.createDrainingRefusal().message());
            } else if (machine.getDamage().preventsApplying(write.mutations())) {
                replica.recordDamageRefusal();
                onOutcome(errorResponses.describeDamage(write.arcId()));
            } else if (!admitDiskUsage(machine)) {
                onOutcome(DiskAdmission.createRefusal(write.arcId()));
            } else if (!admitKey(machine)) {
                refuseKey(machine);
            } else if (!replicas.getWriteBudgets().admitWrite(replica, write)) {
                awaitCapacity();
            } else {
                proposeWrite(machine);
            }
        }

        /**
         * Returns whether the transaction of the last proposal has ended without applying the write. {@code machine} has applied its
         * beginning and has none open, and the low watermark proves that no result of the write was evicted. These are also the
         * conditions under which the arc applies a write for the first time.
         */
        private boolean hasEndedWithoutEffect(ArcStateMachine machine) {
            return machine.equals(groupMachine)
                    && !machine.isBlocked(write)
                    && (isKeyTaken(machine)
                            ? write.lowWatermark() >= machine.getResults().getEvictedIndex()
                            : machine.getResults().find(write.id()) == null && machine.screenWrite(write) == null);
        }

        /** Returns whether the write has no result of its own, and another request has used its idempotency key. */
        private boolean isKeyTaken(ArcStateMachine machine) {
            return machine.getResults().find(write.id()) instanceof Outcome.Refused refused && !refused.isFinal();
        }

        private void proposeWrite(ArcStateMachine machine) {
            KeyClock keyClock = machine.getResults().getKeyClock();
            if (write.id().key() != null && !keyClock.isRunning()) {
                ResultEviction.proposeKeyTick(context, replica, keyClock);
            }
            if (write.isCrossArc()) {
                groupMachine = machine;
                groups.addCandidate(replica, this);
            } else if (machine.findSealedPut(write) != null) {
                awaitUnsealing(machine);
            } else if (encodedCommand != null) {
                replica.proposeEncoded(write.root().getRootHash(), encodedCommand, largeCommand, this::onOutcome);
            } else {
                Request.Write resolved = WriteResolver.resolveWrite(
                        write, machine, replica.getRaft().getLog(), context.store());
                context.counters().add(Counter.RESOLVED_WRITES, resolved == null ? 0 : 1);
                byte[] command = Command.CODEC.encode(createCommand(Objects.requireNonNullElse(resolved, write)));
                replica.proposeEncoded(write.root().getRootHash(), command, null, this::onOutcome);
            }
        }

        @Override
        public Request.Write getWrite() {
            return write;
        }

        @Override
        public Arrival getArrival() {
            return arrival;
        }

        @Override
        public int getProposalCount() {
            return proposalCount;
        }

        @Override
        public boolean mayBeInTransaction() {
            return mayBeInTransaction;
        }

        @Override
        public void onPostponed() {
            awaitAdmission();
        }

        @Override
        public void onOverloaded() {
            context.counters().increment(Counter.OVERLOAD_REFUSALS);
            refuse(
                    ErrorCode.OVERLOADED,
                    "arc " + write.arcId() + " has more writes across partitions than it can commit in time");
        }

        private void awaitAdmission() {
            if (context.getNanos() - deadlineNanos >= 0) {
                refuse(
                        ErrorCode.UNAVAILABLE,
                        "arc " + write.arcId() + " is busy with a transaction or a change of its placement");
            } else {
                replica.await(() -> !mustWait(), deadlineNanos, this::admit);
            }
        }

        private void awaitCapacity() {
            if (!tryAwaitCapacity(arrival, this::admit)) {
                context.counters().increment(Counter.OVERLOAD_REFUSALS);
                refuse(ErrorCode.OVERLOADED, "node " + context.nodeId() + " has too many bytes of writes in progress");
            }
        }

        /** Refusing a write that may have been proposed would leave its outcome unknown. */
        private boolean admitKey(ArcStateMachine machine) {
            return write.id().key() == null
                    || proposalCount > 0
                    || write.isRetry()
                    || keyAdmission.admitKey(machine.getResults(), write.root().getRootHash());
        }

        /** Like {@link #admitKey}, it never refuses a write that it has admitted for an earlier proposal. */
        private boolean admitDiskUsage(ArcStateMachine machine) {
            return proposalCount > 0
                    || !DiskAdmission.addsData(write.mutations())
                    || !DiskAdmission.isAnyDiskFull(context, machine.getArc());
        }

        private void refuseKey(ArcStateMachine machine) {
            refuse(
                    ErrorCode.OVERLOADED,
                    "arc " + write.arcId() + " holds " + machine.getResults().getKeyCount()
                            + " unexpired idempotency keys, and has no memory for more of this root");
        }

        private void awaitUnsealing(ArcStateMachine machine) {
            if (context.getNanos() - deadlineNanos >= 0) {
                refuse(
                        ErrorCode.UNAVAILABLE,
                        "arc " + write.arcId() + " waits for the first partition of its root to remove a seal");
            } else {
                transactions.requestUnsealing(
                        write.arcId(), write.root(), Objects.requireNonNull(machine.findSealedPut(write)));
                replica.await(
                        () -> machine.findSealedPut(write) == null,
                        context.getNanos() + UNSEAL_RETRY_NANOS,
                        this::admit);
            }
        }

        private boolean mustWait() {
            ArcStateMachine machine = replica.findMachine();
            if (machine == null || !replica.getRaft().isLeader()) {
                return false;
            }
            if (machine.getResults().find(write.id()) != null) {
                return mayBeInTransaction && isKeyTaken(machine) && machine.isBlocked(write);
            }
            Placement placement = replica.findPlacement();
            Arc arc = machine.getArc();
            boolean isFencePending = placement != null && placement.isFencePending(arc);
            boolean isSplitPending = placement != null
                    && placement.split() != null
                    && placement.split().epoch() > arc.splitEpoch();
            return !replica.getRaft().canPropose()
                    || machine.isBlocked(write)
                    || write.arcEpoch() > arc.getEpoch()
                    || (isFencePending && arc.fence().isClosed())
                    || (write.isCrossArc()
                            && (isFencePending
                                    || isSplitPending
                                    || groups.isProposing(replica)
                                    || transactions.hasUnavailableParticipant(write)));
        }

        private boolean isFenced(ArcStateMachine machine) {
            Placement placement = replica.findPlacement();
            Arc arc = machine.getArc();
            if (write.isCrossArc()
                    && groups.limitsFenceToExtent()
                    && !Transactions.isAddressed(arc.extent(), write.mutations())) {
                return false;
            }
            return (placement != null && placement.isFencePending(arc) ? placement.desiredFence() : arc.fence())
                    .isClosed();
        }

        private void refuse(ErrorCode code, String message) {
            onOutcome(new Outcome.Refused(code, message, false));
        }

        @Override
        public void onOutcome(Outcome outcome) {
            boolean isResult = outcome instanceof Outcome.Applied
                    || (outcome instanceof Outcome.Refused refused && refused.isFinal());
            if (isResult) {
                replica.confirmOutcome(outcome, this::onConfirmedOutcome);
            } else {
                onConfirmedOutcome(outcome);
            }
        }

        private void onConfirmedOutcome(Outcome outcome) {
            switch (outcome) {
                case Outcome.Applied applied -> {
                    ArcStateMachine machine = replica.findMachine();
                    responder.accept(new Response.WriteResult(
                            context.topology().get().getEpoch(),
                            machine == null ? 0 : machine.getAppliedIndex(),
                            applied.version()));
                }
                case Outcome.Refused refused -> {
                    boolean isUnknown = mayBeInTransaction && !refused.isFinal();
                    responder.accept(errorResponses.create(
                            write.arcId(),
                            write.root(),
                            isUnknown
                                    ? new Outcome.Refused(ErrorCode.OUTCOME_UNKNOWN, refused.message(), false)
                                    : refused));
                }
                case Outcome.Blocked _
                when write.isCrossArc() -> {
                    proposalCount++;
                    mayBeInTransaction = true;
                    // Only the end of the transaction makes a refusal definite, so this wait can pass deadlineNanos.
                    replica.await(() -> !mustWait(), context.getNanos() + WAIT_NANOS, this::admit);
                }
                case Outcome.Blocked _ -> awaitAdmission();
                default -> throw new IllegalStateException("write " + write.id() + " has the outcome " + outcome);
            }
        }
    }
}
