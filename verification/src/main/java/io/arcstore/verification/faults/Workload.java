package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends random calls at a fixed rate through several clients. The load is open-loop with a limit per root, so an
 * unavailable arc does not stop the calls on the others. A full root is retired and replaced by a new one.
 */
final class Workload implements AutoCloseable {
    private static final int ACTIVE_ROOT_COUNT = 24;
    private static final int GIANT_ROOT_COUNT = 3;
    private static final int GATEWAY_PERCENT = 10;
    private static final int NODE_HTTP_PERCENT = 50;

    /** The share of the bursts that also go to the {@link TransactionLoad}, once the cluster has transactions. */
    private static final int TRANSACTION_PERCENT = 25;

    private static final int LEDGER_THREAD_COUNT = 3;
    private static final long MAX_SCHEDULE_LAG_NANOS = 100_000_000;

    /** The short timeouts produce unknown outcomes, and the long ones produce retries across a whole fault. */
    private static final List<Duration> CLIENT_TIMEOUTS =
            List.of(Duration.ofSeconds(10), Duration.ofSeconds(10), Duration.ofSeconds(2), Duration.ofMillis(300));

    private final Findings findings;
    private final List<RecordingClient> clients = new ArrayList<>();
    private final DirectCaller directCaller;
    private final @Nullable GatewayCaller gatewayCaller;
    private final HistoryAuditor auditor;
    private final TransactionLoad transactionLoad;
    private final TransactionAuditor transactionAuditor;
    private final Ledger ledger;
    private final long seed;
    private final boolean scansAllRoots;
    private final long callIntervalNanos;
    private final List<RootHistory> activeRoots = new CopyOnWriteArrayList<>();
    private final AtomicInteger inFlightCount = new AtomicInteger();
    private final ReentrantReadWriteLock suspensionLock = new ReentrantReadWriteLock(true);
    private final CompletableFuture<Void> sender;
    private final AtomicInteger lastAuditedRootId = new AtomicInteger();
    private int lastRootId;
    private volatile boolean isStopped;

    /** Starts the load. The roots are named after {@code seed}, and must not exist yet. */
    Workload(
            WorkloadOptions options,
            long seed,
            int callsPerSecond,
            boolean scansAllRoots,
            Path outputDirectory,
            Findings findings) {
        this.findings = findings;
        this.seed = seed;
        this.scansAllRoots = scansAllRoots;
        this.callIntervalNanos = 1_000_000_000L / callsPerSecond;
        for (int index = 0; index < options.clientCount(); index++) {
            Duration timeout = CLIENT_TIMEOUTS.get(index % CLIENT_TIMEOUTS.size());
            ArcstoreClient client = ArcstoreClient.open(
                    options.client().withReadTimeout(timeout).withWriteTimeout(timeout));
            clients.add(new RecordingClient("client" + clients.size(), client, findings));
        }
        this.directCaller = new DirectCaller(clients.getFirst().client(), findings);
        this.gatewayCaller = options.gateway() == null
                ? null
                : new GatewayCaller(
                        options.gateway(),
                        options.client().token(),
                        options.usesNodeHttp(),
                        clients.getFirst(),
                        findings);
        this.auditor = new HistoryAuditor(clients.getFirst(), outputDirectory, findings);
        this.transactionLoad = new TransactionLoad(
                clients, options.hasPreviousGateway() ? null : gatewayCaller, seed, () -> !isStopped, findings);
        this.transactionAuditor = new TransactionAuditor(clients.getFirst(), outputDirectory, findings);
        this.ledger = new Ledger(seed, suspensionLock.readLock(), findings);
        for (int index = 0; index < ACTIVE_ROOT_COUNT; index++) {
            activeRoots.add(createRoot(index < GIANT_ROOT_COUNT));
        }
        CursorCheck cursorCheck = new CursorCheck(
                clients.getFirst().client(),
                seed,
                () -> !isStopped,
                suspensionLock.readLock(),
                scansAllRoots,
                findings);
        this.sender = CompletableFuture.allOf(
                startThread(this::sendCalls),
                startThread(cursorCheck::runPasses),
                startThread(this::runLedger),
                options.writesCatalogs() ? startThread(this::writeCatalogs) : CompletableFuture.completedFuture(null));
    }

    List<RootHistory> getActiveRoots() {
        return List.copyOf(activeRoots);
    }

