package io.arcstore.client;

import io.arcstore.model.AccessToken;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Topology;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import io.arcstore.routing.CapturedArc;
import io.arcstore.routing.ExportPage;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import io.arcstore.routing.Router;
import io.arcstore.routing.Subring;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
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

    private static final int MAX_SMALL_WRITE_BYTES = 64 << 10;

    private final ClientOptions options;
    private final long readTimeoutNanos;
    private final Connector connector;
    private final IoThreads threads;
    private final IoThreads bulkThreads;
    private final List<ClientLoop> loops;
    private final List<ClientLoop> bulkLoops;
    private final AtomicInteger bulkCallCount = new AtomicInteger();
    private final LoopAffinity affinity;
    private final SharedTopology sharedTopology;
    private final AtomicInteger inFlightCount = new AtomicInteger();
    private final WideReadBudget wideReadBudget =
            new WideReadBudget(Runtime.getRuntime().maxMemory() / 8);
    private final AtomicBoolean isClosed = new AtomicBoolean();

    /** A read or a write. */
    private interface DataCall<T> {
        void startCall(Router router, long timeoutNanos, Consumer<T> onSuccess, Consumer<ArcstoreException> onFailure);
    }

    /** {@code threadFactory} is called after the options have been checked, so that a refusal leaves no threads. */
    NettyClient(ClientOptions options, Supplier<IoThreads> threadFactory) {
        options.seeds().forEach(Addresses::parseAddress);
        this.options = options;
        this.readTimeoutNanos = options.readTimeout().toNanos();
        this.connector = new Connector(options, Addresses::resolveAddress);
        this.threads = threadFactory.get();
        this.bulkThreads = IoThreads.create(options.ioThreadCount());
        this.affinity = new LoopAffinity(
                (int) StreamSupport.stream(threads.group.spliterator(), false).count(), this::getQueueDelayNanos);
        this.sharedTopology = new SharedTopology(affinity::offerTopology);
        this.loops = createLoops(threads, RequestClass.SMALL);
        this.bulkLoops = createLoops(bulkThreads, RequestClass.LARGE);
    }

    private long getQueueDelayNanos(int loopIndex) {
        return loops.get(loopIndex).getSubmissions().getDelayNanos();
    }

    private List<ClientLoop> createLoops(IoThreads source, RequestClass requestClass) {
        return StreamSupport.stream(source.group.spliterator(), false)
                .map(eventLoop -> new ClientLoop(
                        (EventLoop) eventLoop, source.socketFactory, connector, sharedTopology, options, requestClass))
                .toList();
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
                        readTimeoutNanos,
                        (router, timeoutNanos, onSuccess, onFailure) ->
                                router.read(coordinate, copy, timeoutNanos, onSuccess, onFailure),
                        Router::addNodesOfRefusal));
    }

    @Override
    public CompletableFuture<Long> batchAsync(List<Operation> operations) {
        List<Operation> copy = List.copyOf(operations);
        long writeTimeoutNanos = options.writeTimeout().toNanos();
        DataCall<Long> write =
                (router, timeoutNanos, onSuccess, onFailure) -> router.write(copy, timeoutNanos, onSuccess, onFailure);
        return isLarge(copy)
                ? submitCall(
                        selectBulkLoop(),
                        (router, call) -> write.startCall(router, writeTimeoutNanos, call::setResult, call::setFailure))
                : submitAsSmall(
                        copy.isEmpty() ? null : copy.get(0).coordinate(),
                        writeTimeoutNanos,
                        write,
                        (version, refusal) -> version);
    }

    @Override
    public CompletableFuture<ExportPage> exportPageAsync(@Nullable String coordinate, @Nullable String cursor) {
        return submitCall(
                selectBulkLoop(),
                (router, call) ->
                        router.exportPage(coordinate, cursor, readTimeoutNanos, call::setResult, call::setFailure));
    }

    @Override
    public CompletableFuture<Location> locateAsync(String coordinate) {
        Objects.requireNonNull(coordinate, "coordinate");
        // Outside the prefixes of the token, the redacted arcs would give a wrong answer.
        return CompletableFuture.completedFuture(coordinate)
                .thenApply(Coordinate::parse)
                .thenCompose(parsed -> resolveTokenAsync(options.token(), 1).thenCompose(token -> {
                    token.requireSubtree(parsed);
                    boolean canReadStatus = token.prefixes().isEmpty();
                    return submitQuery(
                            router -> new LocationQuery(router, options.statusTimeout(), coordinate, canReadStatus)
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
                (router, call) -> router.callNode(node, request, timeout.toNanos(), call::setResult));
    }

    @Override
    public CompletableFuture<Response> callControllerAsync(ControllerRequest request, Duration timeout) {
        Objects.requireNonNull(request, "request");
        return submitCall((router, call) -> router.callController(request, timeout.toNanos(), call::setResult));
    }

    @Override
    public List<CapturedArc> captureInterval(Interval interval, boolean isRetained) {
        Objects.requireNonNull(interval, "interval");
        return Futures.await(() -> submitCall((router, call) ->
                router.captureInterval(interval, isRetained, 0, readTimeoutNanos, call::setResult, call::setFailure)));
    }

    @Override
    public List<CapturedArc> advanceVersions(Interval interval, long minVersion) {
        Objects.requireNonNull(interval, "interval");
        return Futures.await(() -> submitCall((router, call) -> router.captureInterval(
                interval, false, minVersion, options.writeTimeout().toNanos(), call::setResult, call::setFailure)));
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
            long timeoutNanos,
            DataCall<T> dataCall,
            BiFunction<T, ArcstoreException, T> refusalMerger) {
        return submitCall(
                selectLoop(coordinate),
                (router, call) -> dataCall.startCall(router, timeoutNanos, call::setResult, failure -> {
                    if (failure.getCode() != ErrorCode.TOO_LARGE) {
                        call.setFailure(failure);
                        return;
                    }
                    long remainingNanos = Math.max(0, timeoutNanos - call.getAgeNanos());
                    call.continueOn(
                            selectBulkLoop(),
                            (bulkRouter, bulkCall) -> dataCall.startCall(
                                    bulkRouter,
                                    remainingNanos,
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
        return submitCall(selectLoop(null), starter);
    }

    private <T> CompletableFuture<T> submitCall(ClientLoop loop, BiConsumer<Router, AdmittedCall<T>> starter) {
        AdmittedCall<T> call = new AdmittedCall<>(new CompletableFuture<>(), loop.getRouter(), starter);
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
        private final Router router;
        private final BiConsumer<Router, AdmittedCall<T>> starter;

        AdmittedCall(CompletableFuture<T> future, Router router, BiConsumer<Router, AdmittedCall<T>> starter) {
            this.future = future;
            this.router = router;
            this.starter = starter;
        }

        @Override
        void rejectCall() {
            setFailure(new ArcstoreException(ErrorCode.UNAVAILABLE, "the client was closed"));
        }

        @Override
        void startCall() {
            sharedTopology.exchangeWith(router);
            try {
                starter.accept(router, this);
            } catch (RuntimeException failure) {
                setFailure(failure);
            }
        }

        /** Hands this call, with its admission, to {@code loop}. */
        void continueOn(ClientLoop loop, BiConsumer<Router, AdmittedCall<T>> nextStarter) {
            sharedTopology.exchangeWith(router);
            loop.getSubmissions().submitCall(new AdmittedCall<>(future, loop.getRouter(), nextStarter));
        }

        void setResult(T result) {
            sharedTopology.exchangeWith(router);
            inFlightCount.decrementAndGet();
            future.complete(result);
        }

        void setFailure(Throwable failure) {
            inFlightCount.decrementAndGet();
            future.completeExceptionally(failure);
        }
    }
}
