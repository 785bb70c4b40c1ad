package io.arcstore.controller;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ClusterState;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Fence;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.Usage;
import io.arcstore.protocol.Backlog;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A real controller, reporters and relays on virtual time, around {@link FakeArc}s that carry out the placement operations. */
final class FakeCluster implements Scheduler {
    static final long ARC_BYTES = 32 << 20;
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_WAIT_NANOS = TimeUnit.MINUTES.toNanos(5);

    final Set<String> downNodes = new TreeSet<>();
    /** Messages to each of these nodes are lost until a call to it has failed. */
    final Set<String> disconnectedNodes = new HashSet<>();
    /** Nodes that answer, but stay on the given epoch. */
    final Map<String, Long> staleEpochs = new TreeMap<>();

    final Map<String, Release> releases = new HashMap<>();
    /** Nodes whose disks do not have the cluster version yet. */
    final Set<String> unsyncedNodes = new HashSet<>();

    final Map<Long, FakeArc> arcs = new TreeMap<>();
    final List<Topology> history = new ArrayList<>();
    /** Selects the arcs whose owners report no leader, as during a transfer of the leadership. */
    LongPredicate isLeaderHidden = _ -> false;

    boolean isMigrationSuspended;
    /** The next commit takes effect but is reported as unconfirmed. */
    boolean isNextCommitUnconfirmed;