    /** Returns a new root in {@code collection} that gets no random calls, and is read and checked at the end. */
    RootHistory createAuditedRoot(String collection) {
        RootHistory root = new RootHistory(
                collection + "/" + seed + "-" + lastAuditedRootId.incrementAndGet(), false, findings::getElapsedNanos);
        auditor.addRoot(root);
        return root;
    }

    /** Returns a client with the longest timeout. */
    RecordingClient getClient() {
        return clients.getFirst();
    }

    List<RootHistory> listAuditedRoots() {
        return auditor.listRoots();
    }

    Ledger getLedger() {
        return ledger;
    }

    DirectCaller getDirectCaller() {
        return directCaller;
    }

    /** Runs {@code action} while the workload has no call in flight. */
    void runWhileSuspended(Runnable action) {
        suspensionLock.writeLock().lock();
        try {
            waitUntilIdle();
            action.run();
        } finally {
            suspensionLock.writeLock().unlock();
        }
    }

    /** Runs {@code action} outside of {@link #runWhileSuspended}. */
    void runBesideLoad(Runnable action) {
        suspensionLock.readLock().lock();
        try {
            action.run();
        } finally {
            suspensionLock.readLock().unlock();
        }
    }

    /** Waits until a write on each active root has been applied. */
    void waitUntilWritable() {
        List<RootHistory> remainingRoots = new ArrayList<>(activeRoots);
        Waits.waitUntilEmpty("a successful write on each active root", () -> {
            remainingRoots.removeIf(root -> putProfile(root).isEmpty());
            return remainingRoots.stream().map(RootHistory::getCoordinate).toList();
        });
    }

    /** Sends an unconditional put, and returns its error code, or empty if it was applied. */
    Optional<ErrorCode> putProfile(RootHistory root) {
        return getClient()
                .sendWrite(root, List.of(Mutation.put(root.getCoordinate() + "/profile", root.createValue())))
                .join();
    }

    /** Stops the load, reads every root that it ever used, and checks all histories. */
    void stopAndCheck() {
        isStopped = true;
        sender.join();
        activeRoots.forEach(auditor::retireRoot);
        try {
            waitUntilIdle();
            auditor.readAllRoots();
            transactionLoad.getGroups().parallelStream().forEach(transactionAuditor::checkGroup);
            if (ledger.hasTransfers()) {
                ledger.checkFinalAmounts(getClient().client());
            }
        } finally {
            auditor.checkAllRoots();
        }
    }

    @Override
    public void close() {
        isStopped = true;
        auditor.close();
        if (gatewayCaller != null) {
            gatewayCaller.close();
        }
        clients.forEach(client -> client.client().close());
    }

    /** Runs {@code task} on a new thread, and reports its failure as a violation. */
    CompletableFuture<Void> startThread(Runnable task) {
        return CompletableFuture.runAsync(task, Thread.ofPlatform().daemon()::start)
                .exceptionally(failure -> {
                    findings.addViolation(Promise.PROGRESS, "a workload thread stopped: " + failure);
                    return null;
                });
    }

    private void waitUntilIdle() {
        Waits.waitUntilEmpty(
                "every call to complete",
                () -> inFlightCount.get() == 0 ? List.of() : List.of(inFlightCount + " in flight"));
    }

    private RootHistory createRoot(boolean isGiant) {
        lastRootId++;
        RootHistory root = new RootHistory(
                (isGiant ? "sellers/" : "users/") + seed + "-" + lastRootId, isGiant, findings::getElapsedNanos);
        if (isGiant) {
            SplitRequester requester = new SplitRequester(
                    getClient().client(), root.getCoordinate(), () -> !isStopped && !root.isFull(), findings);
            requester.startSplits(new SplittableRandom(seed + lastRootId));
        }
        return root;
    }

    private void writeCatalogs() {
        CatalogLoad load = new CatalogLoad(this, seed);
        while (!isStopped) {
            suspensionLock.readLock().lock();
            try {
                load.runStep();
            } finally {
                suspensionLock.readLock().unlock();
            }
        }
    }

    private boolean hasTransactions() {
        return directCaller.getNewestTopology().isEnabled(Feature.CHANGE_SETS);
    }

