package io.arcstore.verification.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.controller.MemberTree;
import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.protocol.CounterValue;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.routing.Operation;
import io.arcstore.storage.api.DocumentStore;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every write with a key goes through a new client, as a retry through another gateway would. */
class IdempotencyKeyTest {
    private static final String FIRST = "sellers/1/orders/10";
    private static final String SECOND = "sellers/1/orders/90";
    private static final int MAX_DEDUPLICATION_ENTRIES = 4;
    private static final int KEY_BUDGET_BYTES = 5000;

    private SimulatedCluster cluster = startCluster(MAX_DEDUPLICATION_ENTRIES);
    private final SimulatedClient client = cluster.createClient();

    @OnBothWritePaths
    void keyOutlivesOtherWritesAMoveARestartAndTenMinutes() {
        Object version = writeBatch("key", "1");
        cluster.runFor(TimeUnit.SECONDS.toNanos(590));
        for (int index = 0; index < 10 * MAX_DEDUPLICATION_ENTRIES; index++) {
            client.put(FIRST, "2").awaitValue();
        }
        cluster.getOperator().requestMove(1, List.of("n4", "n5", "n6")).awaitValue();
        cluster.awaitHealthy();
        restartAllNodes();

        assertThat(writeBatch("key", "1")).isInstanceOf(Long.class).isEqualTo(version);
        assertThat(writeBatch("key", "3")).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(client.awaitJson(FIRST)).isEqualTo("2");
    }

    @OnBothWritePaths
    void keyOfAWriteThatCommitsAfterAnOutageLastsTenMinutesFromTheCommit() {
        client.put(FIRST, "0").awaitValue();
        String leaderId = cluster.getInspector().findLeader(1);
        List<SimulatedNode> followers = Stream.of("n1", "n2", "n3")
                .filter(nodeId -> !nodeId.equals(leaderId))
                .map(cluster::getNode)
                .toList();
        followers.forEach(node -> node.setPaused(true));
        assertThat(writeBatch("key", "1")).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        followers.forEach(SimulatedNode::kill);
        cluster.runFor(TimeUnit.MINUTES.toNanos(13));
        followers.getFirst().start();
        client.setTimeout(TimeUnit.SECONDS.toNanos(30));
        assertThat(client.awaitJson(FIRST)).isEqualTo("1");

        cluster.runFor(TimeUnit.MINUTES.toNanos(10));
        client.delete(FIRST).awaitValue();

        assertThat(writeBatch("key", "1")).isInstanceOf(Long.class);
        assertThat(client.awaitJson(FIRST)).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {125, 3600, -3600})
    void wallClocksNeitherShortenNorExtendTheRetentionOfAKey(int jumpSeconds) {
        Object version = writeBatch("key", "1");
        cluster.getNodes().forEach(node -> node.getProcess().getLoop().jumpClock(0, 1000L * jumpSeconds));
        cluster.runFor(TimeUnit.MINUTES.toNanos(10));
        client.put(FIRST, "2").awaitValue();

        assertThat(writeBatch("key", "1")).isInstanceOf(Long.class).isEqualTo(version);
        cluster.runFor(TimeUnit.MINUTES.toNanos(3));
        assertThat(writeBatch("key", "3")).isInstanceOf(Long.class);
    }

    @OnBothWritePaths
    void partitionOfTheFirstOperationRefusesAnotherRequestWithTheKeyOfACrossArcBatch() {
        splitAt("sellers/1/orders/5");
        splitAt("sellers/1/orders/50");
        Object version = writeBatch("key", "1");

        assertThat(putWithKey(FIRST, "key")).isEqualTo(ErrorCode.INVALID_REQUEST);
        restartAllNodes();
        cluster.runFor(TimeUnit.MINUTES.toNanos(9));
        assertThat(putWithKey(FIRST, "key")).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(writeBatch("key", "1")).isInstanceOf(Long.class).isEqualTo(version);
        assertThat(client.awaitJson(FIRST)).isEqualTo("1");
    }

    /** The first operation lies in a participant with the boundary 5, and in the coordinator arc with 20. */
    @ParameterizedTest
    @ValueSource(ints = {5, 20})
    @LegacyWritePath
    void crossArcBatchIsRefusedIfAnotherRequestTakesItsKeyBeforeItIsPrepared(int boundary) {
        splitAt("sellers/1/orders/" + boundary);
        splitAt("sellers/1/orders/50");
        for (String coordinate : List.of("sellers/1/orders/" + boundary, SECOND)) {
            cluster.getOperator()
                    .requestMove(cluster.getInspector().getArc(coordinate).id(), List.of("n4", "n5", "n6"))
                    .awaitValue();
        }
        cluster.awaitHealthy();
        MessageHold prepares = holdPrepares();
        CompletableFuture<Object> batch = startBatch("key", "1");
        cluster.waitUntil("a prepare is held", () -> !prepares.getHeldMessages().isEmpty());

        assertThat(putWithKey(FIRST, "key")).isInstanceOf(Long.class);
        prepares.release();

        assertThat(awaitResult(batch)).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(client.awaitJson(SECOND)).isNull();
    }