    int lostStatusCallCount;

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::nanos).thenComparingLong(Task::sequence));
    private final Map<String, StatusReporter> reporters = new TreeMap<>();
    private final Map<String, List<FakeArc>> arcsByOwner = new HashMap<>();
    private final RandomGenerator random = new Random(1);
    private final Map<String, Host> hosts = new HashMap<>();
    private final Map<Long, MemberTree> treesByEpoch = new HashMap<>();
    private final Controller controller = new Controller(getHost("n1"), getHost("n1").statusRelay);
    private long nanos;
    private long sequence;
    private long controllerTerm = 1;

    /** Creates nodes n1, n2, ... with 60 replicas each. Arc i is on three consecutive nodes from node i. */
    FakeCluster(int nodeCount, int zoneCount) {
        this(nodeCount, zoneCount, nodeCount * 20);
    }

    FakeCluster(int nodeCount, int zoneCount, int arcCount) {
        List<Member> members = IntStream.range(0, nodeCount)
                .mapToObj(index -> createMember("n" + (index + 1), "z" + index % zoneCount))
                .toList();
        long width = Long.divideUnsigned(-1, arcCount);
        List<Placement> rows = new ArrayList<>();
        for (int arcId = 0; arcId <= arcCount; arcId++) {
            List<String> owners = IntStream.range(arcId, arcId + 3)
                    .mapToObj(index -> members.get(index % nodeCount).id())
                    .toList();
            Position end = arcId == arcCount ? Position.MAX : Position.fromHash(arcId * width);
            Extent extent = arcId == Arc.CONTROLLER_ID
                    ? Arc.CONTROLLER_EXTENT
                    : new Extent(new Interval(Position.fromHash((arcId - 1) * width), end), null);
            Arc arc = Arc.createInitial(arcId, extent, owners);
            rows.add(new Placement(1, arc, owners.getFirst(), Fence.NONE, null, null));
            arcs.put(arc.id(), new FakeArc(arc, arcId == 0 ? Usage.ZERO : new Usage(ARC_BYTES / 512, ARC_BYTES)));
        }
        ClusterState state = new ClusterState(1, ClusterSettings.DEFAULT, members, List.of(), List.of());
        history.add(Topology.create(new TopologyDelta("cluster", 0, 1, state, rows)));
        controller.startIfLeading();
        stepNodes();
    }

    static Member createMember(String nodeId, String zone) {
        return new Member(nodeId, nodeId + ":7401", zone, nodeId, 1, false);
    }

    Topology getTopology() {
        return history.getLast();
    }

    /** Discards the memory of the controller, as a failover does. */
    void failOver() {
        controllerTerm++;
    }

    /** Sends a request, and returns the list that will receive its response. */
    List<Response> send(ControllerRequest request) {
        List<Response> responses = new ArrayList<>();
        controller.onRequest(request, responses::add);
        return responses;
    }

    Response call(ControllerRequest request) {
        List<Response> responses = send(request);
        runUntil(() -> !responses.isEmpty());
        return responses.getFirst();
    }

    Response changeMembers(ControllerRequest.MemberChange change) {
        return call(new ControllerRequest.ChangeMembers(change, false));
    }

    Response addNode(String nodeId) {
        return changeMembers(new ControllerRequest.AddNodes(null, List.of(createMember(nodeId, "z0"))));
    }

    long getBacklogRecords() {
        List<Response.NodeStatus> statuses = reporters.keySet().stream()
                .filter(nodeId -> !downNodes.contains(nodeId))
                .map(this::getStatus)
                .toList();
        return Backlog.compute(getTopology(), statuses).getTotalRecords();
    }

    long getStoredBytes(String nodeId) {
        return getStatus(nodeId).replicas().stream()
                .mapToLong(replica -> replica.usage().byteCount())
                .sum();
    }

    int countZoneOutages() {
        return controller.countZoneOutages();
    }

    long getMovedBytes() {
        return arcs.values().stream().mapToLong(arc -> arc.movedBytes).sum();
    }

    void runUntilBacklogIsZero() {
        runUntil(() -> getBacklogRecords() == 0);
    }

    void runForSeconds(long seconds) {
        long endNanos = nanos + TimeUnit.SECONDS.toNanos(seconds);
        while (nanos < endNanos) {
            runNextTask();
        }
    }

    void runUntil(BooleanSupplier condition) {
        long deadlineNanos = nanos + MAX_WAIT_NANOS;
        while (!condition.getAsBoolean()) {
            if (nanos > deadlineNanos) {
                throw new AssertionError(
                        "the condition is still false in epoch " + getTopology().getEpoch());
            }
            runNextTask();
        }
    }

    @Override
    public long getNanos() {
        return nanos;
    }

    @Override
    public long getWallClockMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nanos);
    }

    @Override
    public void defer(Runnable task) {
        schedule(TimeUnit.MILLISECONDS.toNanos(1), task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        tasks.add(new Task(nanos + delayNanos, sequence++, task));
    }

    private void runNextTask() {
        Task task = tasks.remove();
        nanos = task.nanos();
        task.action().run();
    }

    private void stepNodes() {
        for (Member member : getTopology().getCluster().members()) {
            if (!reporters.containsKey(member.id())) {
                reporters.put(member.id(), new StatusReporter(getHost(member.id()), getHost(member.id()).reportRelay));
                reporters.get(member.id()).start();
            }
        }
        for (Placement row : getTopology().getPlacements()) {
            FakeArc arc = arcs.get(row.arc().id());
            Arc before = arc.descriptor;
            arc.executeOperation(row, downNodes, isMigrationSuspended)
                    .forEach(partition -> arcs.put(partition.descriptor.id(), partition));
            if (!arc.descriptor.equals(before)) {
                reporters.get(arc.findLeader(downNodes)).onArcChanged();
            }
        }
        arcsByOwner.clear();
        for (FakeArc arc : arcs.values()) {
            arc.descriptor
                    .owners()
                    .forEach(owner -> arcsByOwner
                            .computeIfAbsent(owner, id -> new ArrayList<>())
                            .add(arc));
        }
        schedule(STEP_NANOS, this::stepNodes);
    }

    private Response.NodeStatus getStatus(String nodeId) {
        return new Response.NodeStatus(
                nodeId,
                "cluster",
                staleEpochs.getOrDefault(nodeId, getTopology().getEpoch()),
                0,
                List.of(),
                arcsByOwner.getOrDefault(nodeId, List.of()).stream()
                        .map(arc -> arc.getStatus(nodeId, downNodes, isLeaderHidden.test(arc.descriptor.id())))
                        .toList(),
                releases.getOrDefault(nodeId, Release.CURRENT),
                unsyncedNodes.contains(nodeId)
                        ? 0
                        : getTopology().getCluster().getVersion().required(),
                null,
                null);
    }

    private Host getHost(String nodeId) {
        return hosts.computeIfAbsent(nodeId, Host::new);
    }

    private record Task(long nanos, long sequence, Runnable action) {}

    private final class Host implements ControllerHost {
        private final String nodeId;
        private final ReportRelay reportRelay = new ReportRelay(this);
        private final StatusRelay statusRelay = new StatusRelay(this);

        Host(String nodeId) {
            this.nodeId = nodeId;
        }

        @Override
        public String getNodeId() {
            return nodeId;
        }

        @Override
        public Scheduler getScheduler() {
            return FakeCluster.this;
        }

        @Override
        public RandomGenerator getRandom() {
            return random;
        }

        @Override
        public Topology getTopology() {
            return history.getLast();
        }

        @Override
        public MemberTree getTree() {
            ClusterState cluster = getTopology().getCluster();
            return treesByEpoch.computeIfAbsent(
                    cluster.updatedEpoch(), _ -> new MemberTree(cluster.members(), MemberTree.DEFAULT_FAN_OUT));
        }

        @Override
        public Response.NodeStatus getNodeStatus() {
            return getStatus(nodeId);
        }

        @Override
        public long getControllerTerm() {
            return nodeId.equals("n1") ? controllerTerm : 0;
        }

        @Override
        public void commit(TopologyDelta delta, Consumer<Boolean> onComplete) {
            defer(() -> {
                boolean isCurrent = delta.baseEpoch() == getTopology().getEpoch();
                if (isCurrent) {
                    history.add(getTopology().apply(delta));
                }
                boolean isConfirmed = isCurrent && !isNextCommitUnconfirmed;
                isNextCommitUnconfirmed = false;
                onComplete.accept(isConfirmed);
            });
        }

        @Override
        public void sendMessage(String receiverId, PeerMessage message) {
            if (downNodes.contains(receiverId) || disconnectedNodes.contains(receiverId)) {
                return;
            }
            StatusRelay receiver = getHost(receiverId).statusRelay;
            schedule(STEP_NANOS / 2, () -> {
                if (message instanceof PeerMessage.StatusQuery query) {
                    receiver.onQuery(nodeId, query);
                } else if (!(message instanceof PeerMessage.TopologyQuery)) {
                    receiver.onBatch((PeerMessage.StatusBatch) message);
                }
            });
        }

        @Override
        public void call(String calleeId, Request request, long timeoutNanos, Consumer<Response> callback) {
            if (downNodes.contains(calleeId) || downNodes.contains(nodeId)) {
                lostStatusCallCount += request instanceof Request.GetNodeStatus ? 1 : 0;
                timeOut(timeoutNanos, callback);
            } else if (disconnectedNodes.remove(calleeId)) {
                timeOut(STEP_NANOS, callback);
            } else if (request instanceof Request.RelayReports relay) {
                defer(() -> callback.accept(getHost(calleeId).reportRelay.acceptReports(relay.reports())));
            } else {
                schedule(STEP_NANOS, () -> callback.accept(getStatus(calleeId)));
            }
        }

        @Override
        public void callController(ControllerRequest request, long timeoutNanos, Consumer<Response> callback) {
            if (downNodes.contains(nodeId)) {
                timeOut(timeoutNanos, callback);
            } else {
                defer(() -> controller.onRequest(request, callback));
            }
        }

        @Override
        public <T> void compute(Supplier<T> task, Consumer<T> callback) {
            schedule(3 * STEP_NANOS, () -> callback.accept(task.get()));
        }

        private void timeOut(long timeoutNanos, Consumer<Response> callback) {
            schedule(
                    timeoutNanos,
                    () -> callback.accept(Response.ErrorResponse.of(ErrorCode.OUTCOME_UNKNOWN, "timeout")));
        }
    }
}
