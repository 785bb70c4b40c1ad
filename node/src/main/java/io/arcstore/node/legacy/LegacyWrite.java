package io.arcstore.node.legacy;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ResultEviction;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.KeyClock;
import io.arcstore.node.state.Outcome;
import io.arcstore.node.state.Transactions;
import io.arcstore.node.state.WorkingSet;
import io.arcstore.node.state.WriteResolver;
import io.arcstore.node.write.AdmissionRules;
import io.arcstore.node.write.Arrival;
import io.arcstore.node.write.DiskAdmission;
import io.arcstore.node.write.LegacyPath;
import io.arcstore.node.write.WriteAttempt;
import io.arcstore.node.write.WriteServices;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.TransactionId;
import io.arcstore.protocol.write.WriteResult;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A write on an arc that does not log change sets yet. It logs the request, and answers with what the state machine has decided.
 * If the arc switches meanwhile, it continues on the path of change sets, as a new write would.
 */
final class LegacyWrite implements LegacyPath.Write, TransactionGroups.Candidate {
    private final WriteServices services;
    private final NodeContext context;
    private final ErrorResponses errorResponses;
    private final Services legacyServices;
    private final TransactionGroups groups;
    private final Consumer<WriteAttempt> changeSetStarter;
    private final WriteAttempt attempt;
    private final ArcReplica replica;
    private final Request.Write write;
    private final Consumer<Response> responder;
    private final Arrival arrival;
    private final long deadlineNanos;
    private int proposalCount;
    /** While this attempt may be in a transaction, no refusal may claim that it had no effect. */
    private boolean mayBeInTransaction;
    /** The machine for which this attempt last joined a group. */
    private @Nullable ArcStateMachine groupMachine;
    /** The transaction that was open when {@link #groupMachine} had applied the last proposal. */
    private @Nullable TransactionId groupTransactionId;

    private byte @Nullable [] encodedCommand;
    private @Nullable Command largeCommand;

    /** What the writes of this path share. */
    record Services(TransactionGroups groups, PendingFinishes pendingFinishes, KeyAdmission keyAdmission) {}

    LegacyWrite(
            WriteServices services,
            Services legacyServices,
            Consumer<WriteAttempt> changeSetStarter,
            WriteAttempt attempt) {
        this.changeSetStarter = changeSetStarter;
        this.services = services;
        this.context = services.context();
        this.errorResponses = services.errorResponses();
        this.legacyServices = legacyServices;
        this.groups = legacyServices.groups();
        this.attempt = attempt;
        this.arrival = attempt.arrival();
        this.replica = attempt.replica();
        this.write = attempt.write();
        this.responder = attempt.responder();
        this.deadlineNanos = context.getNanos() + WriteServices.WAIT_NANOS;
    }

    @Override
    public Runnable createEncodingTask() {
        Command command = createCommand(write);
        largeCommand = command;
        return () -> encodedCommand = write.isCrossArc() ? null : Command.CODEC.encode(command);
    }

    private Command createCommand(Request.Write logged) {
        return new Command.ApplyWrite(
                ResultEviction.getResultTimeMillis(context.topology(), context.scheduler()), logged);
    }

    @Override
    public void startWrite() {
        if (!cacheDependencies()) {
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
            services.pacer().readDependencies(machine, write.root(), scans, this::onDependenciesRead);
        }
        return !scans.isEmpty();
    }

    private void onDependenciesRead(long byteCount) {
        Outcome.Refused refusal = AdmissionRules.findConnectionRefusal(arrival, byteCount, write.isRetry());
        if (byteCount <= WorkingSet.MAX_JSON_BYTES || !services.isNewForLeader(write)) {
            admit();
        } else if (refusal != null) {
            onOutcome(refusal);
        } else {
            services.pacer()
                    .submitLargeEvaluation(
                            byteCount,
                            arrival,
                            () -> !services.isNewForLeader(write),
                            onAnswered -> new LegacyWrite(
                                            services,
                                            legacyServices,
                                            changeSetStarter,
                                            attempt.withAnswerListener(onAnswered))
                                    .admit(),
                            () -> responder.accept(errorResponses.createOverloaded(write.arcId())));
        }
    }

