package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Topology;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.routing.QueryCache.QueryState;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Coordinates small reads across the partitions of a root in the client, which takes two round trips: the scans, and then the
 * validations beside their probes. {@link ReadAttempt} has the safety argument; all state here is a hint.
 *
 * <p>It delegates to an owner of the coordinator arc whatever a node does better, at the cost of more round trips: a node bounds the
 * memory of large results, skips sealed intervals, and lets equal reads of all clients share one round. See journal/split-root-pages.md.
 */
final class SplitRootReader {
    private static final long MAX_RESULT_BYTES = 1 << 20;
    private static final int MAX_ATTEMPTS = 3;

    /** Longer than a failover. A node may reach a partition that this client cannot. */
    private static final long STEP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A partition whose version has not changed for this long is scanned on any owner, without a commit pause. */
    private static final long MIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Reads that start in one such interval share their commit pauses. Clock skew only makes pauses or waits longer. */
    private static final long RANK_INTERVAL_MILLIS = 4;

    private final RouterContext context;
    private final RandomGenerator random;
    private final CommitPausePolicy commitPausePolicy = new CommitPausePolicy();
    private final QueryCache queries = new QueryCache();
    private final Map<Long, VersionSpan> versionSpans = new HashMap<>();

    /** The times at which a partition first and last reported its newest known version. */
    private record VersionSpan(long version, long firstNanos, long lastNanos) {}

    SplitRootReader(RouterContext context, RandomGenerator random) {
        this.context = context;
        this.random = random;
    }

    /** Starts the read and returns true, unless one arc encloses it or a node should coordinate it. */
    boolean tryRead(ReadPlan plan, long timeoutNanos, Consumer<ArcReply> callback) {
        RouteTable table = context.table();
        if (table.findEnclosing(plan.scans(), Scan::interval) != null
                || table.getTopology().getCluster().getVersion().enabled() < PartitionStep.FORMAT_VERSION
                || Scan.isOneLongScan(plan.scans())) {
            return false;
        }
        QueryState query = queries.getState(plan.scans());
        if (!query.policy.admitRead(getNanos())) {
            return false;
        }
        new ClientAttempt(new PendingRead(plan, query, getNanos(), timeoutNanos, new LinkedHashSet<>(), callback), 0)
                .start();
        return true;
    }

    private long getNanos() {
        return context.dispatcher().getNanos();
    }

    private boolean isIdle(Arc partition) {
        VersionSpan span = versionSpans.get(partition.id());
        return span != null && span.lastNanos() - span.firstNanos() >= MIN_IDLE_NANOS;
    }

    private void recordVersion(Arc partition, long version) {
        VersionSpan span = versionSpans.get(partition.id());
        long firstNanos = span != null && span.version() == version ? span.firstNanos() : getNanos();
        versionSpans.put(partition.id(), new VersionSpan(version, firstNanos, getNanos()));
    }

    private record PendingRead(
            ReadPlan plan,
            QueryState query,
            long startNanos,
            long timeoutNanos,
            Set<String> contactedNodes,
            Consumer<ArcReply> callback) {
        void sendReply(ArcReply reply) {
            contactedNodes.addAll(reply.contactedNodes());
            callback.accept(new ArcReply(reply.arc(), reply.response(), List.copyOf(contactedNodes)));
        }
    }

    private final class ClientAttempt implements PartitionAccess, ReadAttempt.Listener {
        private final PendingRead read;
        private final int attemptIndex;
        private final long startNanos = getNanos();
        private final long commitPauseId = random.nextLong();
        private final long rank = context.dispatcher().getWallClockMillis() / RANK_INTERVAL_MILLIS;
        private final Map<Long, Scanned> scannedPartitions = new HashMap<>();
        private final Set<PartitionInterval> emptyIntervals = new HashSet<>();
        /** The partitions whose contact a seal would not save. */
        private final Set<Long> neededPartitionIds = new HashSet<>();

        private long topologyEpoch = context.table().getEpoch();

        private boolean hasSlowPartition;

        /** {@code scan} authorizes the validation. */
        private record Scanned(Scan scan, boolean isPaused) {}

        ClientAttempt(PendingRead read, int attemptIndex) {
            this.read = read;
            this.attemptIndex = attemptIndex;
        }

        void start() {
            QueryState query = read.query();
            Topology topology = context.table().getTopology();
            if (query.partitions == null || attemptIndex > 0 || !query.topology.refersTo(topology)) {
                query.topology = new WeakReference<>(topology);
                query.partitions = context.table()
                        .findCovering(Interval.ofSubtree(read.plan().root()));
            }
            List<Arc> partitions = query.partitions;
            if (partitions == null) {
                delegateRead();
            } else {
                new ReadAttempt(this, MAX_RESULT_BYTES, this).start(read.plan().scans(), partitions, attemptIndex == 0);
            }
        }

        @Override
        public void scanPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback) {
            boolean isPaused = !isIdle(partition);
            long pauseNanos = isPaused ? commitPausePolicy.getPauseNanos(attemptIndex, false) : 0;
            if (isSlow(partition)) {
                hasSlowPartition = true;
                pauseNanos = PartitionStep.MAX_COMMIT_PAUSE_NANOS;
            }
            scannedPartitions.put(partition.id(), new Scanned(scans.get(0), isPaused));
            PartitionStep step = createStep(PartitionStep.Kind.SCAN, partition, pauseNanos, limit, isPaused);
            callPartition(partition, scans, step, callback);
        }

