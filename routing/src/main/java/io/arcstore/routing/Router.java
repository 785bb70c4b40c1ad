package io.arcstore.routing;

import io.arcstore.model.AccessToken;
import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RestoreRun;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.CredentialRequest;
import io.arcstore.protocol.FeedPage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.protocol.write.PartAddress;
import io.arcstore.protocol.write.WriteResult;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Routes, hedges and retries requests. It belongs to one event loop and has no I/O, thread or clock of its own, so the
 * client, the simulator and the nodes all run this code.
 *
 * <p>Every call ends with exactly one callback, at its timeout at the latest, and possibly before the method returns.
 * A callback may start further calls and must not throw. The host bounds the number of calls in progress.
 */
public final class Router {
    private final Dispatcher dispatcher;
    private final RouteTable table;
    private final IdentityCheck identityCheck;
    private final RouterContext context;
    private final SplitRootReader splitRootReader;
    private final FeedNodes feedNodes = new FeedNodes();
    private final long clientId;
    private long writeCount;
    private long captureCount;

    /**
     * Creates a router that fetches its topology from {@code seeds} when it first needs one.
     *
     * @param random must differ between routers and between starts, because it supplies the request ids
     */
    public Router(Scheduler scheduler, RandomGenerator random, RequestSender sender, List<String> seeds) {
        this(scheduler, random, sender, seeds, RequestClass.MIXED, new SeenPositions());
    }

    /** Creates a router whose connections carry the requests of {@code requestClass}. The routers of one client share {@code seenPositions}. */
    public Router(
            Scheduler scheduler,
            RandomGenerator random,
            RequestSender sender,
            List<String> seeds,
            RequestClass requestClass,
            SeenPositions seenPositions) {
        this.dispatcher = new Dispatcher(scheduler, random, sender);
        this.table = new RouteTable(seeds, seenPositions);
        table.scopeSupplier = dispatcher::findScope;
        this.identityCheck = new IdentityCheck(dispatcher, table);
        this.context = new RouterContext(
                dispatcher,
                table,
                new HedgePolicy(),
                new RetryBudget(random),
                new DetourBudget(),
                new ClusterMonitor(dispatcher, table, random),
                requestClass);
        this.splitRootReader = new SplitRootReader(context, random);
        this.clientId = random.nextLong();
    }

    /** Makes the router ignore the seeds of any other cluster. With null, the seeds decide. It precedes the first call. */
    public void setExpectedClusterId(@Nullable String clusterId) {
        table.expectedClusterId = clusterId;
    }

    /** Makes the router prefer the replicas of the node in whose process it runs. It precedes the first call. */
    public void setLocalNodeId(String nodeId) {
        table.localNodeId = nodeId;
    }

    /** Runs {@code starter}, whose calls belong to {@code scope}, and so do all calls that those start. */
    public void runInScope(@Nullable CallScope scope, Runnable starter) {
        dispatcher.runInScope(scope, starter);
    }

    /** Delivers a response. One with an unknown {@code callId} is ignored. */
    public void onResponse(long callId, Response response) {
        dispatcher.onResponse(callId, response);
    }

    /** Delivers a response that its node has sent while it was on {@code history}, which is null if the node does not say. */
    public void onResponse(long callId, Response response, @Nullable SignedHistory history) {
        if (history != null) {
            table.offerSignedHistory(history, /* isFresh= */ true);
        }
        onResponse(callId, history == null ? response : identityCheck.filterResponse(callId, response, history));
    }

    /** Reports that bytes from {@code address} have arrived which complete no response. */
    public void onPartialResponse(String address) {
        table.getPeer(address).lastPartialResponseNanos = dispatcher.getNanos();
    }

    /** Returns whether the host must know the cluster of a node before it calls {@link #confirmSending} for {@code request}. */
    public boolean needsClusterId(Request request) {
        return identityCheck.needsClusterId(request);
    }

