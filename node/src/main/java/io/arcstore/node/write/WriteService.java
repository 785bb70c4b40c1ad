package io.arcstore.node.write;

import io.arcstore.model.Arc;
import io.arcstore.model.RootDepths;
import io.arcstore.node.claim.GlobalEntries;
import io.arcstore.node.core.ByteSemaphore;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.evaluation.ArcLeaders;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Paces and validates the writes of clients, and passes each to the path that its arc uses: {@link PlainWrite} or {@link LegacyPath}.
 *
 * <p>A refusal from here concerns only its own attempt, unless the write is invalid. Another attempt may be on its way, even when
 * this one is the first, so only the log can make a refusal final.
 */
public final class WriteService {
    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final WriteServices services;

    private final Consumer<WriteAttempt> transactionStarter;
    private final LongPredicate isDeciderFull;

    /**
     * {@code transactionStarter} takes the valid writes that can span arcs, once the cluster has change sets. {@code isDeciderFull} tells for
     * an arc id that it would refuse them, so that they need no validation.
     */
    public WriteService(
            NodeContext context,
            ReplicaRegistry replicas,
            ArcScanner scanner,
            LegacyPath legacy,
            GlobalEntries.PartCaller partCaller,
            Consumer<WriteAttempt> transactionStarter,
            LongPredicate isDeciderFull) {
        this.isDeciderFull = isDeciderFull;
        this.transactionStarter = transactionStarter;
        this.context = context;
        this.replicas = replicas;
        this.services = new WriteServices(
                context,
                replicas,
                new ErrorResponses(context, replicas),
                new WritePacer(context.scheduler(), scanner),
                new CapacityWaiter(context.scheduler()),
                legacy,
                new ArcLeaders(
                        context.store(),
                        context.scheduler(),
                        context.counters(),
                        context.options().memory(),
                        replicas),
                new GlobalEntries(context.scheduler(), partCaller));
    }

    public void onWrite(Request.Write request, ReplyChannel channel, Consumer<Response> responder) {
        Request.Write write = request.withoutTiming();
        context.counters().add(Counter.WRITES, write.canTakeEffect() ? 1 : 0);
        Arrival arrival = new Arrival(context.getNanos(), channel, request.timing(), request.deadlineMillis());
        List<Statement> statements = write.listStatements();
        if ((write.isRestore() || WriteValidator.isLarge(write, statements)) && services.isNewForLeader(write)) {
            services.pacer()
                    .submitLargeWrite(
                            write.isRestore()
                                    ? WritePacer.countRestoreBytes(write, statements.size())
                                    : write.countBytes(),
                            arrival,
                            () -> !services.isNewForLeader(write),
                            () -> startWrite(write, statements, responder, arrival),
                            () -> responder.accept(services.errorResponses().createOverloaded(write.arcId())));
        } else {
            startWrite(write, statements, responder, arrival);
        }
    }

    /** Returns whether {@code write} is small and valid. Any thread may call it. */
    public static boolean isSmallAndValid(Request.Write write, RootDepths rootDepths) {
        List<Statement> statements = write.listStatements();
        return !WriteValidator.isLarge(write, statements)
                && WriteValidator.findRefusal(write, statements, rootDepths).isEmpty();
    }

    public WriteServices getServices() {
        return services;
    }

    /** Takes note that the leadership of an arc may have ended. */
    public void onArcChanged(long arcId) {
        services.leaders().onArcChanged(arcId);
    }

