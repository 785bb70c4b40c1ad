package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.Integrity;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.raft.Membership;
import io.arcstore.storage.api.RowMarks;
import io.arcstore.storage.api.StoreOperation.MarkDamaged;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Coverage;
import io.arcstore.verification.simulation.environment.DocumentTable;
import io.arcstore.verification.simulation.environment.RandomSource;
import io.arcstore.verification.simulation.environment.SimulatedDocumentStore;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Makes intervals unreadable, as damage beyond parity does, and starts scrubs. It damages a position only while that is intact on every other node. */
final class DamageInjector {
    private static final long SCRUB_TIMEOUT_NANOS = 10 * SECOND;
    private static final long POLL_INTERVAL_NANOS = 50 * MILLISECOND;

    private static final Interval WHOLE_KEY_PREFIX = new Interval(Position.MIN, Position.MAX.getSubtreeEnd());

    private final SimulatedCluster cluster;
    private final RandomSource random;
    private final SimulatedClient client;
    private final long maxIntervalNanos;
    private boolean isLimitedToMinority;
    private boolean hasStoppedAnArc;
    private boolean isStopped;

    DamageInjector(SimulatedCluster cluster, RandomSource random) {
        this.cluster = cluster;
        this.random = random;
        this.client = cluster.createClient();
        this.maxIntervalNanos = random.drawLogUniform(50 * MILLISECOND, 2 * SECOND);
    }

    /** Unless {@code isLimitedToMinority}, all owners of an arc can be damaged at once. */
    void start(boolean isLimitedToMinority) {
        this.isLimitedToMinority = isLimitedToMinority;
        pollStoppedArcs();
        scheduleStep();
    }

    void checkNoLoss() {
        Coverage coverage = cluster.getEnvironment().coverage();
        if (!hasStoppedAnArc && coverage.getCount("read_data_damaged") + coverage.getCount("write_data_damaged") > 0) {
            throw new AssertionError("a request ended with DATA_DAMAGED, although no arc needed an operator");
        }
    }

    private void scheduleStep() {
        cluster.getEnvironment().events().schedule(random.nextLong(maxIntervalNanos), () -> {
            if (!isStopped) {
                runStep(random.drawElement(cluster.getNodes()));
                scheduleStep();
            }
        });
    }

    /** Stops, and makes every node find the damage that is still latent. All nodes must be running. */
    void stop() {
        isStopped = true;
        cluster.getNodes()
                .forEach(node -> node.getProcess().getDisk().getStore().verifyFiles(Long.MAX_VALUE, _ -> {}));
    }

    /**
     * Acts as the operator for the arcs that need one. Returns whether that has emptied a range, which takes owners that are behind
     * the retained log or a split. A history cannot express that, so no read may follow.
     */
    boolean salvageArcs() {
        SavedDocumentsCheck savedDocuments = new SavedDocumentsCheck(cluster);
        cluster.getNetwork().addObserver(savedDocuments::observeMessage);
        cluster.waitUntil("no arc needs an operator", () -> {
            if (cluster.getNodes().stream().noneMatch(node -> hasStoppedArc(node, /* isEstablished= */ false))) {
                return true;
            }
            for (SimulatedNode node : cluster.getNodes()) {
                if (hasStoppedArc(node, /* isEstablished= */ true)) {
                    cluster.getEnvironment().coverage().increment("salvages");
                    cluster.getOperator()
                            .callNode(node.getId(), new ScrubRequest.RepairDamage(/* acceptsLoss= */ true))
                            .awaitCompletion();
                }
            }
            cluster.runFor(SECOND);
            return false;
        });
        savedDocuments.checkSavedFiles();
        return cluster.getNodes().stream()
                .flatMap(node -> node.getProcess().getStatus().counters().stream())
                .anyMatch(counter -> counter.name().equals("emptied_ranges") && counter.value() > 0);
    }

    /**
     * Damage on one node may stop only an arc that has no other current replica. Unless {@code isEstablished}, a replica also counts
     * while it still looks for an intact owner.
     */
    private boolean hasStoppedArc(SimulatedNode node, boolean isEstablished) {
        return cluster.getInspector().listReplicas(node.getId()).stream()
                .filter(replica -> isEstablished
                        ? replica.getIntegrity() == Integrity.UNREPAIRABLE
                        : replica.getIntegrity() != Integrity.INTACT)
                .anyMatch(replica -> !isLimitedToMinority || isOnlyCurrentReplica(replica));
    }

    /** Every other owner has skipped the split of the arc, has crashed during a rebuild, or is behind the retained log. */
    private boolean isOnlyCurrentReplica(ArcReplica replica) {
        return cluster.getNodeIds().stream()
                .map(nodeId -> cluster.getInspector().findReplica(nodeId, replica.getArcId()))
                .noneMatch(other -> other != null
                        && !other.equals(replica)
                        && other.findMachine() != null
                        && other.getRaft().getLog().getLastIndex()
                                >= replica.getRaft().getLog().getBaseIndex());
    }

    /** An owner that is down may be current, so a request must get {@code UNAVAILABLE} while another one is merely behind. */
    private boolean mayReportDamage(ArcReplica replica) {
        boolean isOnlyReplica = cluster.getNodeIds().stream()
                .map(nodeId -> cluster.getInspector().findReplica(nodeId, replica.getArcId()))
                .noneMatch(other -> other != null && !other.equals(replica) && other.findMachine() != null);
        Membership membership = replica.getRaft().getLog().getMembership();
        boolean areOwnersRunning = membership != null
                && membership.getNodeIds().stream().map(cluster::getNode).allMatch(SimulatedNode::isRunning);
        return isOnlyReplica || (areOwnersRunning && isOnlyCurrentReplica(replica));
    }

