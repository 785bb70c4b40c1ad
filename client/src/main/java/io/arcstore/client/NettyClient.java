package io.arcstore.client;

import io.arcstore.model.AccessToken;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.RestoreRun;
import io.arcstore.model.Topology;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.FeedPage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.AttemptCounts;
import io.arcstore.routing.CallScope;
import io.arcstore.routing.CapturedArc;
import io.arcstore.routing.Document;
import io.arcstore.routing.ExportPage;
import io.arcstore.routing.IndexQuery;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import io.arcstore.routing.PartialResultBudget;
import io.arcstore.routing.QueryPage;
import io.arcstore.routing.Router;
import io.arcstore.routing.ScanPage;
import io.arcstore.routing.ScanQuery;
import io.arcstore.routing.SeenPositions;
import io.arcstore.routing.Subring;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Admits calls up to the in-flight limit, and passes each to one of its event loops. Large requests and results have loops of
 * their own, and so their own connections and scores of nodes: a page waits neither behind them in a socket nor for their decoding.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class NettyClient implements ArcstoreClient {
    private static final int ALWAYS_ADMITTED_CALLS = 16_384;
    private static final int TIMEOUT_PER_MAX_DELAY = 20;
    private static final long MAX_FEED_WAIT_MILLIS = TimeUnit.DAYS.toMillis(1);

    private static final int MAX_SMALL_WRITE_BYTES = 64 << 10;

    private final ClientOptions options;
    private final boolean isBulkWriter;
    private final CallTimeout readTimeout;
    private final CallTimeout writeTimeout;
    private final CallWatchdog watchdog;
    private final long readTimeoutNanos;
    private final Connector connector;
    private final IoThreads threads;
    private final IoThreads bulkThreads;
    private final List<ClientLoop> loops;
    private final List<ClientLoop> bulkLoops;
    private final AtomicInteger bulkCallCount;
    private final LoopAffinity affinity;
    private final SharedTopology sharedTopology;
    private final AtomicInteger inFlightCount;
    private final WideReadBudget wideReadBudget;
    private final PartialResultBudget partialResultBudget;
    private final @Nullable LocalNode localNode;
    private final @Nullable CallScope scope;
    private final AtomicBoolean isClosed;

    private final List<CallListener> callListeners;

    /** {@code kind} is null if the duration of the call is not measured. */
    private record CallTimeout(long nanos, @Nullable CallKind kind) {
        boolean isWrite() {
            return kind == CallKind.WRITE;
        }
    }

    /** A read or a write. */
    private interface DataCall<T> {
        void startCall(Router router, long timeoutNanos, Consumer<T> onSuccess, Consumer<ArcstoreException> onFailure);
    }

    /** {@code threadFactory} is called after the options have been checked, so that a refusal leaves no threads. */
    NettyClient(
            ClientOptions options,
            Supplier<IoThreads> threadFactory,
            @Nullable ArcstoreClient predecessor,
            boolean isBulkWriter) {
        this(options, threadFactory, predecessor, isBulkWriter, null);
    }

    /** Creates a client that runs in the process of {@code localNode}, unless that is null. */
    NettyClient(
            ClientOptions options,
            Supplier<IoThreads> threadFactory,
            @Nullable ArcstoreClient predecessor,
            boolean isBulkWriter,
            @Nullable LocalNode localNode) {
        options.seeds().forEach(Addresses::parseAddress);
        this.options = options;
        this.localNode = localNode;
        this.scope = null;
        this.callListeners = new CopyOnWriteArrayList<>();
        this.bulkCallCount = new AtomicInteger();
        this.inFlightCount = new AtomicInteger();
        this.isClosed = new AtomicBoolean();
        long budgetBytes = Runtime.getRuntime().maxMemory() / (localNode == null ? 8 : 32);
        this.wideReadBudget = new WideReadBudget(budgetBytes);
        this.partialResultBudget = new PartialResultBudget(budgetBytes);
        this.isBulkWriter = isBulkWriter;
        this.readTimeoutNanos = options.readTimeout().toNanos();
        this.readTimeout = new CallTimeout(readTimeoutNanos, null);
        this.writeTimeout = new CallTimeout(options.writeTimeout().toNanos(), CallKind.WRITE);
        this.connector = new Connector(options, address -> {
            InetSocketAddress ownSocket = localNode == null ? null : localNode.findOwnSocket(address);
            return ownSocket == null ? Addresses.resolveAllAddresses(address) : List.of(ownSocket);
        });
        this.threads = threadFactory.get();
        this.bulkThreads = IoThreads.create(options.ioThreadCount());
        this.affinity = new LoopAffinity(
                (int) StreamSupport.stream(threads.group.spliterator(), false).count(), this::getQueueDelayNanos);
        this.sharedTopology = new SharedTopology(
                affinity::offerTopology,
                predecessor instanceof NettyClient previous
                        ? previous.sharedTopology.getSeenPositions()
                        : new SeenPositions());
        this.loops = createLoops(threads, RequestClass.SMALL);
        this.bulkLoops = createLoops(bulkThreads, RequestClass.LARGE);
        this.watchdog = new CallWatchdog(Stream.concat(loops.stream(), bulkLoops.stream())
                .map(ClientLoop::getCallbackTracker)
                .toList());
        if (localNode != null) {
            // Only the callbacks of an application block.
            watchdog.close();
        }
    }

    /** Creates a view of {@code client} whose calls belong to {@code scope}, and whose small ones run on {@code loop}. */
    NettyClient(NettyClient client, ClientLoop loop, CallScope scope) {
        this.loops = List.of(loop);
        this.scope = scope;
        this.options = client.options;
        this.isBulkWriter = client.isBulkWriter;
        this.readTimeout = client.readTimeout;
        this.writeTimeout = client.writeTimeout;
        this.watchdog = client.watchdog;
        this.readTimeoutNanos = client.readTimeoutNanos;
        this.connector = client.connector;
        this.threads = client.threads;
        this.bulkThreads = client.bulkThreads;
        this.bulkLoops = client.bulkLoops;
        this.bulkCallCount = client.bulkCallCount;
        this.affinity = client.affinity;
        this.sharedTopology = client.sharedTopology;
        this.inFlightCount = client.inFlightCount;
        this.wideReadBudget = client.wideReadBudget;
        this.partialResultBudget = client.partialResultBudget;
        this.localNode = client.localNode;
        this.isClosed = client.isClosed;
        this.callListeners = client.callListeners;
    }

    /** Returns the loop of this client on {@code eventLoop}, or a new one that the caller closes. */
    ClientLoop obtainLoop(EventLoop eventLoop) {
        return loops.stream()
                .filter(loop -> loop.runsOn(eventLoop))
                .findFirst()
                .orElseGet(() -> createLoop(eventLoop, threads, RequestClass.SMALL));
    }

    private long getQueueDelayNanos(int loopIndex) {
        return loops.get(loopIndex).getSubmissions().getDelayNanos();
    }

    private List<ClientLoop> createLoops(IoThreads source, RequestClass requestClass) {
        return StreamSupport.stream(source.group.spliterator(), false)
                .map(eventLoop -> createLoop((EventLoop) eventLoop, source, requestClass))
                .toList();
    }

    private ClientLoop createLoop(EventLoop eventLoop, IoThreads source, RequestClass requestClass) {
        return new ClientLoop(
                eventLoop,
                source.socketFactory,
                connector,
                sharedTopology,
                options,
                requestClass,
                isBulkWriter,
                localNode);
    }

    @Override
    public CompletableFuture<Page> readAsync(String coordinate, List<Subring> subrings) {
        Objects.requireNonNull(coordinate, "coordinate");
        List<Subring> copy = List.copyOf(subrings);
        return wideReadBudget.admitRead(
                coordinate,
                copy,
                () -> submitAsSmall(
                        coordinate,
                        new CallTimeout(readTimeoutNanos, CallKind.PAGE),
                        (router, timeoutNanos, onSuccess, onFailure) ->
                                router.read(coordinate, copy, timeoutNanos, onSuccess, onFailure),
                        Router::addNodesOfRefusal));
    }

    @Override
    public CompletableFuture<List<Optional<Document>>> getManyAsync(List<String> coordinates) {
        List<String> copy = List.copyOf(coordinates);
        return submitAsSmall(
                null,
                new CallTimeout(readTimeoutNanos, CallKind.MULTI_GET),
                (router, timeoutNanos, onSuccess, onFailure) ->
                        router.getDocuments(copy, partialResultBudget, timeoutNanos, onSuccess, onFailure),
                (documents, refusal) -> documents);
    }

    @Override
    public CompletableFuture<ScanPage> scanPageAsync(ScanQuery query) {
        Objects.requireNonNull(query, "query");
        return submitCall(
                selectBulkLoop(),
                new CallTimeout(readTimeoutNanos, CallKind.SCAN),
                (router, call) -> router.scanPage(
                        query, partialResultBudget, call.timeoutNanos, call::setResult, call::setFailure));
    }

    @Override
    public CompletableFuture<QueryPage> queryPageAsync(IndexQuery query) {
        return submitAsSmall(
                query.root(),
                new CallTimeout(readTimeoutNanos, CallKind.QUERY),
                (router, timeoutNanos, onSuccess, onFailure) ->
                        router.queryPage(query, partialResultBudget, timeoutNanos, onSuccess, onFailure),
                (page, refusal) -> page);
    }

    @Override
    public CompletableFuture<Long> batchAsync(List<Operation> operations) {
        return submitWrite(operations, /* isTransaction= */ false, RestoreRun.NO_ID, WriteResult::version);
    }

    @Override
    public CompletableFuture<WriteResult> executeBatchAsync(List<Operation> operations) {
        return submitWrite(operations, /* isTransaction= */ false, RestoreRun.NO_ID, Function.identity());
    }

    @Override
    public CompletableFuture<WriteResult> executeTransactionAsync(List<Operation> operations) {
        return submitWrite(operations, /* isTransaction= */ true, RestoreRun.NO_ID, Function.identity());
    }

    <T> CompletableFuture<T> submitWrite(
            List<Operation> operations, boolean isTransaction, long restoreId, Function<WriteResult, T> resultMapper) {
        List<Operation> copy = List.copyOf(operations);
        DataCall<T> write = (router, timeoutNanos, onSuccess, onFailure) -> router.startWrite(
                copy,
                isTransaction,
                restoreId,
                timeoutNanos,
                result -> onSuccess.accept(resultMapper.apply(result)),
                onFailure);
        return isLarge(copy)
                ? submitCall(
                        selectBulkLoop(),
                        writeTimeout,
                        (router, call) -> write.startCall(router, call.timeoutNanos, call::setResult, call::setFailure))
                : submitAsSmall(
                        copy.isEmpty() ? null : copy.get(0).coordinate(),
                        writeTimeout,
                        write,
                        (version, refusal) -> version);
    }

    @Override
    public CompletableFuture<ExportPage> exportPageAsync(@Nullable String coordinate, @Nullable String cursor) {
        return submitCall(
                selectBulkLoop(),
                readTimeout,
                (router, call) ->
                        router.exportPage(coordinate, cursor, call.timeoutNanos, call::setResult, call::setFailure));
    }

    @Override
    public CompletableFuture<FeedPage> readFeedAsync(ChangeRequest.ReadFeed request) {
        long waitMillis = Math.max(0, Math.min(request.waitMillis(), MAX_FEED_WAIT_MILLIS));
        ChangeRequest.ReadFeed bounded = request.withCursor(request.cursor(), waitMillis);
        // One router keeps a shard on the node that has read ahead for it.
        return submitCall(
                bulkLoops.get(Math.floorMod(request.getShardHash(), bulkLoops.size())),
                new CallTimeout(TimeUnit.MILLISECONDS.toNanos(waitMillis) + readTimeoutNanos, null),
                (router, call) -> router.readFeed(bounded, readTimeoutNanos, call::setResult, call::setFailure));
    }

    @Override
    public CompletableFuture<Location> locateAsync(String coordinate) {
        Objects.requireNonNull(coordinate, "coordinate");
        // Outside the prefixes of the token, the redacted arcs would give a wrong answer.
        return new CallFuture<String>()
                .completeAsync(() -> coordinate, Runnable::run)
                .thenApply(Coordinate::parse)
                .thenCompose(parsed -> resolveTokenAsync(localNode == null ? options.token() : localNode.getToken(), 1)
                        .thenCompose(token -> {
                            token.requireSubtree(parsed);
                            boolean canReadStatus = token.prefixes().isEmpty();
                            return submitQuery(router -> new LocationQuery(
                                            router, options.statusTimeout(), coordinate, canReadStatus)
                                    .findLocation());
                        }));
    }

    @Override
    public CompletableFuture<AccessToken> resolveTokenAsync(String token, long minEpoch) {
        Objects.requireNonNull(token, "token");
        return submitCall((router, call) ->
                router.resolveToken(token, minEpoch, readTimeoutNanos, call::setResult, call::setFailure));
    }

    @Override
    public CompletableFuture<ClusterStatus> getStatusAsync() {
        return submitQuery(router -> new StatusQuery(router, options.statusTimeout()).collectStatus());
    }

    @Override
    public CompletableFuture<Topology> fetchTopologyAsync() {
        return submitCall((router, call) -> router.fetchTopology(readTimeoutNanos, call::setResult, call::setFailure));
    }

    @Override
    public @Nullable Topology findTopology() {
        return sharedTopology.find();
    }

    @Override
    public CompletableFuture<Response> callNodeAsync(String node, Request request, Duration timeout) {
        Objects.requireNonNull(node, "node");
        Objects.requireNonNull(request, "request");
        boolean isRead = request instanceof BackupRequest.ReadCapturedArc
                || request instanceof Request.Read
                || request instanceof Request.TentativeRead;
        return submitCall(
                isRead ? selectBulkLoop() : selectLoop(null),
                null,
                (router, call) ->
                        router.callNode(node, request, TimeUnit.NANOSECONDS.convert(timeout), call::setResult));
    }

    @Override
    public CompletableFuture<Response> callControllerAsync(ControllerRequest request, Duration timeout) {
        Objects.requireNonNull(request, "request");
        return submitCall(
                selectLoop(null),
                null,
                (router, call) ->
                        router.callController(request, TimeUnit.NANOSECONDS.convert(timeout), call::setResult));
    }

    @Override
    public List<CapturedArc> captureInterval(Interval interval, boolean isRetained) {
        Objects.requireNonNull(interval, "interval");
        return Futures.await(() -> submitCall(
                selectLoop(null),
                null,
                (router, call) -> router.captureInterval(
                        interval, isRetained, 0, readTimeoutNanos, call::setResult, call::setFailure)));
    }

    @Override
    public List<CapturedArc> advanceVersions(Interval interval, long minVersion) {
        Objects.requireNonNull(interval, "interval");
        return Futures.awaitChange(() -> submitCall(
                selectLoop(null),
                null,
                (router, call) -> router.captureInterval(
                        interval, false, minVersion, writeTimeout.nanos(), call::setResult, call::setFailure)));
    }

    @Override
    public void close() {
        if (!isClosed.getAndSet(true)) {
            loops.forEach(ClientLoop::requestClose);
            bulkLoops.forEach(ClientLoop::requestClose);
            threads.requestShutdown();
            bulkThreads.requestShutdown();
            bulkThreads.group.terminationFuture().addListener(terminated -> connector.close());
        }
        if (!Futures.isIoThread()) {
            threads.awaitShutdown();
            bulkThreads.awaitShutdown();
        }
        watchdog.close();
    }

    void addCallListener(CallListener listener) {
        callListeners.add(listener);
    }

    int getInFlightCount() {
        return inFlightCount.get();
    }

    long sumAttempts(ToLongFunction<AttemptCounts> getter) {
        return Stream.concat(loops.stream(), bulkLoops.stream())
                .map(loop -> loop.getRouter().getAttemptCounts())
                .mapToLong(getter)
                .sum();
    }

    /** Runs {@code query} on a loop, after its router has fetched the topology. */
    private <T> CompletableFuture<T> submitQuery(Function<Router, CompletableFuture<T>> query) {
        return submitCall((router, call) -> router.fetchTopology(
                readTimeoutNanos,
                topology -> CompletableFuture.completedFuture(router)
                        .thenCompose(query)
                        .whenComplete((result, failure) -> {
                            if (failure == null) {
                                call.setResult(result);
                            } else {
                                call.setFailure(
                                        failure instanceof CompletionException
                                                ? Objects.requireNonNull(failure.getCause())
                                                : failure);
                            }
                        }),
                call::setFailure));
    }

    /** Only a node knows the cost of a call. TOO_LARGE proves that it had no effect, so it is then repeated on a bulk loop. */
    private <T> CompletableFuture<T> submitAsSmall(
            @Nullable String coordinate,
            CallTimeout timeout,
            DataCall<T> dataCall,
            BiFunction<T, ArcstoreException, T> refusalMerger) {
        return submitCall(
                selectLoop(coordinate),
                timeout,
                (router, call) -> dataCall.startCall(router, call.timeoutNanos, call::setResult, failure -> {
                    if (failure.getCode() != ErrorCode.TOO_LARGE) {
                        call.setFailure(failure);
                        return;
                    }
                    long remainingNanos = Math.max(0, timeout.nanos() - call.getAgeNanos());
                    call.continueOn(
                            selectBulkLoop(),
                            new CallTimeout(remainingNanos, timeout.kind()),
                            (bulkRouter, bulkCall) -> dataCall.startCall(
                                    bulkRouter,
                                    bulkCall.timeoutNanos,
                                    result -> bulkCall.setResult(refusalMerger.apply(result, failure)),
                                    bulkCall::setFailure));
                }));
    }

    private static boolean isLarge(List<Operation> operations) {
        long byteCount = 0;
        for (Operation operation : operations) {
            byteCount += operation.json().length;
        }
        return byteCount > MAX_SMALL_WRITE_BYTES;
    }

    private ClientLoop selectBulkLoop() {
        return bulkLoops.get(Math.floorMod(bulkCallCount.getAndIncrement(), bulkLoops.size()));
    }

    private <T> CompletableFuture<T> submitCall(BiConsumer<Router, AdmittedCall<T>> starter) {
        return submitCall(selectLoop(null), readTimeout, starter);
    }

    /** {@code timeout} is null for the calls of commands, which the watchdog must not end with an exception. */
    private <T> CompletableFuture<T> submitCall(
            ClientLoop loop, @Nullable CallTimeout timeout, BiConsumer<Router, AdmittedCall<T>> starter) {
        AdmittedCall<T> call = new AdmittedCall<>(new CallFuture<>(), loop, timeout, starter);
        CodecPreloader.countCall();
        int callCount = inFlightCount.incrementAndGet();
        if (callCount > options.maxInFlightRequests()) {
            call.setFailure(new ArcstoreException(
                    ErrorCode.OVERLOADED,
                    "the client has reached maxInFlightRequests, which is " + options.maxInFlightRequests()));
        } else if (callCount > ALWAYS_ADMITTED_CALLS
                && loop.getSubmissions().getDelayNanos() > readTimeoutNanos / TIMEOUT_PER_MAX_DELAY) {
            call.setFailure(new ArcstoreException(
                    ErrorCode.OVERLOADED, "the client's I/O threads are saturated; ioThreadCount is " + loops.size()));
        } else {
            loop.getSubmissions().submitCall(call);
        }
        return call.future;
    }

    private ClientLoop selectLoop(@Nullable String coordinate) {
        if (threads.isShared) {
            for (ClientLoop loop : loops) {
                if (loop.isCurrentThread()) {
                    return loop;
                }
            }
        }
        return loops.get(affinity.selectLoop(coordinate));
    }

    /** A call that counts as in flight until the router ends it, also if its future is cancelled. */
    private final class AdmittedCall<T> extends SubmissionQueue.Submission {
        private final CompletableFuture<T> future;
        private final ClientLoop loop;
        private final Router router;
        private final BiConsumer<Router, AdmittedCall<T>> starter;
        private final CallWatchdog.@Nullable WatchedCall watch;
        private final @Nullable CallKind kind;

        /** From the start of the call on its loop, this is the timeout that remains for the router. */
        private long timeoutNanos;

        /** The age of the call when it came from another loop. */
        private long previousNanos;

        AdmittedCall(
                CompletableFuture<T> future,
                ClientLoop loop,
                @Nullable CallTimeout timeout,
                BiConsumer<Router, AdmittedCall<T>> starter) {
            this.future = future;
            this.loop = loop;
            this.router = loop.getRouter();
            this.watch = timeout == null || localNode != null
                    ? null
                    : watchdog.watchCall(loop.getCallbackTracker(), future, timeout.nanos(), timeout.isWrite());
            this.starter = starter;
            this.kind = timeout == null ? null : timeout.kind();
            this.timeoutNanos = timeout == null ? Long.MAX_VALUE : timeout.nanos();
        }

        @Override
        void rejectCall() {
            setFailure(new ArcstoreException(ErrorCode.UNAVAILABLE, "the client was closed"));
        }

        @Override
        void startCall() {
            if (watch != null && !watch.tryStart()) {
                inFlightCount.decrementAndGet();
                return;
            }
            boolean hasBacklog = inFlightCount.get() > SubmissionQueue.MAX_CALLS_PER_POLL;
            loop.adoptLocalTopology();
            sharedTopology.exchangeWith(router);
            try {
                // Without a backlog, the wait was a pause. Without a topology, it was the start of the process.
                if (hasBacklog && router.findTopology() != null) {
                    timeoutNanos = loop.getQueueWaitPolicy().admitCall(getAgeNanos(), timeoutNanos, System.nanoTime());
                } else if (hasBacklog) {
                    QueueWaitPolicy.checkTimeout(getAgeNanos(), timeoutNanos);
                }
                router.runInScope(scope, () -> starter.accept(router, this));
            } catch (RuntimeException failure) {
                setFailure(failure);
            }
        }

        /** Hands this call, with its admission, to {@code nextLoop}. */
        void continueOn(ClientLoop nextLoop, CallTimeout timeout, BiConsumer<Router, AdmittedCall<T>> nextStarter) {
            sharedTopology.exchangeWith(router);
            if (watch != null) {
                watch.stopWatching();
            }
            AdmittedCall<T> next = new AdmittedCall<>(future, nextLoop, timeout, nextStarter);
            next.previousNanos = getAgeNanos();
            nextLoop.getSubmissions().submitCall(next);
        }

        void setResult(T result) {
            sharedTopology.exchangeWith(router);
            recordDuration(null);
            finishCall(() -> future.complete(result));
        }

        void setFailure(Throwable failure) {
            recordDuration(failure);
            finishCall(() -> future.completeExceptionally(failure));
        }

        private void recordDuration(@Nullable Throwable failure) {
            if (kind == null) {
                return;
            }
            long durationNanos = previousNanos + getAgeNanos();
            if (loop.isCurrentThread()) {
                loop.recordCall(kind, durationNanos, failure);
            }
            for (CallListener listener : callListeners) {
                listener.onCallEnded(kind, durationNanos, failure);
            }
        }

        private void finishCall(Runnable completion) {
            releaseAdmission();
            if (!loop.isCurrentThread()) {
                completion.run();
                return;
            }
            loop.getCallbackTracker().enterCallback();
            try {
                completion.run();
            } finally {
                loop.getCallbackTracker().exitCallback();
            }
        }

        private void releaseAdmission() {
            if (watch != null) {
                watch.stopWatching();
            }
            inFlightCount.decrementAndGet();
        }
    }
}
