package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Placement;
import io.arcstore.model.RootDepths;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Request;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.history.Operation;
import io.arcstore.verification.simulation.checks.ClusterChecker;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.RandomSource;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Cuts the power, and damages the logs of most nodes. A root without a reported arc must lose nothing. Every other root continues
 * from documents that were once written, with higher versions than any client has seen, and its readable lost puts are saved.
 * A put that an owner has applied, and logged before its gap, is not lost.
 */
final class LogLossIncident implements LossIncident {
    private final SimulatedCluster cluster;
    private final ClusterChecker checker;
    private final RandomSource random;
    private final StringBuilder readableLogs = new StringBuilder();
    private final IntervalSet reportedIntervals = new IntervalSet();
    private final Map<ObservedDocument, String> intactPutOwnerIds = new HashMap<>();
    private boolean isControllerReported;
    private List<Operation> earlierOperations = List.of();
    private final List<Operation> recoveredPuts = new ArrayList<>();

    LogLossIncident(SimulatedCluster cluster, ClusterChecker checker, RandomSource random) {
        this.cluster = cluster;
        this.checker = checker;
        this.random = random;
    }

    @Override
    public void injectDamage() {
        Map<String, List<ObservedDocument>> appliedPuts =
                cluster.getNodeIds().stream().collect(Collectors.toMap(nodeId -> nodeId, this::listAppliedPuts));
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        for (SimulatedNode node : cluster.getNodes()) {
            DiskImage image = node.copyDisk();
            int recordCount = image.getLogRecordCount();
            int startIndex = recordCount > 0 && random.drawChance(0.9) ? random.nextInt(recordCount) : recordCount;
            String logPrefix = image.withLostLogRecords(startIndex, recordCount).formatLog();
            String logSuffix = image.withLostLogRecords(0, startIndex).formatLog();
            // Only the last attempt of a write may have taken effect.
            appliedPuts.getOrDefault(node.getId(), List.of()).stream()
                    .filter(put -> logPrefix.contains(put.value()) && !logSuffix.contains(put.value()))
                    .forEach(put -> intactPutOwnerIds.put(put, node.getId()));
            if (startIndex < recordCount) {
                int endIndex = startIndex + (int) random.drawLogUniform(1, recordCount - startIndex + 1);
                cluster.getEnvironment()
                        .trace()
                        .recordEvent("FAULT", node.getId() + " lose log records " + startIndex + " to " + endIndex);
                image = image.withLostLogRecords(startIndex, Math.min(endIndex, recordCount));
                node.restoreDisk(image);
            }
            readableLogs.append(image.formatLog());
        }
        cluster.getNodes().forEach(SimulatedNode::start);
    }

    @Override
    public boolean allowsLoad() {
        return false;
    }

    @Override
    public void acceptLoss() {
        checker.checkHistory();
        earlierOperations = cluster.getHistory().getOperations();
        cluster.awaitNoProblem(() -> {
            cluster.runFor(3 * SECOND);
            if (collectReportedArcs()) {
                checker.allowLostCommits(this::isReportedArc);
                cluster.getNodeIds()
                        .forEach(nodeId ->
                                cluster.getOperator().callNode(nodeId, new Request.DeclareNodesLost(List.of(), true)));
            }
            return cluster.getInspector().findProblem();
        });
        checker.awaitIdle();
        List<ObservedDocument> recovered =
                SimulatedClient.listDocuments(cluster.createClient().awaitExport());
        long nowNanos = cluster.getEnvironment().events().getNanos();
        for (ObservedDocument document : recovered) {
            if (isInReportedRoot(document.coordinate())) {
                checkWasWritten(document);
                recoveredPuts.add(new Operation.Write(
                        "recovery",
                        nowNanos,
                        nowNanos,
                        List.of(Mutation.put(document.coordinate(), document.value())),
                        Operation.Outcome.APPLIED,
                        document.version()));
                nowNanos++;
            }
        }
        checkSavedPuts(recovered);
        cluster.runFor(SECOND);
    }