    /** Returns whether a queued request is still needed, and may go to the described node. If not, the caller drops it. */
    public boolean confirmSending(
            long callId, String nodeId, @Nullable String clusterId, @Nullable SignedHistory history) {
        return isRequestNeeded(callId) && identityCheck.admitAttempt(callId, nodeId, clusterId, history);
    }

    /** Returns whether a queued request is still needed. If not, the caller drops it. */
    public boolean isRequestNeeded(long callId) {
        return dispatcher.confirmSending(callId);
    }

    /** Returns the time until the timeout of a request that {@link #confirmSending} has just confirmed. */
    public long getRemainingNanos(long callId) {
        return Objects.requireNonNull(dispatcher.findAttempt(callId)).call.deadlineNanos - dispatcher.getNanos();
    }

    /** Reports that no byte of a request has left or will leave this process. */
    public void onNotSent(long callId) {
        dispatcher.onFailure(callId, false);
    }

    /** Reports that the unanswered requests to {@code address} will get no response, although they may have arrived. */
    public void onDisconnected(String address) {
        onDisconnected(address, "connection lost", List.of());
    }

    /** Like {@link #onDisconnected(String)}, except for the requests in {@code unsentCallIds}, which were not sent. */
    public void onDisconnected(String address, String reason, List<Long> unsentCallIds) {
        Peer peer = table.getPeer(address);
        peer.markDown(dispatcher.getNanos());
        peer.disconnectReason = reason;
        peer.isConnectionRetained = false;
        dispatcher.onDisconnected(address, unsentCallIds);
    }

    /** Ends every call as if it had timed out, and every later call at once. */
    public void close() {
        dispatcher.close();
    }

    /** Returns the proof of the latest epoch that a node has shown on the known history, or null. */
    public @Nullable SignedHistory findSignedHistory() {
        return table.findSignedHistory();
    }

    /** Takes the {@link #findSignedHistory} of another router, if it has a later epoch. */
    public void adoptSignedHistory(SignedHistory history) {
        table.offerSignedHistory(history, /* isFresh= */ false);
    }

    /** Takes {@code topology} if it is newer than the known one, supersedes it, or belongs to another cluster. */
    public void adoptTopology(Topology topology) {
        table.adoptTopology(topology);
    }

    /** Takes a descriptor unless a newer one is known. It needs a topology. */
    public void learnDescriptor(Arc arc) {
        table.learnDescriptor(arc);
    }

    public @Nullable Topology findTopology() {
        return table.findTopology();
    }

    public AttemptCounts getAttemptCounts() {
        return dispatcher.attemptCounts;
    }

    /**
     * Returns the newest known descriptors that overlap {@code interval}, by start position. It needs a topology. They
     * can be stale, and leave a gap while only some child arcs of a split are known.
     */
    public List<Arc> findArcs(Interval interval) {
        return table.findOverlapping(interval);
    }

    /** Returns the one of {@link #findArcs} that contains {@code position}, or null. */
    public @Nullable Arc findArc(Position position) {
        return table.findCurrentContaining(position);
    }

    /** Returns the believed leader of {@code arc}, or null. */
    public @Nullable String findLeaderId(Arc arc) {
        return table.getRoute(arc).leader;
    }

    public void forgetLeader(Arc arc) {
        table.getRoute(arc).setLeader(null);
    }

    /** Like {@link #findArcs}, but returns null while the descriptors leave a gap. */
    public @Nullable List<Arc> findCoveringArcs(Interval interval) {
        return table.findCovering(interval);
    }

    /** Asks any node for its topology, and yields the newer of that and the known one. */
    public void fetchTopology(long timeoutNanos, Consumer<Topology> onSuccess, Consumer<ArcstoreException> onFailure) {
        context.monitor().fetchTopology(timeoutNanos, onSuccess, onFailure);
    }

    /** Looks for a newer topology without a call, and ignores a failure. */
    public void pollTopology(long timeoutNanos) {
        context.monitor().pollTopology(timeoutNanos);
    }

