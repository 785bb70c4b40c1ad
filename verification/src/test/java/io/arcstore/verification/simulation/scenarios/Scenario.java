package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.controller.MemberTree;
import io.arcstore.model.ErrorCode;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.raft.Entry;
import io.arcstore.raft.RaftMessage;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.simulation.WritePath;
import io.arcstore.verification.simulation.checks.ClusterChecker;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.ClusterInspector;
import io.arcstore.verification.simulation.cluster.Operator;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.EventLoop;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import io.arcstore.verification.simulation.environment.SimulatedDisk;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * The base of scripted fault scenarios. Arc 1 holds all documents, on n1 (its leader), n2 and n3; the controller is on
 * n4, n5 and n6 (its leader). After each script every fault ends, and the cluster must pass the checks of a seeded run.
 */
abstract class Scenario {
    static final long ARC_ID = 1;
    static final List<String> OWNERS = List.of("n1", "n2", "n3");
    static final List<String> OTHER_NODES = List.of("n4", "n5", "n6");
    static final String ROOT = "users/1";
    static final String BILLING = ROOT + "/billing";
    static final String ORDERS = ROOT + "/orders";
    static final String PROFILE = ROOT + "/profile";
    static final String OLD_VALUE = "{\"value\":\"old\"}";
    static final String NEW_VALUE = "{\"value\":\"new\"}";
    static final int MAX_DEDUPLICATION_ENTRIES = 64;
    static final long DEMOTION_NANOS = 10 * SECOND;

    static final NodeOptions OPTIONS = new NodeOptions(
            1 << 20, 2048, 1 << 16, 1 << 16, MAX_DEDUPLICATION_ENTRIES, DEMOTION_NANOS, MemberTree.DEFAULT_FAN_OUT);

    /** A change of the arc that a script makes at its critical moment. */
    enum ArcChange {
        NONE,
        SPLIT,
        MOVE
    }

    final SimulatedCluster cluster;
    final ClusterChecker checker;
    final ClusterInspector inspector;
    final Operator operator;
    final SimulatedClient client;
    /** Every root that the script writes. */
    final List<String> roots = new ArrayList<>(List.of(ROOT));

    int messagesUntilCrash;

    private final List<Runnable> repairs = new ArrayList<>();

    Scenario() {
        this(ClusterConfig.of(6, 1).withOptions(OPTIONS));
    }

    Scenario(ClusterConfig config) {
        cluster = WritePath.startCluster(1, config);
        checker = ClusterChecker.attachTo(cluster);
        inspector = cluster.getInspector();
        operator = cluster.getOperator();
        client = cluster.createClient();
    }

    @BeforeEach
    final void awaitPreferredLeaders() {
        cluster.waitUntil(
                "the preferred nodes lead",
                () -> cluster.getTopology().getPlacements().stream()
                        .allMatch(placement -> placement
                                .preferredLeader()
                                .equals(inspector.findLeader(placement.arc().id()))));
        checker.awaitIdle();
        client.getProcess().getRouter().adoptTopology(cluster.getTopology());
    }

    @AfterEach
    final void checkCluster() {
        healCluster();
        cluster.runFor(3 * SECOND);
        checker.awaitConvergence();
        checker.checkDocuments(roots);
        checker.checkHistory();
    }

    /** Ends the partitions, pauses and holds of the script, and starts every node. */
    final void healCluster() {
        repairs.forEach(Runnable::run);
        repairs.clear();
        cluster.getNodes().forEach(SimulatedNode::start);
    }

    final MessageHold holdMessages(Predicate<Envelope> filter) {
        MessageHold hold = cluster.getNetwork().holdMessages(filter);
        repairs.add(hold::release);
        return hold;
    }

    final MessageHold holdMessagesTo(String receiverId, Class<?> type) {
        return holdMessages(envelope -> envelope.receiverId().equals(receiverId) && envelope.carries(type));
    }

    /** Holds every append that carries an entry of the arc. */
    final MessageHold holdEntries() {
        return holdMessages(envelope -> hasEntry(envelope, _ -> true));
    }

    final void awaitHeldMessage(MessageHold hold) {
        cluster.waitUntil("a message is held", () -> !hold.getHeldMessages().isEmpty());
    }

    /** Cuts nodes off from the other nodes, but not from the clients. */
    final void isolateNodes(String... nodeIds) {
        repairs.add(cluster.isolateNodes(nodeIds));
    }