    private void runLedger() {
        ledger.startSplits(getClient().client(), () -> !isStopped);
        while (!isStopped && !hasTransactions()) {
            Waits.sleep(Duration.ofMillis(100));
        }
        List<ArcstoreClient> callers =
                clients.stream().map(RecordingClient::client).toList();
        IntStream.range(0, LEDGER_THREAD_COUNT)
                .mapToObj(index -> startThread(
                        () -> ledger.sendCalls(callers, new SplittableRandom(seed + index), () -> !isStopped)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private void sendCalls() {
        RandomGenerator random = new SplittableRandom(seed);
        long nextCallNanos = System.nanoTime();
        long nextRefreshNanos = nextCallNanos;
        while (!isStopped) {
            long nowNanos = System.nanoTime();
            if (nowNanos - nextRefreshNanos >= 0) {
                nextRefreshNanos = nowNanos + 500_000_000;
                var _ = getClient().client().fetchTopologyAsync().thenAccept(directCaller::addTopology);
            }
            int callCount = random.nextInt(1, 6);
            suspensionLock.readLock().lock();
            try {
                sendConcurrentCalls(callCount, random);
                if (hasTransactions() && random.nextInt(100) < TRANSACTION_PERCENT) {
                    transactionLoad.sendCalls(callCount).forEach(call -> trackCall(call, "a group of roots"));
                }
            } finally {
                suspensionLock.readLock().unlock();
            }
            nextCallNanos = Math.max(nextCallNanos, nowNanos - MAX_SCHEDULE_LAG_NANOS) + callCount * callIntervalNanos;
            LockSupport.parkNanos(nextCallNanos - System.nanoTime());
        }
    }

    private void sendConcurrentCalls(int callCount, RandomGenerator random) {
        int rootIndex = random.nextInt(ACTIVE_ROOT_COUNT);
        RootHistory previousRoot = activeRoots.get(rootIndex);
        if (previousRoot.isFull()) {
            activeRoots.set(rootIndex, createRoot(previousRoot.isGiant()));
            auditor.retireRoot(previousRoot);
        }
        RootHistory root = activeRoots.get(rootIndex);
        boolean isSplit = ClusterObserver.findArcs(directCaller.getNewestTopology(), root.getCoordinate())
                        .size()
                > 1;
        for (int index = 0; index < callCount && root.tryBeginCall(); index++) {
            findings.addCount("calls on split roots", isSplit ? 1 : 0);
            trackCall(sendRandomCall(root, random).whenComplete((_, _) -> root.endCall()), root.getCoordinate());
        }
    }

    private void trackCall(CompletableFuture<?> call, String target) {
        inFlightCount.incrementAndGet();
        var _ = call.whenComplete((_, failure) -> {
            if (failure != null) {
                findings.addViolation(Promise.HISTORY, "cannot record a call on " + target + ": " + failure);
            }
            inFlightCount.decrementAndGet();
        });
    }

    private CompletableFuture<?> sendRandomCall(RootHistory root, RandomGenerator random) {
        if (gatewayCaller != null
                && random.nextInt(100) < (gatewayCaller.usesNodes() ? NODE_HTTP_PERCENT : GATEWAY_PERCENT)) {
            return gatewayCaller.sendRandomCall(root, random);
        }
        CallGenerator generator = new CallGenerator(root, random);
        RecordingClient client = clients.get(random.nextInt(clients.size()));
        int percentile = random.nextInt(100);
        if (percentile < 12) {
            return directCaller.sendRandomCall(root, random);
        }
        if (percentile < 22 && directCaller.getNewestTopology().isEnabled(Feature.SELECTIONS)) {
            return new SelectiveCaller(client, root, random, scansAllRoots).sendRandomCall();
        }
        if (percentile < 60) {
            return client.sendRead(root, generator.drawRead());
        }
        List<Mutation> mutations = generator.drawWrite();
        if (percentile < 64) {
            return client.sendRepeatedWrite(
                    root, mutations, clients.get(random.nextInt(clients.size())).client());
        }
        if (percentile < 85) {
            return client.sendWrite(root, mutations);
        }
        // A stale read is most likely immediately after an acknowledgement.
        RecordingClient reader = clients.get(random.nextInt(clients.size()));
        List<SubringQuery> queries =
                List.of(SubringQuery.ofDocument(mutations.getLast().coordinate()));
        return client.sendWrite(root, mutations).thenCompose(_ -> reader.sendRead(root, queries));
    }
}