    @Test
    @LegacyWritePath
    void laterBatchOfAGroupIsRefusedIfAPutTakesItsKey() {
        splitAt("sellers/1/orders/50");
        cluster.getOperator()
                .requestMove(cluster.getInspector().getArc(SECOND).id(), List.of("n4", "n5", "n6"))
                .awaitValue();
        cluster.awaitHealthy();
        MessageHold firstPrepares = holdPrepares();
        CompletableFuture<Object> earlierCall = startBatch("earlier key", "0");
        cluster.waitUntil(
                "a prepare is held", () -> !firstPrepares.getHeldMessages().isEmpty());
        CompletableFuture<Object> firstMember = startBatch("other key", "1");
        cluster.runFor(TimeUnit.MILLISECONDS.toNanos(20));
        CompletableFuture<Object> secondMember = startBatch("key", "2");
        cluster.runFor(TimeUnit.MILLISECONDS.toNanos(20));
        firstPrepares.release();
        MessageHold groupPrepares = cluster.getNetwork()
                .holdMessages(envelope -> envelope.message() instanceof PeerMessage.Call call
                        && call.request() instanceof PartitionRequest.PrepareParticipant prepare
                        && prepare.writes().size() == 2);
        assertThat(awaitResult(earlierCall)).isInstanceOf(Long.class);
        cluster.waitUntil(
                "a prepare is held", () -> !groupPrepares.getHeldMessages().isEmpty());

        assertThat(putWithKey(FIRST, "key")).isInstanceOf(Long.class);
        groupPrepares.release();

        assertThat(awaitResult(firstMember)).isInstanceOf(Long.class);
        assertThat(awaitResult(secondMember)).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(client.awaitJson(SECOND)).isEqualTo("1");
    }

    /** The batch goes to the arc of its first operation, and then needs a current low watermark of the coordinator arc. */
    @OnBothWritePaths
    void crossArcBatchSucceedsThroughAFailoverOfACoordinatorArcThatHasEvictedResults() {
        splitAt("sellers/1/orders/5");
        cluster.getOperator()
                .requestMove(cluster.getInspector().getArc(FIRST).id(), List.of("n4", "n5", "n6"))
                .awaitValue();
        cluster.awaitHealthy();
        for (int index = 0; index < 10 * MAX_DEDUPLICATION_ENTRIES; index++) {
            client.put("sellers/1/billing", "1").awaitValue();
        }

        cluster.getNode(cluster.getInspector().findLeader(1)).setPaused(true);

        assertThat(awaitResult(startBatch("key", "2", Operation.put("sellers/1/billing", new byte[] {'2'}))))
                .isInstanceOf(Long.class);
    }

    /** A crash during a split can leave them. They must not join the results of a later snapshot of that arc. */
    @OnBothWritePaths
    void startDeletesTheStoredResultsOfAnArcWithoutAState() {
        byte[] chunkKey = MetadataKind.WRITE_RESULTS.createKey(2, 20);
        getStore("n1").write(List.of(new StoreOperation.PutMetadata(chunkKey, new byte[16])), () -> {});
        flushStore("n1");

        restartAllNodes();
        assertThat(listMetadataKeysAtStart("n1")).contains(chunkKey);
        flushStore("n1");
        restartAllNodes();

        assertThat(listMetadataKeysAtStart("n1")).isNotEmpty().doesNotContain(chunkKey);
    }

    @OnBothWritePaths
    void batchThatASplitSpreadsOverArcsIsNotAppliedAgain() {
        splitAt("sellers/1/orders/5");
        Object singleArcVersion = writeBatch("single-arc", "1");
        splitAt("sellers/1/orders/50");
        Object crossArcVersion = writeBatch("cross-arc", "2");
        client.put(SECOND, "3").awaitValue();

        assertThat(writeBatch("single-arc", "1")).isInstanceOf(Long.class).isEqualTo(singleArcVersion);
        assertThat(writeBatch("cross-arc", "2")).isInstanceOf(Long.class).isEqualTo(crossArcVersion);
        assertThat(client.awaitJson(SECOND)).isEqualTo("3");
    }

    @OnBothWritePaths
    void concurrentCrossArcRetriesShareOneVersion() {
        splitAt("sellers/1/orders/50");
        List<CompletableFuture<Object>> results = IntStream.range(0, 20)
                .mapToObj(index -> startBatch("key" + index % 4, "1"))
                .toList();
        assertThat(results.stream().map(this::awaitResult).distinct())
                .hasSize(4)
                .hasOnlyElementsOfType(Long.class);
    }

