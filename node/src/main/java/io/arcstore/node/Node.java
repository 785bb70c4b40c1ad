package io.arcstore.node;

import io.arcstore.controller.ControllerHost;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.archive.ArchiveSource;
import io.arcstore.node.capture.CaptureMaintenance;
import io.arcstore.node.capture.ChangeSource;
import io.arcstore.node.capture.ReaderServices;
import io.arcstore.node.capture.SteadyClock;
import io.arcstore.node.core.ActivityTimer;
import io.arcstore.node.core.BulkPacer;
import io.arcstore.node.core.ByteSemaphore;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.core.Outbox;
import io.arcstore.node.core.PeerCalls;
import io.arcstore.node.core.PeerMonitor;
import io.arcstore.node.core.TopologyCache;
import io.arcstore.node.crossarc.CrossArcService;
import io.arcstore.node.expiry.ExpiryService;
import io.arcstore.node.feed.FeedService;
import io.arcstore.node.index.IndexMaintenance;
import io.arcstore.node.index.LookupService;
import io.arcstore.node.legacy.LegacyService;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.node.port.NodePorts;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.read.ConfirmingVoter;
import io.arcstore.node.read.PublishedReader;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.read.ReadService;
import io.arcstore.node.repair.RepairService;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.LeadershipAudit;
import io.arcstore.node.replica.ReplicaEnvironment;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.replica.ResultEviction;
import io.arcstore.node.snapshot.BacklogAdmission;
import io.arcstore.node.snapshot.DictionaryService;
import io.arcstore.node.snapshot.LogRetention;
import io.arcstore.node.snapshot.ReadLatencyMonitor;
import io.arcstore.node.snapshot.SnapshotReceiver;
import io.arcstore.node.snapshot.SnapshotSender;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.statistics.StatisticsCollector;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.StoredMetadata;
import io.arcstore.node.topology.ControllerGateway;
import io.arcstore.node.topology.HistoryGuard;
import io.arcstore.node.topology.PositionCheck;
import io.arcstore.node.topology.RollbackDetector;
import io.arcstore.node.topology.TopologyService;
import io.arcstore.node.transaction.CommitService;
import io.arcstore.node.wal.Checkpointer;
import io.arcstore.node.wal.SharedLog;
import io.arcstore.node.write.DiskAdmission;
import io.arcstore.node.write.WriteAttempt;
import io.arcstore.node.write.WriteRelay;
import io.arcstore.node.write.WriteService;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.CallReport;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.CredentialRequest;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.DictionaryRequest;
import io.arcstore.protocol.DiskSpace;
import io.arcstore.protocol.EncodedReport;
import io.arcstore.protocol.FeedLag;
import io.arcstore.protocol.NodeDelays;
import io.arcstore.protocol.NodeHealth;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.PeerMessage.Call;
import io.arcstore.protocol.PeerMessage.CallReply;
import io.arcstore.protocol.PeerMessage.Consensus;
import io.arcstore.protocol.PeerMessage.Heartbeat;
import io.arcstore.protocol.PeerMessage.LeadershipQuery;
import io.arcstore.protocol.PeerMessage.LedArcs;
import io.arcstore.protocol.PeerMessage.ReadProbe;
import io.arcstore.protocol.PeerMessage.ReadProbeReply;
import io.arcstore.protocol.PeerMessage.SnapshotChunk;
import io.arcstore.protocol.PeerMessage.SnapshotRequest;
import io.arcstore.protocol.PeerMessage.StatusBatch;
import io.arcstore.protocol.PeerMessage.StatusQuery;
import io.arcstore.protocol.PeerMessage.TopologyQuery;
import io.arcstore.protocol.PeerMessage.TopologyUpdate;
import io.arcstore.protocol.RecoveryRequest;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.RestoreRequest;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.protocol.StatisticsRequest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One storage node, without any I/O: it wires the parts together and dispatches its inputs to them.
 *
 * <p>Inputs only queue effects. Once per iteration of the event loop, {@link #flush} turns them into one log append and
 * one frame per peer, so batches grow by themselves as the load does.
 */
public final class Node implements NodeEndpoint {
    private static final long STOP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long STOP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long CATCH_UP_BYTES_PER_SECOND = 4 << 20;

    private final NodePorts ports;
    private final NodeContext context;
    private final ActivityTimer activity;
    private final ReplicaRegistry replicas;
    private final Checkpointer checkpointer;
    private final LeadershipAudit audit;
    private final ReadLatencyMonitor readLatency;
    private final LogRetention logRetention;
    private final ResultEviction resultEviction;
    private final DictionaryService dictionaries;
    private final SnapshotSender snapshotSender;
    private final SnapshotReceiver snapshotReceiver;
    private final BacklogAdmission backlogAdmission;
    private final BulkPacer catchUpPacer;
    private final RepairService repair;
    private final ReadConfirmer confirmer;
    private final ReadService reads;
    private final ConfirmingVoter voter;
    private final PublishedReader publishedReader;
    private final WriteService writes;
    private final WriteRelay writeRelay;
    private final CommitService commits;
    private final CrossArcService crossArc;
    private final LegacyService legacy;
    private final CaptureMaintenance capture;
    private final ChangeSource changeSource;
    private final FeedService feeds;
    private final IndexMaintenance indexes;
    private final LookupService lookups;
    private final ArchiveSource archiveSource;
    private final ExpiryService expiry;
    private final TopologyService topologyService;
    private final RollbackDetector rollbackDetector;
    private final PositionCheck positionCheck;
    private final StatusCollector statusCollector;
    private final ControllerGateway controller;
    private final StatisticsCollector statisticsCollector;
    private final Bootstrap bootstrap;

    /** Whether the node has a topology and has opened its replicas. */
    private boolean isRunning;

    private boolean isStopping;
    /** Whether the node considers itself slower than its peers. */
    private volatile boolean isSlow;

    public Node(String nodeId, NodeOptions options, NodePorts ports) {
        this.ports = ports;
        Scheduler scheduler = ports.scheduler();
        DeferredTask flushTask = new DeferredTask(scheduler, 0, this::flush);
        Counters counters = new Counters();
        BufferedStore store = new BufferedStore(ports.store(), scheduler, options);
        TopologyCache topology = new TopologyCache(store, ports.transport());
        Outbox outbox = new Outbox(ports, topology, counters, flushTask);
        // The loss of a peer is activity, so this timeout keeps the node active until that peer is demoted.
        activity = new ActivityTimer(scheduler, options.demotionNanos(), this::runPeriodicWork);
        PeerCalls calls = new PeerCalls(nodeId, ports, outbox, this::onPeerRequest);
        SharedLog log = new SharedLog(
                ports.log(),
                ports.restartMemory(),
                ports.random().nextLong(1, Long.MAX_VALUE),
                scheduler::getNanos,
                flushTask::request,
                options.memory().getUnsyncedLogBytes());
        PeerMonitor peers =
                new PeerMonitor(nodeId, scheduler, outbox, activity, options.demotionNanos(), log::getLineage);
        rollbackDetector = new RollbackDetector(scheduler, outbox, log);
        peers.setEchoSource(rollbackDetector::createEcho);
        context = new NodeContext(
                nodeId, options, scheduler, ports.random(), counters, store, log, topology, outbox, peers, calls);
        replicas = new ReplicaRegistry(context, new Environment());
        checkpointer = new Checkpointer(
                log,
                ports.log(),
                store::flush,
                replicas.getCheckpointSource(),
                scheduler::getNanos,
                options.checkpointBytes());
        audit = new LeadershipAudit(context, replicas);
        readLatency = new ReadLatencyMonitor(scheduler::getNanos);
        dictionaries = new DictionaryService(store, counters, scheduler::getNanos);
        snapshotSender = new SnapshotSender(context, replicas, readLatency);
        logRetention = new LogRetention(context, replicas, snapshotSender);
        resultEviction = new ResultEviction(context, replicas);
        snapshotReceiver = new SnapshotReceiver(context, replicas, readLatency);
        backlogAdmission = new BacklogAdmission(context);
        ArcScanner scanner = new ArcScanner(context);
        catchUpPacer = new BulkPacer(scheduler, scanner.getPageActivity(), CATCH_UP_BYTES_PER_SECOND);
        repair = new RepairService(
                context, replicas, snapshotReceiver, ports.savedFiles(), ports.log(), scanner.getPageActivity());
        confirmer = new ReadConfirmer(context);
        crossArc = new CrossArcService(context, replicas, confirmer, scanner);
        reads = new ReadService(context, replicas, confirmer, scanner, crossArc);
        voter = new ConfirmingVoter(replicas.getPublished(), counters);
        publishedReader =
                new PublishedReader(nodeId, replicas.getPublished(), scanner, voter, counters, new ReaderHost());
        writeRelay = new WriteRelay(scheduler, replicas, peers, calls, new ErrorResponses(context, replicas));
        legacy = new LegacyService(context, replicas, crossArc.getRouter());
        writes = new WriteService(
                context,
                replicas,
                scanner,
                legacy,
                crossArc.getRouter()::callStep,
                this::startTransaction,
                this::isDeciderFull);
        topologyService = new TopologyService(context, replicas);
        positionCheck = new PositionCheck(scheduler, topology, replicas, confirmer, topologyService.getHistoryGuard());
        commits = new CommitService(writes.getServices(), crossArc.getRouter(), positionCheck);
        statusCollector =
                new StatusCollector(context, replicas, topologyService.getHistoryGuard(), this::countZoneOutages);
        controller =
                new ControllerGateway(context, replicas, topologyService, confirmer, statusCollector::collectStatus);
        statisticsCollector = new StatisticsCollector(context, replicas);
        SteadyClock steadyClock = new SteadyClock(scheduler);
        capture = new CaptureMaintenance(
                scheduler, steadyClock, topology, replicas, store, arc -> DiskAdmission.isAnyDiskFull(context, arc));
        changeSource = new ChangeSource(writes.getServices(), steadyClock);
        ByteSemaphore readerMemory = new ByteSemaphore(options.memory().getLargeReadBytes());
        ReaderServices readers =
                new ReaderServices(scheduler, topology, crossArc.getRouter(), calls, readerMemory, replicas);
        feeds = new FeedService(readers, topologyService, counters, options.memory());
        archiveSource = new ArchiveSource(context, replicas, readers, controller, scanner.getPageActivity());
        lookups = new LookupService(crossArc.getRouter());
        indexes = new IndexMaintenance(writes.getServices(), scanner.getPageActivity());
        expiry = new ExpiryService(writes.getServices(), scanner.getPageActivity(), activity::recordActivity);
        bootstrap = new Bootstrap(context, replicas, this::startRunning);
        rollbackDetector.setForkListener(repair.getForkedReplicas()::openDisputes);
        peers.setListener(replicas::onPeerChanged);
        topology.addListener(replicas::onTopologyChanged);
        topology.addListener(_ -> activity.recordActivity());
    }

    @Override
    public void start() {
        start(_ -> {});
    }

    /** {@code validator} gets the stored topology, and can refuse the start before the log or the restart memory changes. */
    public void start(Consumer<Topology> validator) {
        StoredMetadata metadata = new StoredMetadata(ports.store());
        context.topology().load(metadata);
        Optional.ofNullable(getTopology()).ifPresent(validator);
        context.topology().recordFullStop();
        bootstrap.loadPreparedTopologies(metadata);
        replicas.load(metadata);
        repair.getForkedReplicas().loadDisputes(metadata);
        repair.saveDisconnectedWrites();
        if (getTopology() != null) {
            topologyService.loadEvidence(metadata);
            startRunning();
        }
    }

    @Override
    public void onRequest(Request request, Consumer<Response> responder) {
        onRequest(request, ReplyChannel.UNBUFFERED, responder);
    }

    /** Handles a request whose response the host buffers in {@code channel}. */
    public void onRequest(Request request, ReplyChannel channel, Consumer<Response> responder) {
        if (isActivity(request)) {
            activity.recordActivity();
        }
        switch (request) {
            case Request.GetNodeStatus ignored -> responder.accept(statusCollector.collectStatus());
            case Request.DescribeNode _,
                    Request.ExpireBulkWrites _,
                    CallReport _,
                    RestoreRequest _,
                    CredentialRequest _,
                    DictionaryRequest _ ->
                responder.accept(Response.ErrorResponse.of(
                        ErrorCode.INVALID_REQUEST, "only the process of a node answers this request"));
            case Request.Initialize initialize -> bootstrap.initialize(initialize.topology(), responder);
            case Request.PrepareCreation prepare -> bootstrap.prepareCreation(prepare.topology(), responder);
            case Request.CompleteCreation complete -> bootstrap.completeCreation(complete.clusterId(), responder);
            case Request any
            when !isRunning ->
                responder.accept(Response.ErrorResponse.of(
                        ErrorCode.NOT_OWNER, "node " + context.nodeId() + " belongs to no cluster yet"));
            case Request.Read _,
                    Request.TentativeRead _,
                    Request.Write _,
                    BackupRequest _,
                    ChangeRequest _,
                    ArchiveRequest.Task _
            when getHistoryGuard().isSuperseded() -> responder.accept(createSupersededRefusal());
            case Request.Read read -> onRead(read, null, channel, responder);
            case Request.TentativeRead tentative -> onRead(tentative.read(), tentative, channel, responder);
            case Request.CancelRead cancel -> reads.onCancel(cancel, channel, responder);
            case Request.Probe probe -> responder.accept(voter.answerClientProbe(probe, isSlow, findLeaderHint(probe)));
            case BackupRequest backup -> crossArc.onBackupRequest(backup, channel, responder);
            case Request.Write write
            when writeRelay.canRelay(write) -> writeRelay.relayWrite(write, channel, responder);
            case Request.Write write
            when positionCheck.refusesWrite(write) ->
                responder.accept(new Response.PositionRefusal(/* isApplied= */ false));
            case Request.Write write ->
                writes.onWrite(
                        write, channel, positionCheck.wrapResponder(write.arcId(), write.seenPosition(), responder));
            case ChangeRequest.ReadChanges read -> changeSource.onRequest(read, channel, responder);
            case ChangeRequest.ReadFeed read -> feeds.onRequest(read, channel, responder);
            case ArchiveRequest archive -> archiveSource.onRequest(archive, channel, responder);
            case Request.LookUp lookUp -> lookups.onRequest(lookUp, responder);
            case Request.GetIndexProgress _ -> responder.accept(indexes.collectProgress());
            case Request.GetTopology get -> responder.accept(topologyService.answerRequest(get));
            case Request.ReportHistory report -> getHistoryGuard().onReport(report, responder);
            case Request.ReportPosition report -> {
                positionCheck.onReport(report);
                responder.accept(new Response.Done());
            }
            case Request.DeclareNodesLost override ->
                responder.accept(
                        new OverrideHandler(context, replicas, repair, getHistoryGuard()).answerRequest(override));
            case PartitionRequest ignored ->
                responder.accept(
                        Response.ErrorResponse.of(ErrorCode.FORBIDDEN, "only nodes may call the partitions of a root"));
            case CommitRequest _ ->
                responder.accept(Response.ErrorResponse.of(
                        ErrorCode.FORBIDDEN, "only nodes may send the steps of a transaction"));
            case RepairRequest repairRequest -> repair.onPeerRequest(repairRequest, responder);
            case RecoveryRequest recovery -> topologyService.onRecoveryRequest(recovery, responder);
            case ScrubRequest scrub -> repair.onScrubRequest(scrub, responder);
            case Request.RelayReports relay ->
                responder.accept(controller.getReportRelay().acceptReports(relay.reports()));
            case StatisticsRequest statistics -> statisticsCollector.onRequest(statistics, responder);
            case ControllerRequest controllerRequest -> controller.onRequest(controllerRequest, responder);
        }
    }

    @Override
    public void onRequestRefused(Request request) {
        if (request instanceof Request.Read || request instanceof Request.TentativeRead) {
            context.counters().increment(Counter.READS);
        } else if (request instanceof Request.Write) {
            context.counters().increment(Counter.WRITES);
        }
    }

    @Override
    public void onPeerFrame(String peerId, PeerFrame frame) {
        if (!isRunning
                || !frame.clusterId().equals(context.topology().get().getClusterId())
                || !rollbackDetector.admitFrame(peerId, frame)
                || !topologyService.admitFrame(peerId, frame)) {
            return;
        }
        context.peers().onFrame(peerId, frame);
        for (PeerMessage message : frame.messages()) {
            onPeerMessage(peerId, message);
        }
        topologyService.onPeerEpoch(peerId, frame.epoch());
    }

    @Override
    public void onPeerFrameProgress(String peerId, boolean isBulk, long transitNanos) {
        if (!isRunning) {
            return;
        }
        if (isBulk) {
            snapshotReceiver.onFrameProgress(peerId, transitNanos);
        } else {
            context.peers().onFrameProgress(peerId, transitNanos);
        }
    }

    @Override
    public void onPeerDisconnected(String peerId) {
        if (isRunning) {
            context.peers().onDisconnected(peerId);
            confirmer.onDisconnected(peerId);
            crossArc.onPeerDisconnected(peerId);
            context.calls().onDisconnected(peerId);
        }
    }

    @Override
    public @Nullable Topology getTopology() {
        return context.topology().find();
    }

    @Override
    public long getProvisionalEpoch() {
        return getHistoryGuard().getProvisionalEpoch();
    }

    @Override
    public void adoptTopology(TopologyDelta delta) {
        if (getTopology() != null) {
            topologyService.onUpdate(delta);
            return;
        }
        if (bootstrap.createPreparedArcs(delta.clusterId())) {
            return;
        }
        context.topology().adopt(delta);
        if (getTopology() != null) {
            startRunning();
        }
    }

    @Override
    public void prepareToStop(Runnable onStopped) {
        isStopping = true;
        if (isRunning) {
            sendHeartbeats();
        }
        awaitStopStep(this::isHandedOver, () -> awaitStopStep(checkpointer::pollFinalCheckpoint, onStopped));
    }

    /** Runs {@code listener} after each later adoption of a topology. */
    public void addTopologyListener(Runnable listener) {
        context.topology().addListener(_ -> listener.run());
    }

    @Override
    public PublishedReader getPublishedReader() {
        return publishedReader;
    }

    /** The listeners run wherever other threads can see a new state in the middle of a task. The simulator runs their steps there. */
    public void setPreemptionListeners(Runnable onPublication, Runnable onDocumentChange) {
        replicas.getPublished().setPublicationListener(onPublication);
        context.store().setChangeListener(onDocumentChange);
    }

    /** See {@link TopologyService#setDeclaredLostListener}. */
    public void setDeclaredLostListener(Consumer<Topology> listener) {
        topologyService.setDeclaredLostListener(listener);
    }

    public HistoryGuard getHistoryGuard() {
        return topologyService.getHistoryGuard();
    }

    public RollbackDetector getRollbackDetector() {
        return rollbackDetector;
    }

    @Override
    public List<FeedLag> listFeedLags() {
        return feeds.listLags();
    }

    public ArchiveSource getArchiveSource() {
        return archiveSource;
    }

    @Override
    public NodeDelays collectDelays() {
        return context.peers().collectDelays();
    }

    /** Returns the replicas, for inspection by the simulator. */
    public ReplicaRegistry getReplicas() {
        return replicas;
    }

    /** Returns the host of the controller, through which the simulator commits its own placement operations. */
    public ControllerHost getControllerHost() {
        return controller;
    }

    /** Monitoring, periodic reports and the polls of an idle feed would keep a node active forever. */
    private static boolean isActivity(Request request) {
        if (request instanceof ControllerRequest.SubmitReports batch) {
            return !batch.reports().stream().allMatch(EncodedReport::isPeriodic);
        }
        if (request instanceof ChangeRequest) {
            return request instanceof ChangeRequest.ReadChanges read
                    && read.requiredSecond() != ChangeRequest.NO_SECOND;
        }
        return !(request instanceof Request.GetNodeStatus
                || request instanceof Request.GetTopology
                || request instanceof Request.GetIndexProgress
                || request instanceof Request.RelayReports);
    }

    private void onRead(
            Request.Read read,
            Request.@Nullable TentativeRead tentativeRead,
            ReplyChannel channel,
            Consumer<Response> responder) {
        Consumer<Response> checked = positionCheck.wrapResponder(read.arcId(), read.seenPosition(), responder);
        reads.onRead(read, tentativeRead, channel, read.root() == null ? checked : readLatency.observeRead(checked));
    }

    private @Nullable String findLeaderHint(Request.Probe probe) {
        ArcReplica replica = probe.isLeaderQuery() ? replicas.find(probe.arcId()) : null;
        return replica == null ? null : new ErrorResponses(context, replicas).findLiveLeader(replica);
    }

    private void onPeerRequest(Request request, ReplyChannel channel, Consumer<Response> responder) {
        if (request instanceof PartitionRequest partitionRequest) {
            activity.recordActivity();
            if (!legacy.tryServeRequest(partitionRequest, responder)) {
                crossArc.onPartitionRequest(partitionRequest, channel, responder);
            }
        } else if (request instanceof CommitRequest step) {
            activity.recordActivity();
            if (getHistoryGuard().isSuperseded()) {
                responder.accept(createSupersededRefusal());
            } else {
                commits.onRequest(step, channel, responder);
            }
        } else {
            onRequest(request, request instanceof Request.Write ? writeRelay.addClock(channel) : channel, responder);
        }
    }

    private boolean isDeciderFull(long arcId) {
        return commits.isDeciderFull(arcId);
    }

    private void startTransaction(WriteAttempt attempt) {
        commits.startTransaction(attempt);
    }

    private Response createSupersededRefusal() {
        return Response.ErrorResponse.of(
                ErrorCode.UNAVAILABLE,
                "node " + context.nodeId() + " may hold a superseded history of the cluster; see 'arcstore status'");
    }

    private void onPeerMessage(String peerId, PeerMessage message) {
        if (!(message instanceof Heartbeat || message instanceof Call || message instanceof CallReply)) {
            activity.recordActivity();
        }
        switch (message) {
            case ReadProbe probe -> ConfirmingVoter.answerProbe(context, replicas, peerId, probe);
            case ReadProbeReply reply -> confirmer.onReply(peerId, reply);
            case Consensus consensus -> {
                if (repair.getForkedReplicas().admitMessage(peerId, consensus)
                        && backlogAdmission.admitMessage(consensus.message())) {
                    replicas.onMessage(peerId, consensus);
                }
            }
            case Heartbeat heartbeat -> {
                context.peers().onHeartbeat(peerId, heartbeat);
                audit.onHeartbeat(peerId, heartbeat);
            }
            case LeadershipQuery ignored -> audit.onQuery(peerId);
            case LedArcs ledArcs -> audit.onLedArcs(peerId, ledArcs);
            case SnapshotRequest request -> {
                if (!repair.getForkedReplicas().isFrozen(request.arcId(), peerId)) {
                    snapshotSender.onRequest(peerId, request);
                }
            }
            case SnapshotChunk chunk -> snapshotReceiver.onChunk(chunk);

            case TopologyQuery query -> topologyService.onQuery(peerId, query);
            case TopologyUpdate update -> topologyService.onPeerUpdate(peerId, update);
            case StatusQuery query -> controller.getStatusRelay().onQuery(peerId, query);
            case StatusBatch batch -> controller.getStatusRelay().onBatch(batch);
            case PeerMessage.RollbackDetected _, PeerMessage.RollbackNotice _ -> {} // See RollbackDetector.
            case Call call -> context.calls().onCall(peerId, call);
            case CallReply reply -> context.calls().onReply(reply);
        }
    }

    private void startRunning() {
        context.log().attachRestartMemory(context.topology().get().getClusterId());
        context.log().recordEpoch(context.topology().get().getEpoch());
        isRunning = true;
        controller.start();
        activity.start();
    }

    private void runPeriodicWork() {
        context.store().setDiskFull(context.log().getDiskSpace().isFull());
        measureDelays();
        sendHeartbeats();
        replicas.runMaintenance();
        if (checkpointer.runMaintenance()) {
            context.counters().increment(Counter.CHECKPOINTS);
        }
        logRetention.trimLogs();
        resultEviction.runMaintenance();
        dictionaries.runMaintenance(replicas::sumStoredBytes);
        snapshotSender.closeIdleTransfers();
        snapshotReceiver.runTimeouts();
        repair.runMaintenance();
        legacy.runMaintenance();
        capture.runMaintenance();
        feeds.runMaintenance();
        indexes.runMaintenance();
        expiry.runMaintenance();
        controller.runMaintenance();
    }

    private void measureDelays() {
        long maxSyncNanos = context.log().takeMaxSyncNanos();
        if (context.peers().measureDelays(maxSyncNanos, context.store().isOverCapacity(1))) {
            replicas.getAll().forEach(ArcReplica::markDirty);
        }
        isSlow = context.peers().isSlow(context.nodeId());
        context.counters().add(Counter.SLOW_ROUNDS, isSlow ? 1 : 0);
    }

    private void sendHeartbeats() {
        DiskSpace space = context.log().getDiskSpace();
        NodeHealth health = new NodeHealth(
                context.log().isStalled(context.peers().canPeersTakeOver())
                        || context.store().isStalled(),
                space.isFull(),
                isStopping,
                space.isCritical());
        if (!health.equals(NodeHealth.HEALTHY)) {
            activity.recordActivity();
        }
        if (!health.equals(context.peers().getOwnHealth())) {
            replicas.getAll().forEach(ArcReplica::markDirty);
        }
        context.peers().sendHeartbeats(audit.computeDigests(), health);
    }

    private void flush() {
        replicas.processDirtyReplicas();
        confirmer.flush();
        context.log().flush();
        context.outbox().flush();
    }

    private int countZoneOutages() {
        return controller.countZoneOutages();
    }

    private boolean isHandedOver() {
        return replicas.getAll().stream()
                .noneMatch(replica -> replica.getRaft().isLeader()
                        && replica.getRaft().getFollowerIds().stream().anyMatch(context.peers()::isStaying));
    }

    /** Runs {@code nextStep} once {@code isComplete} holds, or after the timeout. No promise depends on a step of a stop. */
    private void awaitStopStep(BooleanSupplier isComplete, Runnable nextStep) {
        pollUntil(isComplete, context.getNanos() + STOP_TIMEOUT_NANOS, nextStep);
    }

    private void pollUntil(BooleanSupplier condition, long deadlineNanos, Runnable task) {
        if (condition.getAsBoolean() || context.getNanos() - deadlineNanos >= 0) {
            task.run();
        } else {
            context.scheduler().schedule(STOP_POLL_NANOS, () -> pollUntil(condition, deadlineNanos, task));
        }
    }

    private final class ReaderHost implements PublishedReader.Host {
        /** The timer is active only after the node has started running. */
        @Override
        public boolean admitRequest() {
            return activity.tryRecordActivity() && !getHistoryGuard().isSuperseded();
        }

        @Override
        public long getEpoch() {
            return context.topology().get().getEpoch();
        }

        @Override
        public boolean arePositionsEnabled() {
            return context.topology().isEnabled(Feature.ARC_POSITIONS);
        }

        @Override
        public boolean isSlow() {
            return isSlow;
        }

        @Override
        public Consumer<Response> observeRead(Consumer<Response> responder) {
            return readLatency.observeRead(responder);
        }
    }

    private final class Environment implements ReplicaEnvironment {
        @Override
        public void requestSnapshot(ArcReplica replica, String leaderId) {
            snapshotReceiver.requestSnapshot(replica, leaderId);
        }

        @Override
        public boolean admitCatchUp(long byteCount) {
            return catchUpPacer.tryCharge(byteCount);
        }

        @Override
        public void confirmTopology(long arcId, List<String> voterIds, Runnable onCurrent) {
            topologyService.confirmTopology(arcId, voterIds, onCurrent);
        }

        @Override
        public void onReplicaChanged(ArcReplica replica) {
            controller.onArcChanged(replica.getArcId());
            legacy.onArcChanged(replica.getArcId());
            writes.onArcChanged(replica.getArcId());
            commits.onArcChanged(replica.getArcId());
        }

        @Override
        public void onComparisonBegun(ArcStateMachine machine) {
            repair.onComparisonBegun(machine);
        }
    }
}
