package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.RootDepths;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.Integrity;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.raft.RaftLog;
import io.arcstore.verification.history.HistoryRecorder;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.Operation;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import io.arcstore.verification.simulation.environment.RandomSource;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Damages recently written documents on every node, after a crash of some. Only documents in intervals that the salvage reports may vanish. */
final class TableLossIncident implements LossIncident {
    private static final int RECENT_MUTATION_COUNT = 3;
    private static final int MAX_RETAINED_LOG_BYTES = 1 << 18;
    private static final int MAX_OVERFLOWED_TRANSFERS = 5;
    private static final Request SALVAGE = new ScrubRequest.RepairDamage(/* acceptsLoss= */ true);

    private final SimulatedCluster cluster;
    private final DataWorkload data;
    private final RandomSource random;
    private final boolean allowsLoad;
    private final IntervalSet damagedIntervals = new IntervalSet();
    private final IntervalSet reportedIntervals = new IntervalSet();
    private final Set<Long> overflowedTransferIds = new TreeSet<>();

    TableLossIncident(SimulatedCluster cluster, DataWorkload data, RandomSource random) {
        this.cluster = cluster;
        this.data = data;
        this.random = random;
        this.allowsLoad = random.nextBoolean();
    }

    @Override
    public void injectDamage() {
        double crashProbability = random.drawElement(List.of(0.0, 0.5, 1.0));
        String readCoordinate = drawRecentCoordinate(write -> write.mutations().stream()
                .filter(mutation -> write.mutations().size() > 1
                        && (mutation.kind() == Mutation.Kind.PATCH
                                || mutation.ifAbsent()
                                || mutation.ifVersion() != 0)));
        Interval sharedInterval = drawInterval(readCoordinate);
        double sharedProbability = random.drawElement(List.of(0.3, 1.0));
        List<SimulatedNode> damagedNodes = new ArrayList<>(cluster.getNodes());
        if (random.drawChance(0.4)) {
            damagedNodes.remove(leaveOwnerBehind(readCoordinate));
        }
        for (SimulatedNode node : damagedNodes) {
            if (random.drawChance(crashProbability)) {
                random.drawElement(List.<Runnable>of(node::kill, node::cutPower))
                        .run();
                node.start();
            }
            Interval interval = random.drawChance(sharedProbability)
                    ? sharedInterval
                    : drawInterval(drawRecentCoordinate(write -> write.mutations().stream()));
            damagedIntervals.add(interval);
            cluster.getEnvironment().trace().recordEvent("FAULT", node.getId() + " damage " + interval);
            cluster.getTopology().getPlacements().stream()
                    .map(placement -> placement.arc().extent().getKeyPrefix())
                    .distinct()
                    .forEach(keyPrefix -> node.getProcess().getDisk().getStore().injectDamage(keyPrefix, interval));
        }
    }

    @Override
    public boolean allowsLoad() {
        return allowsLoad;
    }

    @Override
    public void acceptLoss() {
        SavedDocumentsCheck savedDocuments = new SavedDocumentsCheck(cluster);
        cluster.getNetwork().addObserver(savedDocuments::observeMessage);
        cluster.getNetwork().addObserver(this::observeReport);
        callNodes(new ScrubRequest.VerifyFiles());
        salvageUnderFaults();
        callNodes(new ScrubRequest.VerifyFiles());
        cluster.getNetwork().addObserver(this::recordOverflowedTransfer);
        cluster.awaitNoProblem(() -> {
            if (overflowedTransferIds.size() > MAX_OVERFLOWED_TRANSFERS) {
                data.stop();
            }
            callNodes(SALVAGE);
            cluster.runFor(SECOND);
            boolean hasDamage = cluster.getNodeIds().stream()
                    .flatMap(nodeId -> cluster.getInspector().listReplicas(nodeId).stream())
                    .anyMatch(replica -> replica.getIntegrity() != Integrity.INTACT || replica.isInSalvage());
            return hasDamage ? "a replica is damaged" : cluster.getInspector().findProblem();
        });
        savedDocuments.checkSavedFiles();
        if (!allowsLoad) {
            Set<String> lostCoordinates = listWrittenCoordinates(reportedIntervals);
            cluster.createClient().awaitExport().forEach(document -> lostCoordinates.remove(document.getPath()));
            lostCoordinates.forEach(coordinate -> invokeDelete(coordinate).recordApplied(0));
            cluster.runFor(SECOND);
        }
    }

    @Override
    public List<Operation> listExpectedHistory() {
        return cluster.getHistory().getOperations();
    }

    /** A replaced disk could hold the last copy of an intact document, so those seeds have no faults. */
    private void salvageUnderFaults() {
        FaultInjector faults = new FaultInjector(cluster, data.getClients(), new DiskReplacer(cluster, random));
        if (faults.replacesDisks()) {
            return;
        }
        cluster.getEnvironment().coverage().increment("salvages_under_faults");
        faults.start();
        for (int count = random.nextInt(5, 30); count > 0; count--) {
            cluster.getOperator().callNode(random.drawElement(cluster.getNodeIds()), SALVAGE);
            cluster.runFor(random.nextLong(SECOND));
        }
        faults.healCluster();
    }

