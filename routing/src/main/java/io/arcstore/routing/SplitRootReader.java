package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.PrimarySnapshot;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.routing.QueryCache.QueryState;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates small reads across the partitions of a root in the client, which takes two round trips: the scans, and then the
 * validations beside their probes. {@link ReadAttempt} has the safety argument; all state here is a hint.
 *
 * <p>It delegates to an owner of the coordinator arc whatever a node does better, at the cost of more round trips: a node bounds the
 * memory of large results, skips sealed intervals, and lets equal reads of all clients share one round. See journal/split-root-pages.md.
 */
final class SplitRootReader {
    private static final long MAX_RESULT_BYTES = 1 << 20;

    /** A query of an index reads all partitions, and each needs a share with room for the whole result. */
    private static final long MAX_QUERY_BYTES = 3 << 20;

    private static final int MAX_ATTEMPTS = 3;

    /** These precede the attempts with commit pauses. The first one conflicts if a leader has not yet recorded its changes. */
    private static final int MAX_SNAPSHOT_ATTEMPTS = 3;

    /** Longer than a failover. A node may reach a partition that this client cannot. */
    private static final long STEP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A partition whose version has not changed for this long is scanned on any owner, without a commit pause. */
    private static final long MIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final RouterContext context;
    private final RandomGenerator random;
    private final CommitPausePolicy commitPausePolicy = new CommitPausePolicy();
    private final RankPolicy rankPolicy = new RankPolicy();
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
        if (table.findEnclosing(plan.scans(), Scan::getDocumentInterval) != null || Scan.isOneLongScan(plan.scans())) {

            return false;
        }
        QueryState query = queries.getState(plan.scans());
        if (!query.policy.admitRead(getNanos(), query.snapshotPolicy.usesSnapshot(getNanos()))) {
            return false;
        }
        new ClientAttempt(new PendingRead(plan, query, getNanos(), timeoutNanos, new LinkedHashSet<>(), callback), 0, 0)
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

    private final class ClientAttempt implements SnapshotAccess.Sender, ReadAttempt.Listener {
        private final PendingRead read;
        private final int attemptIndex;
        private final int snapshotAttemptIndex;
        private final long startNanos = getNanos();
        private final long commitPauseId = random.nextLong();
        private final long rank = rankPolicy.getRank(context.dispatcher().getWallClockMillis());
        private final Map<Long, Scanned> scannedPartitions = new HashMap<>();
        private final Set<PartitionInterval> emptyIntervals = new HashSet<>();
        /** The partitions whose contact a seal would not save. */
        private final Set<Long> neededPartitionIds = new HashSet<>();

        private final Map<Arc, Response.PartitionResult> idleQueryResults = new LinkedHashMap<>(0);
        private long topologyEpoch = context.table().getEpoch();

        private @Nullable SnapshotAccess snapshotAccess;
        private boolean hasSlowPartition;
        private @Nullable Long validationStartNanos;

        /** {@code scan} authorizes the validation. It is null if only the commit rows were read. */
        private record Scanned(@Nullable Scan scan, boolean isPaused) {}

        ClientAttempt(PendingRead read, int attemptIndex, int snapshotAttemptIndex) {
            this.snapshotAttemptIndex = snapshotAttemptIndex;
            this.read = read;
            this.attemptIndex = attemptIndex;
        }

