package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.arcstore.model.Arc;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.SavedFile;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.Request;
import io.arcstore.storage.api.SavedFiles.Line;
import io.arcstore.storage.api.SavedFiles.Origin;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Applies the saved sets "-open", "-batch" and those without a suffix, in this order, which must restore the lost writes. The orders from 20 on are a second partition, on n4, n5 and n6.
 */
class SavedFileOrderTest extends Scenario {
    private static final String FIRST_ORDER = ORDERS + "/1";
    private static final String SECOND_ORDER = ORDERS + "/21";
    private static final String THIRD_ORDER = ORDERS + "/22";
    private static final String MIDDLE_ORDER = ORDERS + "/15";
    private static final List<String> SUFFIXES = List.of("-open", "-batch", "");

    private record FileSet(int suffixIndex, long fileId, String nodeId, String name) {}

    @BeforeEach
    void splitOrders() {
        writeMutations(Mutation.put(FIRST_ORDER, OLD_VALUE));
        moveArc(splitBefore(ORDERS + "/20"), OTHER_NODES);
        checker.awaitIdle();
        cluster.runFor(2 * SECOND);
    }

    @OnBothWritePaths
    void laterWritesOfAPartitionReplaceItsPartOfABatch() {
        loseWrite(OTHER_NODES, Mutation.delete(PROFILE), this::writeBatchAndReplaceItsSecondPart);

        assertResultOfSteps(Map.of(FIRST_ORDER, createValue(1), THIRD_ORDER, NEW_VALUE));
    }

    @OnBothWritePaths
    void batchOfACoordinatorLeavesAnIntactPartitionUnchanged() {
        loseWrite(OWNERS, Mutation.delete(BILLING), this::writeBatchAndReplaceItsSecondPart);

        assertResultOfSteps(Map.of(FIRST_ORDER, createValue(1), THIRD_ORDER, NEW_VALUE));
    }

    @OnBothWritePaths
    void recursiveDeleteOfAPartitionLeavesAnIntactPartitionUnchanged() {
        loseWrite(OTHER_NODES, Mutation.delete(PROFILE), () -> {
            writeMutations(Mutation.put(SECOND_ORDER, OLD_VALUE));
            writeMutations(Mutation.deleteRecursive(ORDERS));
            writeMutations(Mutation.put(FIRST_ORDER, NEW_VALUE));
            writeMutations(Mutation.put(THIRD_ORDER, NEW_VALUE));
        });

        assertResultOfSteps(Map.of(FIRST_ORDER, NEW_VALUE, THIRD_ORDER, NEW_VALUE));
        assertThat(cluster.getNode("n4").getSavedFiles().listLines(name -> name.startsWith("unordered-")))
                .extracting(line -> PositionCodec.decodePath(line.position()))
                .containsOnly(ORDERS);
    }

    @OnBothWritePaths
    void recursiveDeleteWithinAPartitionPrecedesItsLaterPuts() {
        writeMutations(Mutation.put(SECOND_ORDER + "/items/1", OLD_VALUE));
        loseWrite(
                OTHER_NODES,
                Mutation.delete(PROFILE),
                () -> writeMutations(
                        Mutation.deleteRecursive(SECOND_ORDER), Mutation.put(SECOND_ORDER + "/items/2", NEW_VALUE)));

        assertResultOfSteps(Map.of(FIRST_ORDER, OLD_VALUE, SECOND_ORDER + "/items/2", NEW_VALUE));
    }

    /** The end of the first batch and all of the second one are in the gap. */
    @Test
    @LegacyWritePath
    void openTransactionPrecedesTheLaterBatchesAndWrites() {
        MessageHold finishes = holdMessages(Scenario::hasFinish);
        client.write(List.of(createBatch(1)));
        awaitHeldMessage(finishes);
        cluster.runFor(SECOND);
        Map<String, Integer> startIndexes = countLogRecords(OTHER_NODES);
        finishes.release();
        writeMutations(createBatch(2));
        loseRecords(startIndexes, () -> writeMutations(Mutation.delete(SECOND_ORDER)));

        assertResultOfSteps(Map.of(FIRST_ORDER, createValue(2), THIRD_ORDER, createValue(2)));
    }