    /** Asks any node whose topology has at least {@code minEpoch} for the permissions of {@code token}. */
    public void resolveToken(
            String token,
            long minEpoch,
            long timeoutNanos,
            Consumer<AccessToken> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        context.monitor()
                .resolveToken(new CredentialRequest.ResolveToken(token, minEpoch), timeoutNanos, onSuccess, onFailure);
    }

    /** Reads one snapshot of {@code subrings} or, if there are none, the first page of the whole subtree. */
    public void read(
            String coordinate,
            List<Subring> subrings,
            long timeoutNanos,
            Consumer<Page> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        compileAndRun(
                () -> {
                    ReadPlan plan = ReadPlan.compile(Coordinate.parse(coordinate), subrings, getRootDepths());
                    table.checkOwner(plan.root());
                    return plan;
                },
                timeoutNanos,
                onFailure,
                (plan, remainingNanos) -> startRead(plan, remainingNanos, onSuccess, onFailure));
    }

    /** Yields the document at each of {@code coordinates}, which may lie in any roots. Together they are no snapshot. */
    public void getDocuments(
            List<String> coordinates,
            PartialResultBudget budget,
            long timeoutNanos,
            Consumer<List<Optional<Document>>> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        MultiGet.Reader reader = this::startRead;
        compileAndRun(
                () -> new MultiGet(context, reader, budget, coordinates, onSuccess, onFailure),
                timeoutNanos,
                onFailure,
                MultiGet::start);
    }

    /** Reads the page of {@code query} at its cursor. */
    public void scanPage(
            ScanQuery query,
            PartialResultBudget budget,
            long timeoutNanos,
            Consumer<ScanPage> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        compileAndRun(
                () -> new ScanPager(context, budget, query, onSuccess, onFailure),
                timeoutNanos,
                onFailure,
                ScanPager::start);
    }

    /** Reads the page of {@code query} at its cursor. */
    public void queryPage(
            IndexQuery query,
            PartialResultBudget budget,
            long timeoutNanos,
            Consumer<QueryPage> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        IndexReader.PlanReader reader =
                (plan, nanos, onResults, onError) -> runScans(plan, List.of(), nanos, onResults, onError);
        compileAndRun(
                () -> {
                    IndexReader indexReader = new IndexReader(context, reader, budget, query, onSuccess, onFailure);
                    // The refusal of a non-owner names the owners, which a token may not learn of a foreign root.
                    if (query.root() != null && query.token().overlapsSubtree(Coordinate.parse(query.root()))) {
                        table.checkOwner(PositionCodec.encode(Coordinate.parse(query.root()), getRootDepths()));
                    }
                    return indexReader;
                },
                timeoutNanos,
                onFailure,
                IndexReader::start);
    }

    /** Applies {@code operations} atomically and at most once, and yields the version of the documents that they stored. */
    public void write(
            List<Operation> operations,
            long timeoutNanos,
            Consumer<Long> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        executeBatch(operations, timeoutNanos, result -> onSuccess.accept(result.version()), onFailure);
    }

    /** Like {@link #write}, and also yields the results of the operations. */
    public void executeBatch(
            List<Operation> operations,
            long timeoutNanos,
            Consumer<WriteResult> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        startWrite(operations, /* isTransaction= */ false, RestoreRun.NO_ID, timeoutNanos, onSuccess, onFailure);
    }

    /** Like {@link #executeBatch}, for operations in several roots. */
    public void executeTransaction(
            List<Operation> operations,
            long timeoutNanos,
            Consumer<WriteResult> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        startWrite(operations, /* isTransaction= */ true, RestoreRun.NO_ID, timeoutNanos, onSuccess, onFailure);
    }