        void start() {
            QueryState query = read.query();
            Topology topology = context.table().getTopology();
            if (query.partitions == null
                    || attemptIndex + snapshotAttemptIndex > 0
                    || !query.topology.refersTo(topology)) {
                query.topology = new WeakReference<>(topology);
                query.partitions = context.table()
                        .findCovering(Interval.ofSubtree(read.plan().root()));
            }
            List<Arc> partitions = query.partitions;
            Arc primary = partitions == null || snapshotAttemptIndex == MAX_SNAPSHOT_ATTEMPTS
                    ? null
                    : query.snapshotPolicy.findPrimary(partitions, getNanos());
            if (partitions == null) {
                delegateRead();
            } else if (primary != null) {
                snapshotAccess = new SnapshotAccess(this, primary, partitions);
                new ReadAttempt(snapshotAccess, partitions, snapshotAccess.createPrimaries(), MAX_RESULT_BYTES, this)
                        .start(read.plan().scans(), /* expectsSinglePartition= */ false);
            } else {
                new ReadAttempt(
                                this,
                                partitions,
                                query.primaries,
                                Scan.findIndex(read.plan().scans()) == null ? MAX_RESULT_BYTES : MAX_QUERY_BYTES,
                                this)
                        .start(read.plan().scans(), attemptIndex == 0);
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
            if (scans.isEmpty()) {
                neededPartitionIds.add(partition.id());
            }
            scannedPartitions.put(partition.id(), new Scanned(scans.isEmpty() ? null : scans.get(0), isPaused));
            boolean isWholeQuery =
                    Scan.findIndex(scans) != null && scans.equals(read.plan().scans());
            Long number = isWholeQuery && !isPaused && attemptIndex == 0 ? findValidationNumber(partition) : null;
            Response known = number == null ? null : read.query().entryBounds.findResult(partition, number);
            if (known != null) {
                callback.accept(known);
                return;
            }
            PartitionStep step = createStep(PartitionStep.Kind.SCAN, partition, scans, pauseNanos, limit, isPaused);
            callPartition(
                    partition,
                    scans,
                    step,
                    !isWholeQuery || isPaused
                            ? callback
                            : response -> {
                                if (response instanceof Response.PartitionResult result) {
                                    idleQueryResults.put(partition, result);
                                }
                                callback.accept(response);
                            });
        }

        @Override
        public void readPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback) {
            scannedPartitions.put(partition.id(), new Scanned(scans.get(0), false));
            callPartition(
                    partition, scans, createStep(PartitionStep.Kind.READ, partition, scans, 0, limit, false), callback);
        }

        @Override
        public void readVersion(Arc partition, List<PutReference> puts, Consumer<Response> callback) {
            validationStartNanos = getNanos();
            Scanned scanned = Objects.requireNonNull(scannedPartitions.get(partition.id()));
            List<Scan> scans = !puts.isEmpty()
                    ? PutReference.listScans(puts)
                    : scanned.scan() == null ? List.of() : List.of(scanned.scan());
            PartitionStep step = createStep(
                    PartitionStep.Kind.VALIDATE, partition, scans, 0, ScanLimit.FULL_REPLY, scanned.isPaused());
            callPartition(partition, scans, step.withPutIntentIds(PutReference.listIntentIds(puts)), callback);
        }

        @Override
        public void querySnapshot(
                Arc partition,
                List<Scan> scans,
                ScanLimit limit,
                PrimarySnapshot.Query query,
                BiConsumer<Response, PrimarySnapshot.@Nullable Answer> callback) {
            if (scans.isEmpty()) {
                neededPartitionIds.add(partition.id());
            }
            scannedPartitions.put(partition.id(), new Scanned(null, false));
            PartitionStep step = new PartitionStep(
                    PartitionStep.Kind.READ,
                    partition.splitEpoch(),
                    0,
                    0,
                    0,
                    limit.maxBytes(),
                    !isIdle(partition),
                    /* appliesIntents= */ true,
                    scans.isEmpty(),
                    List.of(),
                    query);
            sendStep(
                    partition,
                    scans,
                    step,
                    reply -> callback.accept(
                            convertReply(partition, reply),
                            reply.response() instanceof Response.ReadResult result
                                    ? Objects.requireNonNull(result.partitionState())
                                            .snapshotAnswer()
                                    : null));
        }

        @Override
        public @Nullable Long findValidationNumber(Arc partition) {
            VersionSpan span = versionSpans.get(partition.id());
            return span == null ? null : span.version();
        }

        @Override
        public boolean knowsAllPartitions() {
            return false;
        }

        @Override
        public @Nullable Arc findHiddenPartition(long arcId) {
            Placement placement = context.table().getTopology().findPlacement(arcId);
            return placement == null ? null : context.table().getRoute(placement.arc()).arc;
        }

