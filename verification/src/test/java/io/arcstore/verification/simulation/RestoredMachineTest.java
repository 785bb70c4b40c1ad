package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.node.topology.RollbackDetector;
import io.arcstore.storage.api.SavedFiles;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** n2 is restored with its restart memory. n3 has seen its later writes, and n1 was down during them, so n1 and n2 can fork the arcs. */
class RestoredMachineTest {
    private final Map<String, String> acknowledgedValues = new TreeMap<>();
    private final List<String> accusedNodeIds = new ArrayList<>();
    private SimulatedCluster cluster;

    /** With 200 writes the fork has trimmed its log, and offers a snapshot at once. */
    static Stream<Arguments> listForks() {
        return IntStream.rangeClosed(1, 6)
                .boxed()
                .flatMap(seed -> IntStream.of(0, 3, 200).mapToObj(writeCount -> Arguments.of(seed, writeCount)));
    }

    @ParameterizedTest
    @MethodSource("listForks")
    void eachAcknowledgedWriteOfBothSidesIsServedOrSaved(int seed, int forkWriteCount) {
        forkArcs(seed, forkWriteCount);

        returnWitness();
        rebuildRestoredNode();

        assertWritesAreServedOrSaved();
    }

    /** The witness wakes as the leader of its former terms. */
    @ParameterizedTest
    @MethodSource("listPauseSeeds")
    void eachAcknowledgedWriteIsServedOrSavedAfterAPauseOfTheWitness(int seed) {
        restoreMachine(seed, /* isOwnerDown= */ true);
        cluster.getNode("n3").setPaused(true);
        startNode("n1");
        startNode("n2");
        cluster.runFor(5 * SECOND);
        putValues("fork", 3);

        cluster.getNode("n3").setPaused(false);
        cluster.waitUntil("n2 is accused", () -> !accusedNodeIds.isEmpty());
        rebuildRestoredNode();

        assertWritesAreServedOrSaved();
    }