    /** Starts a batch or a transaction; see {@link Request.Write#restoreId}. */
    public void startWrite(
            List<Operation> operations,
            boolean isTransaction,
            long restoreId,
            long timeoutNanos,
            Consumer<WriteResult> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        compileAndRun(
                () -> {
                    WritePlan plan = WritePlan.compile(operations, isTransaction, restoreId, getRootDepths());
                    if (!isTransaction) {
                        table.checkOwner(plan.getRoot(0));
                    }
                    return plan;
                },
                timeoutNanos,
                onFailure,
                (plan, remainingNanos) -> dispatcher.start(new WriteCall(
                        context, new RequestId(clientId, ++writeCount), plan, remainingNanos, reply -> {
                            if (reply.response() instanceof Response.WriteResult result) {
                                onSuccess.accept(new WriteResult(result.version(), result.results()));
                            } else {
                                onFailure.accept(createFailure(reply.response()));
                            }
                        })));
    }

    /** Reads the next page of a feed. {@code timeoutNanos} starts after the wait of {@code request}. */
    public void readFeed(
            ChangeRequest.ReadFeed request,
            long timeoutNanos,
            Consumer<FeedPage> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        Consumer<Response> callback = response -> {
            if (response instanceof FeedPage page) {
                onSuccess.accept(page);
            } else {
                onFailure.accept(createFailure(response));
            }
        };
        compileAndRun(
                () -> request,
                timeoutNanos,
                onFailure,
                (same, remainingNanos) ->
                        dispatcher.start(new FeedCall(context, feedNodes, same, remainingNanos, callback)));
    }

    /** Reads the page at {@code cursor} of an export of the subtree of {@code coordinate}, or of everything for null. */
    public void exportPage(
            @Nullable String coordinate,
            @Nullable String cursor,
            long timeoutNanos,
            Consumer<ExportPage> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        compileAndRun(
                () -> new ExportStep(
                        context,
                        coordinate == null ? null : Coordinate.parse(coordinate),
                        cursor,
                        timeoutNanos,
                        onSuccess,
                        onFailure),
                timeoutNanos,
                onFailure,
                (step, remainingNanos) -> step.start());
    }

    /**
     * Yields the last version of every arc that overlaps the non-empty {@code interval}. With {@code isRetained}, the
     * versions are of one moment, and nodes retain a snapshot of each. The interval must then consist of whole roots.
     *
     * @param minVersion if positive, the last version of each arc is first advanced to it, and nothing is retained
     * @param timeoutNanos applies to each of a bounded number of steps
     */
    public void captureInterval(
            Interval interval,
            boolean isRetained,
            long minVersion,
            long timeoutNanos,
            Consumer<List<CapturedArc>> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        startCapture(
                interval,
                isRetained,
                minVersion,
                /* mayDelegate= */ true,
                /* appliesIntents= */ true,
                timeoutNanos,
                onSuccess,
                onFailure);
    }

    /** Serves a {@link BackupRequest.CaptureInterval} on a node. */
    public void coordinateCapture(
            BackupRequest.CaptureInterval capture, long timeoutNanos, Consumer<Response> responder) {
        startCapture(
                capture.interval(),
                /* isRetained= */ true,
                0,
                /* mayDelegate= */ false,
                capture.appliesIntents(),
                timeoutNanos,
                arcs -> responder.accept(new Response.CaptureResult(
                        arcs.stream().map(CapturedArc::toSnapshot).toList())),
                failure -> responder.accept(createRefusal(failure)));
    }

    private void startCapture(
            Interval interval,
            boolean isRetained,
            long minVersion,
            boolean mayDelegate,
            boolean appliesIntents,
            long timeoutNanos,
            Consumer<List<CapturedArc>> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        long snapshotId = clientId + ++captureCount;
        compileAndRun(
                () -> new IntervalCapture(
                        context,
                        interval,
                        snapshotId,
                        isRetained,
                        minVersion,
                        mayDelegate,
                        appliesIntents,
                        timeoutNanos,
                        onSuccess,
                        onFailure),
                timeoutNanos,
                onFailure,
                (capture, remainingNanos) -> capture.startAttempt(0));
    }