        /** On a slow network, or after waits for commit pauses, many leaders are often late. Scanning some of them first would add to those waits. */
        @Override
        public boolean isSlow(Arc partition) {
            Peer leader = findPausingLeader(partition);
            if (leader == null || !OwnerRanking.isOftenLate(leader, getNanos())) {
                return false;
            }
            int balance = 0;
            for (Arc other : Objects.requireNonNullElse(read.query().partitions, List.<Arc>of())) {
                Peer otherLeader = findPausingLeader(other);
                if (otherLeader != null && otherLeader != leader && versionSpans.containsKey(other.id())) {
                    balance += OwnerRanking.isOftenLate(otherLeader, getNanos())
                                    || !OwnerRanking.isClearlySlower(leader, otherLeader, getNanos())
                            ? -1
                            : 1;
                }
            }
            return balance >= 0 || leader.isSilent();
        }

        private @Nullable Peer findPausingLeader(Arc partition) {
            return isIdle(partition)
                    ? null
                    : context.table().findMemberPeer(context.table().getRoute(partition).leader);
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
            SnapshotPolicy snapshotPolicy = read.query().snapshotPolicy;
            if (snapshotAccess == null) {
                recordDuration();
                // The partitions cannot read the entries of an index at a snapshot, so a query never gets a primary.
                if (Scan.findIndex(read.plan().scans()) == null) {
                    snapshotPolicy.recordPausingAttempt(read.query().primaries, getNanos());
                }
            } else {
                snapshotPolicy.recordSuccess(snapshotAccess.hasListedIntent(), getNanos());
            }
            if (validationStartNanos != null) {
                rankPolicy.recordValidation(getNanos() - validationStartNanos);
            }
            queries.setEmptyIntervals(read.query(), emptyIntervals);
            idleQueryResults.forEach((partition, result) -> read.query()
                    .entryBounds
                    .addResult(partition, read.plan().scans().get(0), result));
            read.query()
                    .policy
                    .recordSnapshot(
                            scannedPartitions.size() - neededPartitionIds.size(),
                            snapshotPolicy.usesSnapshot(getNanos()),
                            getNanos());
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
            if (snapshotAccess != null) {
                // After a stall, the commit pauses of a node's round would prolong the backlog.
                boolean isRepeated =
                        errorResponse.equals(SnapshotAccess.CONFLICT) || 2 * getRemainingNanos() > read.timeoutNanos();
                if (!isRepeated || snapshotAttemptIndex + 1 == MAX_SNAPSHOT_ATTEMPTS) {
                    read.query().snapshotPolicy.recordFailure(read.startNanos(), getNanos());
                    read.query().primaries.removeAll();
                }
                if (isRepeated) {
                    new ClientAttempt(read, attemptIndex, snapshotAttemptIndex + 1).start();
                    return;
                }
            }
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
                new ClientAttempt(read, attemptIndex + 1, snapshotAttemptIndex).start();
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
                PartitionStep.Kind kind,
                Arc partition,
                List<Scan> scans,
                long pauseNanos,
                ScanLimit limit,
                boolean needsLeader) {
            return new PartitionStep(
                    kind,
                    partition.splitEpoch(),
                    commitPauseId,
                    pauseNanos,
                    rank,
                    limit.maxBytes(),
                    needsLeader,
                    /* appliesIntents= */ true,
                    scans.isEmpty(),
                    List.of());
        }

        private void callPartition(Arc partition, List<Scan> scans, PartitionStep step, Consumer<Response> callback) {
            sendStep(partition, scans, step, reply -> callback.accept(convertReply(partition, reply)));
        }

        private void sendStep(Arc partition, List<Scan> scans, PartitionStep step, Consumer<ArcReply> callback) {
            long timeoutNanos = Math.min(getRemainingNanos(), STEP_TIMEOUT_NANOS);
            context.dispatcher()
                    .start(new PartitionCall(
                            context,
                            read.plan(),
                            partition,
                            scans.isEmpty() ? read.plan().scans().subList(0, 1) : scans,
                            step,
                            timeoutNanos,
                            callback));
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
            return Response.PartitionResult.ofScans(
                    state.lastVersion(),
                    Router.mergeNodes(result.nodes(), reply.contactedNodes()),
                    result.results(),
                    state.leaderHint(),
                    state.intents());
        }
    }
}