    private void startWrite(
            Request.Write write, List<Statement> statements, Consumer<Response> responder, Arrival arrival) {
        ArcReplica replica = write.arcId() == Arc.CONTROLLER_ID ? null : replicas.find(write.arcId());
        if (replica == null || !replica.getRaft().isLeader()) {
            responder.accept(services.errorResponses().createNotOwner(write.arcId(), write.root(), "does not lead"));
            return;
        }
        WriteAttempt attempt = new WriteAttempt(replica, write, statements, arrival, responder);
        ArcStateMachine machine = Objects.requireNonNull(replica.findMachine());
        if (replica.isOverloaded() || context.log().isOverCapacity()) {
            restartOrRefuse(attempt);
        } else if (write.canSpanArcs() && isDeciderFull.test(write.arcId())) {
            responder.accept(services.errorResponses().createOverloaded(write.arcId()));
        } else if (WriteValidator.isLarge(write, statements)) {
            startLargeWrite(attempt, machine);
        } else if (arrival.channel().hasValidated(statements, getRootDepths())
                || passesValidation(attempt, WriteValidator.findRefusal(write, statements, getRootDepths()))) {
            if (services.needsChangeSets(machine, write)) {
                startEvaluation(attempt);
            } else {
                createLegacyWrite(attempt).startWrite();
            }
        }
    }

    private LegacyPath.Write createLegacyWrite(WriteAttempt attempt) {
        return services.legacy().createWrite(services, this::startEvaluation, attempt);
    }

    private void startEvaluation(WriteAttempt attempt) {
        if (attempt.write().canSpanArcs()) {
            transactionStarter.accept(attempt);
        } else {
            PlainWrite.startWrite(services, attempt);
        }
    }

    private void startLargeWrite(WriteAttempt attempt, ArcStateMachine machine) {
        Request.Write write = attempt.write();
        Request.Write shared = machine.getTransactions().shareMutations(write);
        if (shared != null) {
            createLegacyWrite(attempt.withWrite(shared)).admit();
        } else if (machine.getResults().find(write.id()) == null
                && !services.budgets().admitWrite(attempt.replica(), write)) {
            restartOrRefuse(attempt);
        } else if (services.needsChangeSets(machine, write)) {
            validateOffLoop(attempt, () -> {}, () -> startEvaluation(attempt));
        } else {
            LegacyPath.Write legacy = createLegacyWrite(attempt);
            validateOffLoop(attempt, legacy.createEncodingTask(), legacy::startWrite);
        }
    }

    /** If the write is valid, it runs {@code workerTask} on the same worker thread, and then {@code onValid} on the event loop. */
    private void validateOffLoop(WriteAttempt attempt, Runnable workerTask, Runnable onValid) {
        ByteSemaphore budget = services.budgets().getLargeWrites();
        long heapBytes = WriteValidator.getMaxHeapBytes(attempt.statements())
                + attempt.write().countBytes();
        RootDepths rootDepths = getRootDepths();
        Supplier<Optional<Outcome.Refused>> validation = () -> {
            Optional<Outcome.Refused> refusal =
                    WriteValidator.findRefusal(attempt.write(), attempt.statements(), rootDepths);
            if (refusal.isEmpty()) {
                workerTask.run();
            }
            return refusal;
        };
        budget.acquire(
                heapBytes,
                () -> context.store().computeOffLoop(validation, refusal -> {
                    budget.release(heapBytes);
                    if (passesValidation(attempt, refusal)) {
                        onValid.run();
                    }
                }));
    }

    /** Answers with {@code refusal} if there is one. */
    private boolean passesValidation(WriteAttempt attempt, Optional<Outcome.Refused> refusal) {
        if (refusal.isPresent()) {
            attempt.responder()
                    .accept(services.errorResponses().create(attempt.write().arcId(), null, refusal.get()));
        }
        return refusal.isEmpty();
    }

    private void restartOrRefuse(WriteAttempt attempt) {
        Runnable restart =
                () -> startWrite(attempt.write(), attempt.statements(), attempt.responder(), attempt.arrival());
        if (!services.capacityWaiter().tryAwaitCapacity(attempt.arrival(), restart)) {
            attempt.responder()
                    .accept(services.errorResponses()
                            .createOverloaded(attempt.write().arcId()));
        }
    }

    private RootDepths getRootDepths() {
        return context.topology().get().getSettings().rootDepths();
    }
}