    /** A peer that is behind counts only until {@code replica} has found that it cannot be rebuilt. */
    private boolean hasIntactPeer(ArcReplica replica) {
        long minIndex = replica.getIntegrity() == Integrity.UNREPAIRABLE
                ? replica.getRaft().getLog().getCommitIndex()
                : 0;
        return cluster.getNodeIds().stream()
                .map(nodeId -> cluster.getInspector().findReplica(nodeId, replica.getArcId()))
                .map(other -> other != null && other.getIntegrity() == Integrity.INTACT ? other.findMachine() : null)
                .anyMatch(machine -> machine != null && machine.getAppliedIndex() >= minIndex);
    }

    private void pollStoppedArcs() {
        hasStoppedAnArc = cluster.getNodeIds().stream()
                .flatMap(nodeId -> cluster.getInspector().listReplicas(nodeId).stream())
                .filter(replica -> replica.getIntegrity() != Integrity.INTACT)
                .anyMatch(replica -> isLimitedToMinority ? mayReportDamage(replica) : !hasIntactPeer(replica));
        if (!hasStoppedAnArc) {
            cluster.getEnvironment().events().schedule(POLL_INTERVAL_NANOS, this::pollStoppedArcs);
        }
    }

    private void runStep(SimulatedNode node) {
        List<ArcReplica> replicas = cluster.getInspector().listReplicas(node.getId());
        Arc arc = replicas.isEmpty() ? null : random.drawElement(replicas).findOccupiedArc();
        if (arc == null) {
            return;
        }
        if (random.drawChance(0.25)) {
            Request scrub = random.drawChance(0.3)
                    ? new ScrubRequest.VerifyFiles()
                    : new ScrubRequest.CompareReplicas(arc.id());
            client.getProcess()
                    .getRouter()
                    .callNode(node.getId(), scrub, SCRUB_TIMEOUT_NANOS, DamageInjector::checkScrub);
        } else {
            injectDamage(node, arc);
        }
    }

    private static void checkScrub(Response response) {
        if (response instanceof RepairResponse.Comparison comparison && comparison.mismatchCount() > 0) {
            throw new AssertionError("a scrub found replicas that differ: " + comparison);
        }
    }

    private void injectDamage(SimulatedNode node, Arc arc) {
        SimulatedDocumentStore store = node.getProcess().getDisk().getStore();
        int keyPrefix = arc.extent().getKeyPrefix();
        Interval interval = drawInterval(store.getDocuments(), arc.extent());
        boolean damagesRows = store.getDocuments().getRowSource().getRowCount() > 0 && random.drawChance(0.3);
        if (damagesRows) {
            injectRowDamage(node, arc.extent(), interval);
        } else if (cluster.getNodes().stream()
                .noneMatch(other -> !other.equals(node) && preventsDamage(other, arc.extent(), interval))) {
            cluster.getEnvironment().coverage().increment("fault_damaged_interval");
            cluster.getEnvironment()
                    .trace()
                    .recordEvent("FAULT", node.getId() + " damage " + new MarkDamaged(keyPrefix, interval));
            store.injectDamage(keyPrefix, interval);
        }
    }

    /** Rows are repaired only from an owner that has all of them intact. */
    private void injectRowDamage(SimulatedNode node, Extent extent, Interval interval) {
        if (cluster.getNodes().stream()
                .noneMatch(other ->
                        !other.equals(node) && (hasDamagedRows(other) || preventsDamage(other, extent, interval)))) {
            cluster.getEnvironment().coverage().increment("fault_damaged_rows");
            cluster.getEnvironment().trace().recordEvent("FAULT", node.getId() + " damage rows of " + interval);
            node.getProcess().getDisk().getStore().injectRowDamage(interval);
        }
    }

    private static boolean hasDamagedRows(SimulatedNode node) {
        return RowMarks.listKeyPrefixes().stream().anyMatch(keyPrefix -> node.isDamaged(keyPrefix, WHOLE_KEY_PREFIX));
    }

    /** A replica that is suspended cannot supply what was written after its suspension. */
    private boolean preventsDamage(SimulatedNode other, Extent extent, Interval interval) {
        return other.isDamaged(extent.getKeyPrefix(), isLimitedToMinority ? WHOLE_KEY_PREFIX : interval)
                || (isLimitedToMinority && hasDamagedRows(other))
                || cluster.getInspector().listReplicas(other.getId()).stream()
                        .map(ArcReplica::findMachine)
                        .anyMatch(machine ->
                                machine != null && machine.getDamage().isSuspended());
    }

    /** Its ends are documents or the ends of the arc, so that it can also cover only absent documents. */
    private Interval drawInterval(DocumentTable documents, Extent extent) {
        NavigableSet<Position> boundaries = new TreeSet<>(
                List.of(extent.interval().start(), extent.interval().end()));
        for (StoredDocument document : documents.getDocuments(extent.getKeyPrefix(), extent.interval())) {
            boundaries.add(document.position());
            boundaries.add(document.position().getSuccessor());
        }
        List<Position> sorted = List.copyOf(boundaries);
        int length = (int) random.drawLogUniform(1, sorted.size());
        int startIndex = random.nextInt(sorted.size() - length);
        return new Interval(sorted.get(startIndex), sorted.get(startIndex + length));
    }
}