    final void partitionHosts(List<String> firstSide, List<String> secondSide) {
        repairs.add(cluster.getNetwork().partition(firstSide, secondSide, false));
    }

    final void addRepair(Runnable repair) {
        repairs.add(repair);
    }

    final void enableUntilHealed(Consumer<Boolean> fault) {
        fault.accept(true);
        repairs.add(() -> fault.accept(false));
    }

    /** Creates a client with the current topology and a long timeout, which reaches only {@code nodeIds} until the healing. */
    final SimulatedClient createClientOf(String... nodeIds) {
        SimulatedClient created = cluster.createClient();
        created.setTimeout(30 * SECOND);
        created.getProcess().getRouter().adoptTopology(cluster.getTopology());
        List<String> unreachableIds = new ArrayList<>(cluster.getNodeIds());
        unreachableIds.removeAll(List.of(nodeIds));
        partitionHosts(List.of(created.getId()), unreachableIds);
        return created;
    }

    /** Creates a client whose reads across partitions are all coordinated by {@code nodeId}. */
    final SimulatedClient createDelegatingClientOf(String nodeId) {
        SimulatedClient created = createClientOf(nodeId);
        created.getProcess().refusePartitionSteps();
        return created;
    }

    final String addRootInArc(long arcId) {
        String root = IntStream.iterate(1, userId -> userId + 1)
                .mapToObj(userId -> "users/" + userId)
                .filter(candidate -> inspector.getArc(candidate).id() == arcId)
                .findFirst()
                .orElseThrow();
        if (!roots.contains(root)) {
            roots.add(root);
        }
        return root;
    }

    final void restartNodes(List<String> nodeIds, Runnable whileStopped) {
        nodeIds.forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        whileStopped.run();
        nodeIds.forEach(nodeId -> cluster.getNode(nodeId).start());
    }

    final void restartNodes(List<String> nodeIds) {
        restartNodes(nodeIds, () -> {});
    }

    final Map<String, Integer> countLogRecords(List<String> nodeIds) {
        Map<String, Integer> recordCounts = new TreeMap<>();
        nodeIds.forEach(nodeId ->
                recordCounts.put(nodeId, cluster.getNode(nodeId).copyDisk().getLogRecordCount()));
        return recordCounts;
    }

    /** Restarts each node of {@code startIndexes} without its log records between two results of {@link #countLogRecords}. */
    final void restartWithLostLogRecords(Map<String, Integer> startIndexes, Map<String, Integer> endIndexes) {
        restartNodes(
                List.copyOf(startIndexes.keySet()),
                () -> startIndexes.forEach((nodeId, startIndex) -> {
                    SimulatedNode node = cluster.getNode(nodeId);
                    node.restoreDisk(node.copyDisk().withLostLogRecords(startIndex, endIndexes.get(nodeId)));
                }));
    }

    /** Splits before {@code coordinate}, waits until the topology shows that, and returns the id of the new arc. */
    final long splitBefore(String coordinate) {
        long parentId = inspector.getArc(coordinate).id();
        operator.requestRangeSplit(coordinate).awaitValue();
        cluster.waitUntil(
                "the arc has split", () -> inspector.getArc(coordinate).id() != parentId);
        return inspector.getArc(coordinate).id();
    }

    final void moveArc(long arcId, List<String> targetOwners) {
        long epoch = operator.requestMove(arcId, targetOwners).awaitValue();
        cluster.waitUntil(
                "the arc has moved",
                () -> cluster.getTopology().getPlacement(arcId).arc().moveEpoch() >= epoch);
    }

    final void changeArc(ArcChange change) {
        switch (change) {
            case NONE -> {}
            case SPLIT -> splitBefore(PROFILE);
            case MOVE -> moveArc(ARC_ID, OTHER_NODES);
        }
    }

    final void awaitLeader(long arcId, String nodeId) {
        cluster.waitUntil(nodeId + " leads arc " + arcId, () -> nodeId.equals(inspector.findLeader(arcId)));
    }

    /** Restarts {@code nodeIds} whenever a consensus message decrements {@link #messagesUntilCrash} to 0. */
    final void restartAtCountedMessage(List<String> nodeIds) {
        cluster.getNetwork().addObserver(envelope -> {
            if (envelope.carries(PeerMessage.Consensus.class) && --messagesUntilCrash == 0) {
                cluster.getEnvironment().events().schedule(0, () -> restartNodes(nodeIds));
            }
        });
        enableUntilHealed(_ -> messagesUntilCrash = 0);
    }