    @OnBothWritePaths
    void concurrentCrossArcBatchesThatReuseAKeyAreRefused() {
        splitAt("sellers/1/orders/50");

        List<Object> results = writeAsGroup(6, index -> startBatch("key", Integer.toString(index)));

        assertThat(results.stream().filter(result -> result != ErrorCode.INVALID_REQUEST))
                .singleElement()
                .isInstanceOf(Long.class);
    }

    @Test
    @LegacyWritePath
    void repeatedKeysDoNotDivideAGroup() {
        splitAt("sellers/1/orders/50");

        List<Object> results = writeAsGroup(20, index -> startBatch("key" + index / 2, "1"));

        assertThat(results.stream().distinct()).hasSize(10).hasOnlyElementsOfType(Long.class);
        assertThat(cluster.getNodeIds().stream()
                        .flatMap(nodeId -> cluster.getNode(nodeId).getProcess().getStatus().counters().stream())
                        .filter(counter -> counter.name().equals("cross_arc_transactions"))
                        .mapToLong(CounterValue::value)
                        .sum())
                .as("transactions: one that delays the group, and the group")
                .isEqualTo(2);
    }

    @OnBothWritePaths
    void refusedWriteDoesNotUseUpItsKey() {
        cluster.getOperator().awaitDrain(cluster.getNodeIds());
        assertThat(writeBatch("key", "1")).isEqualTo(ErrorCode.DRAINING);
        cluster.getOperator().awaitResume();
        assertThat(writeBatch("key", "1")).isInstanceOf(Long.class);
        assertThat(client.awaitJson(FIRST)).isEqualTo("1");
    }

    @Test
    @LegacyWritePath
    void fullArcRefusesNewKeysUntilOldOnesExpire() {
        List<Object> results = IntStream.range(0, 100)
                .mapToObj(index -> writeBatch("key" + index, "1"))
                .toList();
        assertThat(results.getLast()).isEqualTo(ErrorCode.OVERLOADED);
        client.put(FIRST, "2").awaitValue();
        assertThat(writeBatch("key0", "1")).isInstanceOf(Long.class).isEqualTo(results.getFirst());

        cluster.runFor(TimeUnit.MINUTES.toNanos(13));
        assertThat(writeBatch("key99", "1")).isInstanceOf(Long.class);
    }

    /** The budget holds 50 keys, and each of the 8 arcs inherits 30. */
    @Test
    @LegacyWritePath
    void keysThatArcsInheritCountOnceAfterASplitARestartAndMoves() {
        List<Object> versions = IntStream.range(0, 30)
                .mapToObj(index -> writeBatch("key" + index, "1"))
                .toList();

        cluster.getOperator().requestStripeSplit("sellers/1/orders", 4).awaitValue();
        cluster.awaitHealthy();
        assertThat(writeBatch("after-split", "2")).isInstanceOf(Long.class);
        restartAllNodes();
        assertThat(writeBatch("after-restart", "2")).isInstanceOf(Long.class);
        for (Placement placement : cluster.getTopology().getPlacements()) {
            if (placement.arc().id() != Arc.CONTROLLER_ID) {
                cluster.getOperator()
                        .requestMove(placement.arc().id(), List.of("n4", "n5", "n6"))
                        .awaitValue();
            }
        }
        cluster.awaitHealthy();
        assertThat(writeBatch("after-moves", "2")).isInstanceOf(Long.class);

        assertThat(IntStream.range(0, 30).mapToObj(index -> writeBatch("key" + index, "1")))
                .hasOnlyElementsOfType(Long.class)
                .isEqualTo(versions);
        assertThat(client.awaitJson(FIRST)).isEqualTo("2");
    }