    static IntStream listPauseSeeds() {
        return IntStream.rangeClosed(1, 30);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n3", "n1,n3"})
    void arcWaitsForAFailedSaveAlsoAcrossARestart(String restartedIds) {
        forkArcs(1, 200);
        cluster.getNodes().forEach(node -> node.getSavedFiles().setFailing(true));
        returnWitness();
        rebuildRestoredNode();
        List<SimulatedNode> restartedNodes =
                Stream.of(restartedIds.split(",")).map(cluster::getNode).toList();
        restartedNodes.forEach(SimulatedNode::kill);
        restartedNodes.forEach(SimulatedNode::start);
        cluster.runFor(60 * SECOND);

        assertThat(cluster.createClient()
                        .put("users/0/other", "0")
                        .awaitCompletion()
                        .findErrorCode())
                .isIn(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN);

        cluster.getNodes().forEach(node -> node.getSavedFiles().setFailing(false));
        assertWritesAreServedOrSaved();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void ownerThatWasOnlyDownLosesNoWriteBesideARunningWitness(int seed) {
        restoreMachine(seed, /* isOwnerDown= */ true);
        startNodes();
        cluster.waitUntil("n2 is accused", () -> !accusedNodeIds.isEmpty());
        rebuildRestoredNode();
        cluster.awaitHealthy();

        assertThat(readValues()).isEqualTo(acknowledgedValues);
    }

    @Test
    @ExpectedFailure("the served and the saved values")
    void witnessThatNeverMeetsTheRestoredProcessKeepsItsWrites() {
        forkArcs(1, 200);
        cluster.getNode("n2").restoreDisk(DiskImage.EMPTY);
        startNodes();

        assertWritesAreServedOrSaved();
    }

    @Test
    void witnessesSaveNothing() {
        restoreMachine(1, /* isOwnerDown= */ false);
        startNodes();
        cluster.waitUntil("n2 is accused", () -> !accusedNodeIds.isEmpty());
        rebuildRestoredNode();
        cluster.awaitHealthy();

        assertThat(readValues()).isEqualTo(acknowledgedValues);
        assertThat(listSavedValues()).isEmpty();
    }

    /** The simulator cannot copy a process, so only what n2 remembers of heartbeats goes back. */
    @Test
    void processWhoseMemoryHasGoneBackGivesUpItsStores() throws ReflectiveOperationException {
        startCluster(1);
        startNodes();
        putValues("later", 5);
        RollbackDetector detector =
                cluster.getNode("n2").getProcess().getEndpoint().getRollbackDetector();
        Field field = RollbackDetector.class.getDeclaredField("echoes");
        field.setAccessible(true);
        Field links = field.getType().getDeclaredField("linksByPeerId");
        links.setAccessible(true);
        ((Map<?, ?>) links.get(field.get(detector))).clear();

        cluster.waitUntil("n2 is accused", () -> !accusedNodeIds.isEmpty());
        rebuildRestoredNode();
        cluster.awaitHealthy();

        assertThat(readValues()).isEqualTo(acknowledgedValues);
        assertThat(listSavedValues()).isEmpty();
    }

    private void startCluster(int seed) {
        cluster = SimulatedCluster.start(Environment.create(seed, null), ClusterConfig.of(3, 3));
        cluster.awaitHealthy();
        putValues("old", 5);
    }

    private void restoreMachine(int seed, boolean isOwnerDown) {
        startCluster(seed);
        if (isOwnerDown) {
            cluster.getNode("n1").kill();
        }
        Runnable restoration = cluster.getNode("n2").killAndSnapshotMachine();
        cluster.getNode("n2").start();
        putValues("later", 20);
        restoration.run();
    }

    private void forkArcs(int seed, int writeCount) {
        restoreMachine(seed, /* isOwnerDown= */ true);
        cluster.getNode("n3").kill();
        startNode("n1");
        startNode("n2");
        cluster.runFor(5 * SECOND);
        putValues("fork", writeCount);
    }

    /** n3 reaches n1 first. */
    private void returnWitness() {
        Runnable repair = cluster.getNetwork().partition(List.of("n2"), List.of("n3"), false);
        startNode("n3");
        cluster.runFor(SECOND / 2);
        repair.run();
        cluster.waitUntil("n2 is accused", () -> !accusedNodeIds.isEmpty());
    }

    private void rebuildRestoredNode() {
        assertThat(accusedNodeIds).containsExactly("n2");
        cluster.getNode("n2").restoreDisk(DiskImage.EMPTY);
        cluster.getNode("n2").start();
    }

    private void startNodes() {
        cluster.getNodeIds().forEach(this::startNode);
    }

    private void startNode(String nodeId) {
        SimulatedNode node = cluster.getNode(nodeId);
        node.start();
        node.getProcess().getEndpoint().getRollbackDetector().setRollbackListener(_ -> accusedNodeIds.add(nodeId));
    }

    /** Each call has a new client, which can give no evidence. */
    private void putValues(String name, int count) {
        SimulatedClient client = cluster.createClient();
        client.setTimeout(30 * SECOND);
        for (int index = 0; index < count; index++) {
            String value = "\"" + name + index + "x".repeat(name.equals("fork") ? 100_000 : 0) + "\"";
            client.put("users/" + index + "/" + name, value).awaitValue();
            acknowledgedValues.put("users/" + index + "/" + name, value.replace("x", ""));
        }
        cluster.runFor(SECOND);
    }

    /** Every majority must give the same answers. */
    private void assertWritesAreServedOrSaved() {
        cluster.awaitHealthy();
        Map<String, String> servedValues = readValues();
        List<Map.Entry<String, String>> values = new ArrayList<>(servedValues.entrySet());
        values.addAll(listSavedValues());
        assertThat(values).as("the served and the saved values").containsAll(acknowledgedValues.entrySet());
        assertThat(servedValues.keySet())
                .as("the documents from before the fork")
                .containsAll(acknowledgedValues.keySet().stream()
                        .filter(coordinate -> coordinate.endsWith("/old"))
                        .toList());

        for (SimulatedNode node : cluster.getNodes()) {
            node.kill();
            assertThat(readValues())
                    .as("the documents without %s", node.getId())
                    .isEqualTo(servedValues);
            node.start();
            cluster.awaitHealthy();
        }
    }

    private Map<String, String> readValues() {
        SimulatedClient client = cluster.createClient();
        client.setTimeout(30 * SECOND);
        Map<String, String> values = new TreeMap<>();
        acknowledgedValues.keySet().forEach(coordinate -> {
            String json = client.awaitJson(coordinate);
            if (json != null) {
                values.put(coordinate, json.replace("x", ""));
            }
        });
        return values;
    }

    /** Returns the coordinates and values in the files that {@code status} reports. */
    private List<Map.Entry<String, String>> listSavedValues() {
        return cluster.getNodes().stream()
                .flatMap(node -> node.getSavedFiles().listLines(name -> name.endsWith(SavedFiles.FORK_SUFFIX)).stream())
                .map(line -> Map.entry(
                        PositionCodec.decodePath(line.position()), new String(line.json(), UTF_8).replace("x", "")))
                .toList();
    }
}