    static boolean hasCall(Envelope envelope, Class<?> requestType) {
        return envelope.message() instanceof PeerMessage.Call call && requestType.isInstance(call.request());
    }

    /** Returns whether {@code envelope} asks a part of a batch across arcs to prepare, on the write path of the test. */
    static boolean hasPrepare(Envelope envelope) {
        return hasCall(
                envelope,
                WritePath.isLegacy() ? PartitionRequest.PrepareParticipant.class : CommitRequest.Prepare.class);
    }

    static boolean hasFinish(Envelope envelope) {
        return hasCall(
                envelope, WritePath.isLegacy() ? PartitionRequest.FinishParticipant.class : CommitRequest.Finish.class);
    }

    /** Requires the acknowledgement of {@code batch} on the legacy path. With change sets, it follows the finish messages. */
    static void awaitLegacyAcknowledgement(Reply<Long> batch) {
        if (WritePath.isLegacy()) {
            batch.awaitValue();
        }
    }

    /** Returns the response, and throws if it is an error. */
    final Response callNode(String nodeId, Request request) {
        List<Response> responses = new ArrayList<>();
        cluster.createClient().getProcess().getRouter().callNode(nodeId, request, 60 * SECOND, responses::add);
        cluster.waitUntil(nodeId + " answers", () -> !responses.isEmpty());
        return responses.getFirst().requireType(Response.class);
    }

    /** Only a replica of the legacy path reads the documents of its entries. Any other finds their damage in a scrub. */
    final void revealDamageWithoutReplay() {
        if (!WritePath.isLegacy()) {
            OWNERS.forEach(nodeId -> getDisk(nodeId).getStore().verifyFiles(Long.MAX_VALUE, _ -> {}));
        }
    }

    final void salvageDamagedOwners() {
        cluster.waitUntil("the arc is salvaged", () -> {
            OWNERS.forEach(nodeId -> callNode(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ true)));
            cluster.runFor(SECOND);
            return OWNERS.stream()
                    .noneMatch(nodeId -> getDisk(nodeId).getStore().isDamaged());
        });
        checker.awaitConvergence();
    }

    final void exceedRetainedLog() {
        client.setPadding(() -> 1 << 12);
        client.put(BILLING, OLD_VALUE).awaitValue();
        client.put(BILLING, NEW_VALUE).awaitValue();
        client.setPadding(() -> 0);
        cluster.runFor(2 * SECOND);
    }

    /** Returns the documents that overrides have saved on {@code nodeId}. */
    final List<String> listSavedValues(String nodeId) {
        return listSavedValues(nodeId, _ -> true);
    }

    final List<String> listSavedValues(String nodeId, Predicate<String> nameFilter) {
        return cluster.getNode(nodeId).getSavedFiles().listLines(nameFilter).stream()
                .filter(line -> line.field().equals("document"))
                .map(line -> new String(line.json(), StandardCharsets.UTF_8))
                .toList();
    }

    final long getNanos() {
        return cluster.getEnvironment().events().getNanos();
    }

    final EventLoop getLoop(String nodeId) {
        return cluster.getNode(nodeId).getProcess().getLoop();
    }

    final SimulatedDisk getDisk(String nodeId) {
        return cluster.getNode(nodeId).getProcess().getDisk();
    }

    final long getCounter(String nodeId, String name) {
        return cluster.getNode(nodeId).getProcess().getStatus().counters().stream()
                .filter(counter -> counter.name().equals(name))
                .findFirst()
                .orElseThrow()
                .value();
    }

    static @Nullable ErrorCode awaitErrorCode(Reply<?> reply) {
        return reply.awaitCompletion().findErrorCode();
    }

    static List<String> awaitValues(Reply<Page> read) {
        return read.awaitValue().subrings().stream()
                .flatMap(subring -> SimulatedClient.listDocuments(subring.documents()).stream())
                .map(ObservedDocument::value)
                .toList();
    }

    static String createValue(int number) {
        return "{\"value\":" + number + "}";
    }

    static boolean hasEntry(Envelope envelope, Predicate<Entry> predicate) {
        return envelope.message() instanceof PeerMessage.Consensus(long arcId, RaftMessage.Append append)
                && arcId == ARC_ID
                && append.entries().stream().anyMatch(predicate);
    }
}