    @Override
    public List<Operation> listExpectedHistory() {
        List<Operation> operations = cluster.getHistory().getOperations();
        List<Operation> laterOperations = operations.subList(earlierOperations.size(), operations.size());
        Map<String, Long> earlierVersions = new HashMap<>();
        listDocuments(earlierOperations)
                .forEach(document -> earlierVersions.merge(document.coordinate(), document.version(), Math::max));
        for (ObservedDocument document : listDocuments(laterOperations.stream()
                .filter(Operation.Write.class::isInstance)
                .toList())) {
            if (document.version() <= earlierVersions.getOrDefault(document.coordinate(), 0L)) {
                throw new AssertionError(document + " was written after the loss of version "
                        + earlierVersions.get(document.coordinate()));
            }
        }
        List<Operation> history = new ArrayList<>(earlierOperations);
        history.removeIf(operation -> isInReportedRoot(
                switch (operation) {
                    case Operation.Write write -> write.mutations().getFirst().coordinate();
                    case Operation.Read read -> read.subrings().getFirst().coordinate();
                    case Operation.FilteredRead read ->
                        read.results().getFirst().query().subring().coordinate();
                }));
        history.addAll(recoveredPuts);
        history.addAll(laterOperations);
        return history;
    }

    /** Returns the acknowledged single puts that {@code nodeId} has applied, except in arcs that are moving away from it. */
    private List<ObservedDocument> listAppliedPuts(String nodeId) {
        List<ArcStateMachine> machines = new ArrayList<>();
        for (ArcReplica replica : cluster.getInspector().listReplicas(nodeId)) {
            Placement placement = cluster.getTopology().findPlacement(replica.getArcId());
            ArcStateMachine machine = replica.findMachine();
            if (machine != null
                    && placement != null
                    && placement.arc().owners().contains(nodeId)
                    && placement.getTargetOwners().contains(nodeId)) {
                machines.add(machine);
            }
        }
        return listDocuments(cluster.getHistory().getOperations().stream()
                        .filter(operation -> operation instanceof Operation.Write write
                                && write.mutations().size() == 1
                                && write.mutations().getFirst().kind() == Mutation.Kind.PUT)
                        .toList())
                .stream()
                .filter(put -> machines.stream()
                        .anyMatch(machine -> machine.getLastVersion() >= put.version()
                                && machine.getArc()
                                        .extent()
                                        .contains(cluster.getInspector().getPosition(put.coordinate()))))
                .toList();
    }

    /** Returns whether a status reports an arc that waits for the override. */
    private boolean collectReportedArcs() {
        List<ReplicaStatus> blocked = cluster.getNodes().stream()
                .flatMap(node -> node.getProcess().getStatus().replicas().stream())
                .filter(replica -> replica.isBlockedByLogLoss() || replica.isBlockedByOldCopies())
                .toList();
        for (ReplicaStatus replica : blocked) {
            cluster.getEnvironment().coverage().increment("log_losses_reported");
            isControllerReported |= replica.arc().id() == Arc.CONTROLLER_ID;
            // The other arcs wait for the controller, and recover within the same override.
            reportedIntervals.add(
                    replica.arc().id() == Arc.CONTROLLER_ID
                            ? Interval.ALL
                            : replica.arc().extent().interval());
        }
        return !blocked.isEmpty();
    }

    /** The topology can lack the child of a split that a reported arc has lost. */
    private boolean isReportedArc(long arcId) {
        if (arcId == Arc.CONTROLLER_ID) {
            return isControllerReported;
        }
        Placement placement = cluster.getTopology().findPlacement(arcId);
        return placement == null
                ? cluster.getInspector().findLeader(arcId) == null
                : !reportedIntervals
                        .intersect(placement.arc().extent().interval())
                        .isEmpty();
    }

    private boolean isInReportedRoot(String coordinate) {
        String root = RootDepths.DEFAULT.getRoot(Coordinate.parse(coordinate)).toString();
        return !reportedIntervals
                .intersect(Interval.ofSubtree(cluster.getInspector().getPosition(root)))
                .isEmpty();
    }