    /**
     * Calls the arc that contains the document position {@code position}, and retries after NOT_OWNER, STALE_EPOCH,
     * UNAVAILABLE, OUTCOME_UNKNOWN, a lost connection or silence. It needs a topology.
     *
     * @param requestFactory builds each attempt, which must be idempotent, from the newest descriptor. It returns null to
     *     end the call with STALE_EPOCH, as when the arc has been split; earlier attempts may then still take effect.
     */
    public void callArc(
            Position position,
            ArcTarget target,
            Function<Arc, @Nullable Request> requestFactory,
            long timeoutNanos,
            Consumer<ArcReply> callback) {
        dispatcher.start(new IdempotentCall(
                context, target, () -> table.getContaining(position), requestFactory, timeoutNanos, callback));
    }

    /**
     * Like {@link #callArc}, for the arc whose interval contains {@code boundary}, which need not be a document position.
     * Where that interval is striped, it calls stripe {@code stripeIndex}, which must exist.
     */
    public void callStripe(
            Position boundary,
            int stripeIndex,
            ArcTarget target,
            Function<Arc, @Nullable Request> requestFactory,
            long timeoutNanos,
            Consumer<ArcReply> callback) {
        dispatcher.start(new IdempotentCall(
                context, target, () -> table.getStripe(boundary, stripeIndex), requestFactory, timeoutNanos, callback));
    }

    /** Like {@link #callArc}, to the leader of a part of a transaction, with a request of {@code requestBytes}. */
    public void callPart(
            PartAddress address,
            long requestBytes,
            Function<Arc, @Nullable Request> requestFactory,
            long timeoutNanos,
            Consumer<ArcReply> callback) {
        dispatcher.start(new PartCall(context, address, requestBytes, requestFactory, timeoutNanos, callback));
    }

    /** Like {@link #callArc}, to the leader of the controller. It fetches a topology if there is none. */
    public void callController(ControllerRequest request, long timeoutNanos, Consumer<Response> callback) {
        compileAndRun(
                () -> request,
                timeoutNanos,
                failure -> callback.accept(createRefusal(failure)),
                (same, remainingNanos) -> callArc(
                        Position.MAX,
                        ArcTarget.LEADER,
                        arc -> same,
                        remainingNanos,
                        reply -> callback.accept(reply.response())));
    }

    /**
     * Makes one attempt at {@code node}: a member id, or else an address with a colon. Without an answer, the refusal is
     * UNAVAILABLE if the request was not sent, and OUTCOME_UNKNOWN otherwise.
     */
    public void callNode(String node, Request request, long timeoutNanos, Consumer<Response> callback) {
        Peer member = table.findMemberPeer(node);
        Peer peer = member == null && node.contains(":") ? table.getPeer(node) : member;
        if (peer != null) {
            dispatcher.start(new DirectCall(dispatcher, peer, request, timeoutNanos, callback));
            return;
        }
        long startNanos = dispatcher.getNanos();
        fetchTopology(
                timeoutNanos,
                topology -> {
                    if (topology.findMember(node) == null) {
                        callback.accept(Response.ErrorResponse.of(
                                ErrorCode.INVALID_REQUEST,
                                "node '" + node + "' is not a member in epoch " + topology.getEpoch()));
                    } else {
                        callNode(node, request, timeoutNanos - (dispatcher.getNanos() - startNanos), callback);
                    }
                },
                failure -> callback.accept(createRefusal(failure)));
    }

    /** It has no stack trace, which would show only the event loop and would make load shedding expensive. */
    private static final class ErrorResponseException extends ArcstoreException {
        private final transient List<String> contactedNodes;

