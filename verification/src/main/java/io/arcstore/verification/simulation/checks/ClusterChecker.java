package io.arcstore.verification.simulation.checks;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;

import io.arcstore.model.Limits;
import io.arcstore.routing.Document;
import io.arcstore.verification.history.HistoryChecker;
import io.arcstore.verification.history.Operation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.history.search.CheckResult;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;

/** All checks of one cluster. A violation throws an {@link AssertionError} from whichever call advances the time. */
public final class ClusterChecker {
    /** A search that exceeds this fails the seed. */
    private static final long MAX_SEARCH_STEPS = 30_000_000;

    private static final int MAX_ROOT_DOCUMENTS = 10_000;

    private final SimulatedCluster cluster;
    private final ConsensusMonitor consensusMonitor = new ConsensusMonitor();
    private final DurabilityMonitor durabilityMonitor;
    private final WriteMonitor writeMonitor;

    private ClusterChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.durabilityMonitor = new DurabilityMonitor(cluster);
        this.writeMonitor = new WriteMonitor(cluster);
    }

    /** Starts the continuous checks of consensus, epochs, drain and resume. */
    public static ClusterChecker attachTo(SimulatedCluster cluster) {
        ClusterChecker checker = new ClusterChecker(cluster);
        cluster.getNetwork().addObserver(checker.consensusMonitor::observeMessage);
        cluster.getNetwork().addObserver(new TopologyMonitor(cluster)::observeMessage);
        DurabilityMonitor durabilityMonitor = checker.durabilityMonitor;
        cluster.getNetwork().addObserver(durabilityMonitor::observeMessage);
        DeletionMonitor deletionMonitor = new DeletionMonitor(cluster);
        cluster.getNetwork().addObserver(deletionMonitor::observeMessage);
        cluster.getNetwork().setBatchObserver(deletionMonitor::observeBatch);
        cluster.getNetwork().setTopologyObserver((nodeId, topology) -> {
            durabilityMonitor.observeTopology(nodeId, topology);
            deletionMonitor.observeTopology(nodeId, topology);
        });
        WriteMonitor writeMonitor = checker.writeMonitor;
        cluster.getNetwork().addCallObserver(writeMonitor::observeCall);
        cluster.getNetwork().addObserver(writeMonitor::observeMessage);
        writeMonitor.pollFences();
        return checker;
    }

    /** Lets the arcs that have no leader lose their committed entries, because an operator is about to accept that. */
    public void allowLostCommits() {
        allowLostCommits(arcId -> cluster.getInspector().findLeader(arcId) == null);
    }

    /** Lets the arcs whose id passes {@code isDamaged} lose the entries that are committed so far. */
    public void allowLostCommits(LongPredicate isDamaged) {
        consensusMonitor.forgetCommittedEntries(isDamaged);
        durabilityMonitor.forgetPromises(isDamaged);
        writeMonitor.forgetFencedVersions(isDamaged);
    }

    /** Waits until the cluster is healthy and its replicas are identical. No fault or load may be active. */
    public void awaitConvergence() {
        new ConvergenceCheck(cluster).awaitConvergence();
    }

    /** Waits until no arc sends messages any more, and then for convergence. */
    public void awaitIdle() {
        cluster.waitUntil("every arc is idle", () -> {
            long messageCount = consensusMonitor.getMessageCount();
            cluster.runFor(250 * MILLISECOND);
            return consensusMonitor.getMessageCount() == messageCount;
        });
        awaitConvergence();
    }

    /**
     * Reads the whole of each root into the history, checks that such a read is local, and checks that an export yields
     * the same documents. {@code roots} are all roots that were written, and the cluster has converged.
     */
    public void checkDocuments(List<String> roots) {
        checkDocuments(roots, List.of());
    }

    /** {@code partialQueries} select, once each, the documents of further roots that do not fit in one reply. */
    public void checkDocuments(List<String> roots, List<SubringQuery> partialQueries) {
        SimulatedClient client = cluster.createClient();
        LocalityCheck localityCheck = LocalityCheck.attachTo(cluster);
        List<Document> expected = new ArrayList<>();
        partialQueries.forEach(query -> expected.addAll(readDocuments(client, query)));
        for (String root : roots) {
            SubringQuery query =
                    SubringQuery.ofDescendants(root, Limits.MAX_COORDINATE_SEGMENTS, MAX_ROOT_DOCUMENTS, false);
            expected.addAll(readDocuments(client, query));
            cluster.runFor(20 * MILLISECOND);
            localityCheck.checkRead(client, query);
        }
        expected.sort(Comparator.comparing(document -> document.stored().position()));
        List<Document> exported = client.awaitExport();
        if (!SimulatedClient.listDocuments(exported).equals(SimulatedClient.listDocuments(expected))) {
            throw new AssertionError("the export differs from the reads\n" + exported + "\n" + expected);
        }
    }

    /** Checks that everything the clients have seen so far is linearizable (P1, P2, P7, P8). */
    public void checkHistory() {
        checkHistory(cluster.getHistory().getOperations());
    }

    public static void checkHistory(List<Operation> operations) {
        CheckResult result = HistoryChecker.checkHistory(operations, MAX_SEARCH_STEPS);
        if (!result.isLinearizable()) {
            throw new AssertionError("the verdict on the history is " + result.verdict() + "\n" + result.explanation());
        }
    }

    private static List<Document> readDocuments(SimulatedClient client, SubringQuery query) {
        return client.read(List.of(query)).awaitValue().subrings().getFirst().documents();
    }
}