    /** Patches and increments only append members, so the text of the put remains up to its closing brace. */
    private void checkWasWritten(ObservedDocument document) {
        if (streamPossibleMutations(0)
                .filter(mutation -> mutation.coordinate().equals(document.coordinate()))
                .noneMatch(mutation -> canCreateValue(mutation, document.value()))) {
            throw new AssertionError("no successful put has written the recovered " + document);
        }
    }

    private static boolean canCreateValue(Mutation mutation, String value) {
        Mutation.Increment increment = mutation.increment();
        return increment == null
                ? mutation.kind() == Mutation.Kind.PUT
                        && (value.equals(mutation.value())
                                || value.replaceFirst(",.*", "}").equals(mutation.value()))
                : increment.createsDocument() && value.startsWith("{\"" + increment.member() + "\":");
    }

    /** It skips a put whose absence a delete could explain. */
    private void checkSavedPuts(List<ObservedDocument> recovered) {
        Map<String, Long> recoveredVersions =
                recovered.stream().collect(Collectors.toMap(ObservedDocument::coordinate, ObservedDocument::version));
        Set<String> savedValues = cluster.getNodes().stream()
                .flatMap(node -> node.getSavedFiles().listLines().stream())
                .map(line -> new String(line.json(), StandardCharsets.UTF_8))
                .collect(Collectors.toSet());
        for (ObservedDocument put : listDocuments(earlierOperations.stream()
                .filter(Operation.Write.class::isInstance)
                .toList())) {
            Long version = recoveredVersions.get(put.coordinate());
            boolean isLost = version == null ? !mayBeDeleted(put.coordinate(), put.version()) : version < put.version();
            if (intactPutOwnerIds.containsKey(put) && isInReportedRoot(put.coordinate())) {
                cluster.getEnvironment().coverage().increment("puts_before_gap_checked");
                if (isLost) {
                    throw new AssertionError("the write of " + put
                            + " is lost, although it precedes the gap in the log of " + intactPutOwnerIds.get(put));
                }
            }
            if (isLost && readableLogs.indexOf(put.value()) >= 0) {
                cluster.getEnvironment().coverage().increment("saved_log_writes_checked");
                if (!savedValues.contains(put.value())) {
                    throw new AssertionError(
                            "the lost write of " + put + " was readable in a log, and is in no saved file");
                }
            }
        }
    }

    private boolean mayBeDeleted(String coordinate, long version) {
        return streamPossibleMutations(version)
                .anyMatch(mutation -> mutation.kind() == Mutation.Kind.DELETE
                        ? mutation.coordinate().equals(coordinate)
                        : mutation.kind() == Mutation.Kind.DELETE_RECURSIVE
                                && (coordinate + "/").startsWith(mutation.coordinate() + "/"));
    }

    /** Streams the writes that may have taken effect with {@code minVersion} or a higher version. */
    private Stream<Mutation> streamPossibleMutations(long minVersion) {
        return earlierOperations.stream()
                .flatMap(operation -> operation instanceof Operation.Write write
                                && ((write.outcome() == Operation.Outcome.APPLIED && write.version() >= minVersion)
                                        || write.outcome() == Operation.Outcome.UNKNOWN)
                        ? write.mutations().stream()
                        : Stream.empty());
    }

    /** Returns what reads have seen, and the acknowledged puts and patches with their versions. */
    private static List<ObservedDocument> listDocuments(List<Operation> operations) {
        List<ObservedDocument> documents = new ArrayList<>();
        for (Operation operation : operations) {
            if (operation instanceof Operation.Read read) {
                read.results().forEach(documents::addAll);
            } else if (operation instanceof Operation.Write write && write.outcome() == Operation.Outcome.APPLIED) {
                for (Mutation mutation : write.mutations()) {
                    if (mutation.value() != null) {
                        documents.add(new ObservedDocument(mutation.coordinate(), write.version(), mutation.value()));
                    }
                }
            }
        }
        return documents;
    }
}