    @Override
    public void admit() {
        ArcStateMachine machine = replica.findMachine();
        mayBeInTransaction = mayBeInTransaction && (machine == null || !hasEndedWithoutEffect(machine));
        if (machine == null || !replica.getRaft().isLeader()) {
            refuse(ErrorCode.NOT_OWNER, "node " + context.nodeId() + " no longer leads arc " + write.arcId());
            return;
        }
        // The applied state can be behind the log, so of a retry it proves only a recorded result.
        Outcome early = write.isRetry() ? machine.getResults().find(write.id()) : machine.screenWrite(write);
        Outcome.Refused lateRefusal = AdmissionRules.findDeadlineRefusal(arrival, write.arcId());
        if (early instanceof Outcome.Refused refused && refused.code() == ErrorCode.SPANS_ARCS && !admitKey(machine)) {
            // This arc would record the key as a participant, when it can no longer refuse.
            refuseKey(machine);
        } else if (early != null) {
            onOutcome(early);
        } else if (lateRefusal != null) {
            onOutcome(lateRefusal);
        } else if (!mayBeInTransaction && services.needsChangeSets(machine, write)) {
            changeSetStarter.accept(attempt);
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
        } else if (!services.budgets().admitWrite(replica, write)) {
            awaitCapacity();
        } else {
            proposeWrite(machine);
        }
    }

    /**
     * Returns whether the transaction of the last proposal has ended without applying the write. {@code machine} has applied its
     * beginning and its end, as leader or follower, and the low watermark proves that no result of the write was evicted. These are also the
     * conditions under which the arc applies a write for the first time.
     */
    private boolean hasEndedWithoutEffect(ArcStateMachine machine) {
        return machine.equals(groupMachine)
                && !isGroupTransactionOpen(machine)
                && (isKeyTaken(machine)
                        ? write.lowWatermark() >= machine.getResults().getEvictedIndex()
                        : machine.getResults().find(write.id()) == null && machine.screenWrite(write) == null);
    }

    private boolean isGroupTransactionOpen(ArcStateMachine machine) {
        return groupTransactionId != null && groupTransactionId.equals(findOpenTransactionId(machine));
    }

    private static @Nullable TransactionId findOpenTransactionId(@Nullable ArcStateMachine machine) {
        Transactions.Coordinated open =
                machine == null ? null : machine.getTransactions().coordinated();
        return open == null ? null : open.id();
    }

    /** Returns whether the write has no result of its own, and another request has used its idempotency key. */
    private boolean isKeyTaken(ArcStateMachine machine) {
        return machine.getResults().find(write.id()) instanceof Outcome.Refused refused && !refused.isFinal();
    }