        ErrorResponseException(Response.ErrorResponse errorResponse, List<String> contactedNodes) {
            super(
                    errorResponse.code() == ErrorCode.NO_READ_MEMORY ? ErrorCode.OVERLOADED : errorResponse.code(),
                    errorResponse.message(),
                    errorResponse.operationIndex() == null
                            ? OptionalInt.empty()
                            : OptionalInt.of(errorResponse.operationIndex()));
            this.contactedNodes = contactedNodes;
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    /** Returns {@code page} with the nodes of an earlier attempt of its read, which ended with {@code refusal}. */
    public static Page addNodesOfRefusal(Page page, ArcstoreException refusal) {
        return refusal instanceof ErrorResponseException earlier
                ? new Page(page.epoch(), mergeNodes(page.nodes(), earlier.contactedNodes), page.subrings())
                : page;
    }

    /** Converts a response that is not the expected result. */
    static ArcstoreException createFailure(Response response) {
        return createFailure(response, List.of());
    }

    private static ArcstoreException createFailure(Response response, List<String> contactedNodes) {
        return response instanceof Response.ErrorResponse errorResponse
                ? new ErrorResponseException(errorResponse, contactedNodes)
                : new ArcstoreException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "unexpected response " + response.getClass().getSimpleName());
    }

    private static Response.ErrorResponse createRefusal(ArcstoreException failure) {
        return Response.ErrorResponse.of(failure.getCode(), String.valueOf(failure.getMessage()));
    }

    private RootDepths getRootDepths() {
        return table.getTopology().getSettings().rootDepths();
    }

    /** Obtains a topology, then passes what {@code compiler} returns, and the remaining timeout, to {@code runner}. */
    private <T> void compileAndRun(
            Supplier<T> compiler, long timeoutNanos, Consumer<ArcstoreException> onFailure, ObjLongConsumer<T> runner) {
        if (table.findTopology() == null) {
            long startNanos = dispatcher.getNanos();
            fetchTopology(
                    timeoutNanos,
                    topology -> compileAndRun(
                            compiler, timeoutNanos - (dispatcher.getNanos() - startNanos), onFailure, runner),
                    onFailure);
            return;
        }
        T plan;
        try {
            plan = compiler.get();
        } catch (ArcstoreException invalid) {
            onFailure.accept(invalid);
            return;
        }
        runner.accept(plan, timeoutNanos);
    }

    private void startRead(
            ReadPlan plan, long timeoutNanos, Consumer<Page> onSuccess, Consumer<ArcstoreException> onFailure) {
        runScans(
                plan,
                List.of(),
                timeoutNanos,
                (epoch, nodes, results) -> onSuccess.accept(new Page(epoch, nodes, plan.createResults(results))),
                onFailure);
    }

    private void runScans(
            ReadPlan plan,
            List<String> earlierNodes,
            long timeoutNanos,
            ReadPlan.ResultConsumer onSuccess,
            Consumer<ArcstoreException> onFailure) {
        if (plan.scans().isEmpty()) {
            onSuccess.accept(table.getEpoch(), List.of(), List.of());
            return;
        }
        long startNanos = dispatcher.getNanos();
        Consumer<ArcReply> callback = reply -> {
            List<String> contactedNodes = mergeNodes(reply.contactedNodes(), earlierNodes);
            if (reply.response() instanceof Response.ReadResult result) {
                onSuccess.accept(result.topologyEpoch(), mergeNodes(result.nodes(), contactedNodes), result.results());
            } else if (reply.response() instanceof Response.ErrorResponse error
                    && error.code() == ErrorCode.STALE_EPOCH) {
                long remainingNanos = Math.max(0, timeoutNanos - (dispatcher.getNanos() - startNanos));
                runScans(plan, contactedNodes, remainingNanos, onSuccess, onFailure);
            } else {
                onFailure.accept(createFailure(reply.response(), contactedNodes));
            }
        };
        if (!splitRootReader.tryRead(plan, timeoutNanos, callback)) {
            dispatcher.start(new ReadCall(context, plan, timeoutNanos, callback));
        }
    }

    public static List<String> mergeNodes(List<String> reported, List<String> contacted) {
        return reported.containsAll(contacted)
                ? reported
                : Stream.concat(reported.stream(), contacted.stream())
                        .distinct()
                        .toList();
    }
}