    @OnBothWritePaths
    void setOfAnArcThatItsPeersRepairedIsMarked() {
        splitBefore(ORDERS + "/10");
        cluster.runFor(SECOND);
        Map<String, Integer> startIndexes = new TreeMap<>(countLogRecords(List.of("n1")));
        writeMutations(Mutation.delete(BILLING));
        cluster.runFor(SECOND);
        startIndexes.putAll(countLogRecords(List.of("n2", "n3")));
        writeMutations(Mutation.delete(ORDERS + "/11"));
        eraseRecords(startIndexes, () -> {
            writeMutations(Mutation.put(FIRST_ORDER, createValue(1)));
            writeMutations(Mutation.put(MIDDLE_ORDER, NEW_VALUE));
        });
        writeMutations(Mutation.put(FIRST_ORDER, NEW_VALUE));
        acceptLoss();

        assertResultOfSteps(Map.of(FIRST_ORDER, NEW_VALUE, MIDDLE_ORDER, NEW_VALUE));
        assertThat(cluster.getNode("n1").getSavedFiles().listLines(name -> name.endsWith("-repaired")))
                .extracting(line -> PositionCodec.decodePath(line.position()))
                .containsOnly(FIRST_ORDER);
    }

    @Test
    @LegacyWritePath
    void batchAfterARecentSplitLeavesAnIntactPartitionUnchanged() {
        splitBefore(ORDERS + "/10");
        loseWrite(OWNERS, Mutation.delete(BILLING), () -> {
            writeMutations(Mutation.put(MIDDLE_ORDER, OLD_VALUE), Mutation.put(SECOND_ORDER, NEW_VALUE));
            writeMutations(Mutation.put(MIDDLE_ORDER, NEW_VALUE));
        });

        assertResultOfSteps(Map.of(FIRST_ORDER, OLD_VALUE, MIDDLE_ORDER, NEW_VALUE, SECOND_ORDER, NEW_VALUE));
    }

    @OnBothWritePaths
    void recursiveDeleteWithinTheChildOfARecentSplitIsOrdered() {
        splitBefore(ORDERS + "/10");
        writeMutations(Mutation.put(MIDDLE_ORDER + "/items/1", OLD_VALUE));
        loseWrite(
                OWNERS, Mutation.delete(ORDERS + "/11"), () -> writeMutations(Mutation.deleteRecursive(MIDDLE_ORDER)));

        assertResultOfSteps(Map.of(FIRST_ORDER, OLD_VALUE));
    }

    @Test
    @LegacyWritePath
    void batchThatOnlyALaggingOwnerLacksIsNotOrderedAfterIntactWrites() {
        loseWriteBesideALaggingOwner();
        acceptLoss();

        assertResultOfSteps(Map.of(FIRST_ORDER, createValue(1), THIRD_ORDER, NEW_VALUE));
        assertThat(listSavedValues("n1", name -> name.startsWith("unordered-"))).contains(createValue(1));
    }

    @Test
    @LegacyWritePath
    void batchThatOnlyALaggingOwnerLacksNamesItsEntryAndTransactionAfterARestartOfTheCoordinator() {
        loseWriteBesideALaggingOwner();
        healCluster();
        cluster.runFor(5 * SECOND);
        ArcReplica partition = cluster.getNode("n4").getProcess().getEndpoint().getReplicas().getAll().stream()
                .filter(replica -> replica.getArcId() != Arc.CONTROLLER_ID)
                .findFirst()
                .orElseThrow();
        long finishedNumber =
                partition.findMachine().getTransactions().lastFinished().number();
        long term = inspector.findReplica("n1", ARC_ID).getRaft().getTerm();
        restartNodes(OWNERS);
        acceptLoss();

        assertThat(cluster.getNode("n1").getSavedFiles().listLines(name -> name.endsWith("-batch")))
                .extracting(Line::origin)
                .containsOnly(Origin.ofEntry(ARC_ID, term, finishedNumber, finishedNumber));
        writeMutations(Mutation.deleteRecursive(ROOT));
    }

    @Test
    @LegacyWritePath
    void recordsOfAPartitionAreOrderedByIndexAndShareTheTransactionOfTheCoordinator() {
        loseWrite(OTHER_NODES, Mutation.delete(PROFILE), this::writeBatchAndReplaceItsSecondPart);

        Origin coordinatorOrigin =
                cluster.getNode("n1").getSavedFiles().listLines().getFirst().origin();
        List<Line> lines = cluster.getNode("n4").getSavedFiles().listLines().stream()
                .filter(line -> PositionCodec.decodePath(line.position()).equals(THIRD_ORDER))
                .sorted(Comparator.comparingLong(line -> line.origin().index()))
                .toList();
        assertThat(coordinatorOrigin.transactionNumber()).isPositive();
        assertThat(lines)
                .allMatch(line -> line.origin().term() > 0 && line.origin().arcId() != ARC_ID)
                .extracting(
                        line -> new String(line.json(), UTF_8),
                        line -> line.origin().transactionNumber())
                .containsExactly(tuple(createValue(1), coordinatorOrigin.transactionNumber()), tuple(NEW_VALUE, 0L));
        writeMutations(Mutation.deleteRecursive(ROOT));
    }