    /**
     * Records a snapshot transfer during which more entries were committed than {@code retainedLogBytes} can index, even if all are
     * spilled. Such a transfer is repeated for as long as the load lasts. The documented limit is a million entries at 512 MiB,
     * but a seed can draw a budget for three.
     */
    private void recordOverflowedTransfer(Envelope envelope) {
        if (envelope.message() instanceof PeerMessage.SnapshotChunk chunk) {
            ArcReplica source = cluster.getInspector().findReplica(envelope.senderId(), chunk.arcId());
            long entryCount = source == null ? 0 : source.getRaft().getLog().getCommitIndex() - chunk.snapshotIndex();
            if (entryCount * RaftLog.SPILLED_ENTRY_BYTES > cluster.getRetainedLogBytes()) {
                overflowedTransferIds.add(chunk.transferId());
            }
        }
    }

    /** Under load, the history gets a delete with an unknown outcome for each coordinate, since the replay can put it again. */
    private void observeReport(Envelope envelope) {
        if (!(envelope.message() instanceof PeerMessage.Call call
                && call.request() instanceof RepairRequest.SaveIntervals request)) {
            return;
        }
        IntervalSet addedIntervals = IntervalSet.copyOf(request.intervals());
        reportedIntervals.toList().forEach(addedIntervals::remove);
        for (Interval interval : addedIntervals.toList()) {
            if (!damagedIntervals.intersect(interval).equals(List.of(interval))) {
                throw new AssertionError(
                        "a salvage empties " + interval + "; only " + damagedIntervals.toList() + " were damaged");
            }
            reportedIntervals.add(interval);
        }
        if (allowsLoad) {
            listWrittenCoordinates(addedIntervals)
                    .forEach(coordinate -> invokeDelete(coordinate).recordUnknown());
        }
    }

    private HistoryRecorder.PendingWrite invokeDelete(String coordinate) {
        cluster.getEnvironment().coverage().increment("coordinates_emptied");
        return cluster.getHistory().invokeWrite("salvage", Mutation.delete(coordinate));
    }

    private Set<String> listWrittenCoordinates(IntervalSet intervals) {
        return cluster.getHistory().getOperations().stream()
                .flatMap(operation ->
                        operation instanceof Operation.Write write ? write.mutations().stream() : Stream.empty())
                .filter(mutation -> mutation.kind() == Mutation.Kind.PUT || mutation.kind() == Mutation.Kind.INCREMENT)
                .map(Mutation::coordinate)
                .filter(coordinate ->
                        intervals.findContaining(cluster.getInspector().getPosition(coordinate)) != null)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void callNodes(Request request) {
        cluster.getNodeIds()
                .forEach(nodeId ->
                        cluster.getOperator().callNode(nodeId, request).awaitCompletion());
    }

    /** An intact owner that is behind the retained log has documents that a salvage can only save. */
    private SimulatedNode leaveOwnerBehind(String coordinate) {
        String nodeId =
                random.drawElement(cluster.getInspector().getArc(coordinate).owners());
        Runnable reconnect = cluster.isolateNodes(nodeId);
        SimulatedClient client = cluster.createClient();
        client.setPadding(() -> MAX_RETAINED_LOG_BYTES);
        client.write(List.of(Mutation.put(coordinate, "{}").withIfVersion(Long.MAX_VALUE)))
                .awaitCompletion();
        cluster.runFor(2 * SECOND);
        reconnect.run();
        return cluster.getNode(nodeId);
    }

    /** Damage elsewhere would rarely meet an entry that a crashed node replays. */
    private String drawRecentCoordinate(Function<Operation.Write, Stream<Mutation>> selector) {
        List<Mutation> mutations = cluster.getHistory().getOperations().reversed().stream()
                .flatMap(operation ->
                        operation instanceof Operation.Write write && write.outcome() == Operation.Outcome.APPLIED
                                ? selector.apply(write)
                                : Stream.empty())
                .limit(RECENT_MUTATION_COUNT)
                .toList();
        return mutations.isEmpty()
                ? random.drawElement(data.getRoots())
                : random.drawElement(mutations).coordinate();
    }

    /** Under load it holds one document, because many deletes with unknown outcomes exceed the search of the history check. */
    private Interval drawInterval(String coordinate) {
        String root = RootDepths.DEFAULT.getRoot(Coordinate.parse(coordinate)).toString();
        List<Position> ends = Stream.of(coordinate, allowsLoad ? coordinate : data.drawCoordinate(root))
                .map(cluster.getInspector()::getPosition)
                .sorted()
                .toList();
        return new Interval(ends.getFirst(), ends.getLast().getSuccessor());
    }
}