    private void proposeWrite(ArcStateMachine machine) {
        KeyClock keyClock = machine.getResults().getKeyClock();
        if (write.id().key() != null && !keyClock.isRunning()) {
            ResultEviction.proposeKeyTick(replica, keyClock);
        }
        if (write.isCrossArc()) {
            groupMachine = machine;
            groups.addCandidate(replica, this);
        } else if (machine.getRequestRules().findSealedPut(write) != null) {
            awaitUnsealing(machine);
        } else if (encodedCommand != null) {
            replica.proposeEncoded(write.root().getRootHash(), encodedCommand, largeCommand, this::onOutcome);
        } else {
            Request.Write resolved =
                    WriteResolver.resolveWrite(write, machine, replica.getRaft().getLog(), context.store());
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
        if (!services.capacityWaiter().tryAwaitCapacity(arrival, this::admit)) {
            context.counters().increment(Counter.OVERLOAD_REFUSALS);
            refuse(ErrorCode.OVERLOADED, "node " + context.nodeId() + " has too many bytes of writes in progress");
        }
    }

    /** Refusing a write that may have been proposed would leave its outcome unknown. */
    private boolean admitKey(ArcStateMachine machine) {
        return write.id().key() == null
                || proposalCount > 0
                || write.isRetry()
                || legacyServices
                        .keyAdmission()
                        .admitKey(machine.getResults(), write.root().getRootHash());
    }

    /** Like {@link #admitKey}, it never refuses a write that it has admitted for an earlier proposal. */
    private boolean admitDiskUsage(ArcStateMachine machine) {
        return proposalCount > 0
                || !DiskAdmission.insertsData(attempt.statements())
                || !DiskAdmission.isAnyDiskFull(context, machine.getArc());
    }

    private void refuseKey(ArcStateMachine machine) {
        onOutcome(KeyAdmission.createRefusal(write.arcId(), machine.getResults()));
    }

    private void awaitUnsealing(ArcStateMachine machine) {
        Position position = Objects.requireNonNull(machine.getRequestRules().findSealedPut(write));
        Outcome.Refused refusal =
                AdmissionRules.awaitUnsealing(services, replica, position, deadlineNanos, this::admit);
        if (refusal != null) {
            onOutcome(refusal);
        }
    }

    private boolean mustWait() {
        ArcStateMachine machine = replica.findMachine();
        if (machine == null) {
            return false;
        }
        if (!replica.getRaft().isLeader()) {
            // The next leader ends the transaction. An earlier answer would be OUTCOME_UNKNOWN, which no later refusal
            // settles.
            return mayBeInTransaction
                    && isGroupTransactionOpen(machine)
                    && machine.getResults().find(write.id()) == null;
        }
        if (machine.getResults().find(write.id()) != null) {
            return mayBeInTransaction
                    && isKeyTaken(machine)
                    && machine.getRequestRules().isBlocked(write);
        }
        Placement placement = replica.findPlacement();
        Arc arc = machine.getArc();
        boolean isFencePending = placement != null && placement.isFencePending(arc);
        boolean isSplitPending = placement != null
                && placement.split() != null
                && placement.split().epoch() > arc.splitEpoch();
        return !replica.getRaft().canPropose()
                || machine.getRequestRules().isBlocked(write)
                || write.arcEpoch() > arc.getEpoch()
                || (isFencePending && arc.fence().isClosed())
                || (write.isCrossArc()
                        && (isFencePending
                                || isSplitPending
                                || groups.isProposing(replica)
                                || legacyServices.pendingFinishes().hasParticipantOf(write)));
    }

    private boolean isFenced(ArcStateMachine machine) {
        Arc arc = machine.getArc();
        return (!write.isCrossArc() || Transactions.isAddressed(arc.extent(), write.mutations()))
                && AdmissionRules.findDesiredFence(replica, arc).isClosed();
    }

    private void refuse(ErrorCode code, String message) {
        onOutcome(new Outcome.Refused(code, message, false));
    }

    @Override
    public void onOutcome(Outcome outcome) {
        boolean isResult =
                outcome instanceof Outcome.Applied || (outcome instanceof Outcome.Refused refused && refused.isFinal());
        if (isResult) {
            replica.confirmOutcome(outcome, this::onConfirmedOutcome);
        } else {
            onConfirmedOutcome(outcome);
        }
    }

    private void onConfirmedOutcome(Outcome outcome) {
        switch (outcome) {
            case Outcome.Applied applied ->
                responder.accept(services.createResult(replica, new WriteResult(applied.version(), List.of())));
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
                groupTransactionId = findOpenTransactionId(groupMachine);
                // Only the end of the transaction makes a refusal definite, so this wait can pass deadlineNanos.
                replica.await(() -> !mustWait(), context.getNanos() + WriteServices.WAIT_NANOS, this::admit);
            }
            case Outcome.Blocked _ -> awaitAdmission();
            default -> throw new IllegalStateException("write " + write.id() + " has the outcome " + outcome);
        }
    }
}