    private void loseWriteBesideALaggingOwner() {
        cluster.getNode("n6").cutPower();
        cluster.runFor(3 * SECOND);
        writeBatchAndReplaceItsSecondPart();
        cluster.runFor(SECOND);
        Map<String, Integer> startIndexes = countLogRecords(List.of("n4", "n5"));
        writeMutations(Mutation.delete(PROFILE));
        eraseRecords(startIndexes, () -> writeMutations(Mutation.delete(PROFILE)));
    }

    private void writeBatchAndReplaceItsSecondPart() {
        writeMutations(createBatch(1));
        writeMutations(Mutation.delete(SECOND_ORDER));
        writeMutations(Mutation.put(THIRD_ORDER, NEW_VALUE));
    }

    private static Mutation[] createBatch(int number) {
        return new Mutation[] {
            Mutation.put(FIRST_ORDER, createValue(number)),
            Mutation.put(SECOND_ORDER, createValue(number)),
            Mutation.put(THIRD_ORDER, createValue(number))
        };
    }

    private void writeMutations(Mutation... mutations) {
        cluster.createClient().write(List.of(mutations)).awaitValue();
    }

    private void loseWrite(List<String> nodeIds, Mutation lostWrite, Runnable laterWrites) {
        cluster.runFor(SECOND);
        Map<String, Integer> startIndexes = countLogRecords(nodeIds);
        writeMutations(lostWrite);
        loseRecords(startIndexes, laterWrites);
    }

    private void loseRecords(Map<String, Integer> startIndexes, Runnable laterWrites) {
        eraseRecords(startIndexes, laterWrites);
        acceptLoss();
    }

    /** Erases the log records from {@code startIndexes} up to those of {@code laterWrites}. */
    private void eraseRecords(Map<String, Integer> startIndexes, Runnable laterWrites) {
        cluster.runFor(SECOND);
        Map<String, Integer> endIndexes = countLogRecords(List.copyOf(startIndexes.keySet()));
        laterWrites.run();
        cluster.runFor(SECOND);
        startIndexes.keySet().forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        restartWithLostLogRecords(startIndexes, endIndexes);
        checker.allowLostCommits();
    }

    private void acceptLoss() {
        healCluster();
        cluster.runFor(5 * SECOND);
        cluster.getNodeIds().forEach(nodeId -> callNode(nodeId, new Request.DeclareNodesLost(List.of(), true)));
        cluster.awaitHealthy();
    }

    private void assertResultOfSteps(Map<String, String> expectedValues) {
        List<FileSet> fileSets = cluster.getNodes().stream()
                .flatMap(node -> node.getSavedFiles().listFiles().stream().map(file -> parseName(node.getId(), file)))
                .filter(fileSet -> !fileSet.name().endsWith("-repaired"))
                .distinct()
                .sorted(Comparator.comparingInt(FileSet::suffixIndex).thenComparingLong(FileSet::fileId))
                .toList();
        assertThat(fileSets).as("the saved files").isNotEmpty();
        fileSets.forEach(this::applyFileSet);

        Map<String, String> values = SimulatedClient.listDocuments(client.awaitExport()).stream()
                .collect(Collectors.toMap(ObservedDocument::coordinate, ObservedDocument::value));
        // The history cannot express a loss, so no recorded read may see these documents.
        writeMutations(Mutation.deleteRecursive(ROOT));
        assertThat(values).as("the documents after the steps").isEqualTo(expectedValues);
    }

    private static FileSet parseName(String nodeId, SavedFile file) {
        String name = file.path().substring(file.path().indexOf('-'));
        int suffixIndex = SUFFIXES.indexOf(name.replaceFirst("-arc\\d+-\\d+", ""));
        return new FileSet(suffixIndex, Long.parseLong(name.replaceFirst("-arc\\d+-(\\d+).*", "$1")), nodeId, name);
    }

    private void applyFileSet(FileSet fileSet) {
        for (Line line : listLines(fileSet, "edits")) {
            assertThat(line.field()).isEqualTo("delete");
            String coordinate = PositionCodec.decodePath(line.position());
            boolean isRecursive = new String(line.json(), UTF_8).equals("\"subtree\"");
            writeMutations(isRecursive ? Mutation.deleteRecursive(coordinate) : Mutation.delete(coordinate));
        }
        for (Line line : listLines(fileSet, "writes")) {
            writeMutations(Mutation.put(PositionCodec.decodePath(line.position()), new String(line.json(), UTF_8)));
        }
    }

    private List<Line> listLines(FileSet fileSet, String kind) {
        return cluster.getNode(fileSet.nodeId()).getSavedFiles().listLines((kind + fileSet.name())::equals);
    }
}