    @Test
    @LegacyWritePath
    void rootThatExhaustsTheKeysOfItsArcLeavesKeysForOtherRoots() {
        cluster = startCluster(MAX_DEDUPLICATION_ENTRIES, /* keyBudgetBytes= */ 64_000);

        List<Object> results = IntStream.range(0, 700)
                .mapToObj(index -> writeBatch("key" + index, "1"))
                .toList();

        assertThat(results.getLast()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(IntStream.range(0, 100).mapToObj(index -> putWithKey("users/" + index, "key")))
                .hasOnlyElementsOfType(Long.class);
        assertThat(writeBatch("later", "1")).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(IntStream.range(100, 200).mapToObj(index -> putWithKey("users/" + index, "key")))
                .endsWith(ErrorCode.OVERLOADED);
    }

    /** A failed condition ends a group. Its later writes are proposed again, after the earlier ones have taken the last keys. */
    @Test
    @LegacyWritePath
    void crossArcWriteThatWasProposedIsNotRefusedForItsKey() {
        // With fewer results than concurrent writes, an eviction would make an outcome unknown by design.
        cluster = startCluster(/* maxDeduplicationEntries= */ 16);
        splitAt("sellers/1/orders/50");
        // The budget holds 50 keys.
        IntStream.range(0, 48).forEach(index -> writeBatch("earlier" + index, "1"));

        List<CompletableFuture<Object>> results = IntStream.range(0, 6)
                .mapToObj(index -> startBatch(
                        "key" + index,
                        "1",
                        index % 3 == 1 ? Operation.check(SECOND).ifAbsent() : Operation.put(SECOND, new byte[] {'1'})))
                .toList();

        assertThat(results.stream().map(this::awaitResult)).doesNotContain(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(writeBatch("later", "1")).isEqualTo(ErrorCode.OVERLOADED);
    }

    private static SimulatedCluster startCluster(int maxDeduplicationEntries) {
        return startCluster(maxDeduplicationEntries, KEY_BUDGET_BYTES);
    }

    private static SimulatedCluster startCluster(int maxDeduplicationEntries, int keyBudgetBytes) {
        return WritePath.startCluster(
                1,
                ClusterConfig.of(6, 1)
                        .withOptions(new NodeOptions(
                                1 << 20,
                                keyBudgetBytes,
                                2000,
                                1 << 16,
                                maxDeduplicationEntries,
                                TimeUnit.SECONDS.toNanos(10),
                                MemberTree.DEFAULT_FAN_OUT)));
    }

    private void restartAllNodes() {
        cluster.getNodes().forEach(node -> node.cutPower());
        cluster.getNodes().forEach(node -> node.start());
        cluster.awaitHealthy();
    }

    private Object putWithKey(String coordinate, String key) {
        return awaitResult(
                startWrite(List.of(Operation.put(coordinate, new byte[] {'7'}).withIdempotencyKey(key))));
    }

    private DocumentStore getStore(String nodeId) {
        return cluster.getNode(nodeId).getProcess().getDisk().getStore();
    }

    private void flushStore(String nodeId) {
        cluster.runFor(TimeUnit.SECONDS.toNanos(1));
        AtomicBoolean isFlushed = new AtomicBoolean();
        getStore(nodeId).flush(() -> isFlushed.set(true));
        cluster.waitUntil("the store is durable", isFlushed::get);
    }

    private List<byte[]> listMetadataKeysAtStart(String nodeId) {
        List<byte[]> keys = new ArrayList<>();
        getStore(nodeId).loadMetadata((key, _) -> keys.add(key));
        return keys;
    }

    /** Starts {@code callCount} calls while an earlier transaction is open, and returns their results. */
    private List<Object> writeAsGroup(int callCount, IntFunction<CompletableFuture<Object>> callFactory) {
        MessageHold entries =
                cluster.getNetwork().holdMessages(envelope -> envelope.message() instanceof PeerMessage.Consensus);
        CompletableFuture<Object> earlierCall = startBatch("earlier key", "0");
        cluster.runFor(TimeUnit.MILLISECONDS.toNanos(20));
        List<CompletableFuture<Object>> calls =
                IntStream.range(0, callCount).mapToObj(callFactory).toList();
        cluster.runFor(TimeUnit.MILLISECONDS.toNanos(20));
        entries.release();
        assertThat(awaitResult(earlierCall)).isInstanceOf(Long.class);
        return calls.stream().map(this::awaitResult).toList();
    }

    private MessageHold holdPrepares() {
        return cluster.getNetwork()
                .holdMessages(envelope -> envelope.message() instanceof PeerMessage.Call call
                        && call.request() instanceof PartitionRequest.PrepareParticipant);
    }

    private void splitAt(String coordinate) {
        cluster.getOperator().requestRangeSplit(coordinate).awaitValue();
        cluster.awaitHealthy();
    }

    /** Stores {@code json} at both coordinates, and returns the version or the error code. */
    private Object writeBatch(String key, String json) {
        return awaitResult(startBatch(key, json));
    }

    private CompletableFuture<Object> startBatch(String key, String json) {
        return startBatch(key, json, Operation.put(SECOND, json.getBytes(UTF_8)));
    }

    private CompletableFuture<Object> startBatch(String key, String json, Operation secondOperation) {
        return startWrite(List.of(Operation.put(FIRST, json.getBytes(UTF_8)).withIdempotencyKey(key), secondOperation));
    }

    private CompletableFuture<Object> startWrite(List<Operation> batch) {
        CompletableFuture<Object> result = new CompletableFuture<>();
        cluster.createClient()
                .getProcess()
                .getRouter()
                .write(
                        batch,
                        TimeUnit.SECONDS.toNanos(5),
                        result::complete,
                        failure -> result.complete(failure.getCode()));
        return result;
    }

    private Object awaitResult(CompletableFuture<Object> result) {
        cluster.waitUntil("the write completes", result::isDone);
        return result.join();
    }
}