        @Override
        public void readPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback) {
            scannedPartitions.put(partition.id(), new Scanned(scans.get(0), false));
            callPartition(partition, scans, createStep(PartitionStep.Kind.READ, partition, 0, limit, false), callback);
        }

        @Override
        public void readVersion(Arc partition, Consumer<Response> callback) {
            Scanned scanned = Objects.requireNonNull(scannedPartitions.get(partition.id()));
            PartitionStep step =
                    createStep(PartitionStep.Kind.VALIDATE, partition, 0, ScanLimit.FULL_REPLY, scanned.isPaused());
            callPartition(partition, List.of(scanned.scan()), step, callback);
        }

        @Override
        public boolean isSlow(Arc partition) {
            Peer leader = context.table().findMemberPeer(context.table().getRoute(partition).leader);
            return leader != null && !isIdle(partition) && OwnerRanking.isOftenLate(leader, getNanos());
        }

        @Override
        public boolean wasEmpty(PartitionInterval key) {
            return read.query().wasEmpty(key);
        }

        @Override
        public void recordScan(Arc partition, PartitionInterval key, boolean isEmpty) {
            if (isEmpty) {
                emptyIntervals.add(key);
            }
            if (!isEmpty || partition.extent().contains(read.plan().root())) {
                neededPartitionIds.add(partition.id());
            }
        }

        @Override
        public void onSnapshot(List<ScanResult> results, List<String> nodes) {
            recordDuration();
            queries.setEmptyIntervals(read.query(), emptyIntervals);
            read.query().policy.recordSnapshot(scannedPartitions.size() - neededPartitionIds.size(), getNanos());
            completeRead(new Response.ReadResult(topologyEpoch, 0, nodes, results));
        }

        @Override
        public void onConflict() {
            recordDuration();
            if (attemptIndex + 1 == MAX_ATTEMPTS) {
                read.query().policy.recordFailure(getNanos());
            }
            repeatAttempt();
        }

        @Override
        public void onRefusal(Response.ErrorResponse errorResponse) {
            if (errorResponse.code() == ErrorCode.STALE_EPOCH) {
                repeatAttempt();
                return;
            }
            read.query().policy.recordFailure(getNanos());
            // TOO_LARGE concerns only the share of a partition. Without remaining time, the delegated call times out.
            if (getRemainingNanos() > 0 || errorResponse.code() == ErrorCode.TOO_LARGE) {
                delegateRead();
            } else {
                completeRead(errorResponse);
            }
        }

        /** One slow leader must not lengthen the commit pauses of the other partitions. */
        private void recordDuration() {
            if (!hasSlowPartition) {
                commitPausePolicy.recordAttempt(getNanos() - startNanos);
            }
        }

        private void repeatAttempt() {
            if (attemptIndex + 1 < MAX_ATTEMPTS) {
                new ClientAttempt(read, attemptIndex + 1).start();
            } else {
                delegateRead();
            }
        }

        private void delegateRead() {
            read.query().policy.endRead();
            context.dispatcher().start(new ReadCall(context, read.plan(), getRemainingNanos(), read::sendReply));
        }

        private void completeRead(Response response) {
            read.query().policy.endRead();
            read.sendReply(
                    new ArcReply(context.table().getContaining(read.plan().root()), response, List.of()));
        }

        private long getRemainingNanos() {
            return Math.max(0, read.timeoutNanos() - (getNanos() - read.startNanos()));
        }

        private PartitionStep createStep(
                PartitionStep.Kind kind, Arc partition, long pauseNanos, ScanLimit limit, boolean needsLeader) {
            return new PartitionStep(
                    kind, partition.splitEpoch(), commitPauseId, pauseNanos, rank, limit.maxBytes(), needsLeader);
        }

        private void callPartition(Arc partition, List<Scan> scans, PartitionStep step, Consumer<Response> callback) {
            long timeoutNanos = Math.min(getRemainingNanos(), STEP_TIMEOUT_NANOS);
            context.dispatcher()
                    .start(new PartitionCall(
                            context,
                            read.plan(),
                            partition,
                            scans,
                            step,
                            timeoutNanos,
                            reply -> callback.accept(convertReply(partition, reply))));
        }

        private Response convertReply(Arc partition, ArcReply reply) {
            read.contactedNodes().addAll(reply.contactedNodes());
            if (!(reply.response() instanceof Response.ReadResult result)) {
                return reply.response();
            }
            read.contactedNodes().addAll(result.nodes());
            PartitionStep.State state = Objects.requireNonNull(result.partitionState());
            recordVersion(partition, state.lastVersion());
            topologyEpoch = Math.max(topologyEpoch, result.topologyEpoch());
            return new Response.PartitionResult(
                    state.lastVersion(),
                    Router.mergeNodes(result.nodes(), reply.contactedNodes()),
                    result.results(),
                    state.leaderHint());
        }
    }
}
