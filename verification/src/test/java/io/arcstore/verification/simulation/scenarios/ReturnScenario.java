package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.controller.MemberTree;
import io.arcstore.model.Interval;
import io.arcstore.model.Release;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.verification.simulation.checks.DerivedRows;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.DocumentTable;
import io.arcstore.verification.simulation.environment.SimulatedDocumentStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * The base of scripts in which n3 returns after its log is gone. Each root has four orders that hardly compress, and each order has two
 * hidden rows and a write result.
 */
abstract class ReturnScenario extends Scenario {
    static final String RETURNING_NODE = "n3";
    static final int ORDERS_PER_ROOT = 4;

    private static final int RANDOM_BYTE_COUNT = 450;
    private static final int CONCURRENT_WRITE_COUNT = 50;
    private static final Codec<PeerMessage> MESSAGE_CODEC = Codec.of(PeerMessage.class);

    final int orderCount;

    /** The encoded size of the chunks and Raft messages that were sent to each node. */
    final Map<String, Long> receivedBytesByNodeId = new HashMap<>();

    private final SplittableRandom random = new SplittableRandom(1);

    ReturnScenario(int orderCount, int chunkBytes, Release release) {
        super(DerivedRows.addTo(ClusterConfig.of(6, 1)
                .withOptions(new NodeOptions(
                        1 << 20, 2048, chunkBytes, chunkBytes, 32_768, DEMOTION_NANOS, MemberTree.DEFAULT_FAN_OUT))
                .withRelease(release)));
        this.orderCount = orderCount;
    }

    @BeforeEach
    final void storeOrders() {
        IntStream.range(2, 1 + orderCount / ORDERS_PER_ROOT).forEach(userId -> roots.add("users/" + userId));
        rewriteOrders(_ -> true);
        cluster.runFor(2 * SECOND);
        OWNERS.forEach(nodeId -> getStore(nodeId).flush(() -> {}));
        checker.awaitIdle();
        cluster.getNetwork().addObserver(envelope -> {
            if (envelope.message() instanceof PeerMessage message
                    && (message instanceof PeerMessage.SnapshotChunk || message instanceof PeerMessage.Consensus)) {
                receivedBytesByNodeId.merge(
                        envelope.receiverId(), (long) MESSAGE_CODEC.encode(message).length, Long::sum);
            }
        });
    }

    @AfterEach
    final void checkTransfersHaveEnded() {
        healCluster();
        checker.awaitConvergence();
        DerivedRows.checkRows(cluster);
        cluster.waitUntil(
                "every store snapshot is closed",
                () -> cluster.getNodeIds().stream()
                        .allMatch(nodeId -> getStore(nodeId).getOpenSnapshotCount() == 0));
    }

    static String getOrder(int index) {
        return "users/" + (1 + index / ORDERS_PER_ROOT) + "/orders/" + index % ORDERS_PER_ROOT;
    }

    final String drawValue() {
        byte[] bytes = new byte[RANDOM_BYTE_COUNT];
        random.nextBytes(bytes);
        return "{\"value\":\"" + Base64.getEncoder().encodeToString(bytes) + "\"}";
    }

    final void rewriteOrders(IntPredicate isSelected) {
        writeOrders(isSelected, index -> client.put(getOrder(index), drawValue()));
    }

    final void deleteOrders(IntPredicate isSelected) {
        writeOrders(isSelected, index -> client.delete(getOrder(index)));
    }

    private void writeOrders(IntPredicate isSelected, IntFunction<Reply<Long>> sender) {
        List<Reply<Long>> replies = new ArrayList<>();
        for (int index : IntStream.range(0, orderCount).filter(isSelected).toArray()) {
            replies.add(sender.apply(index));
            if (replies.size() % CONCURRENT_WRITE_COUNT == 0) {
                replies.getLast().awaitValue();
            }
        }
        replies.forEach(Reply::awaitValue);
    }

    /** Starts the returning node, and waits until its replicas equal the others. */
    final void awaitReturn() {
        receivedBytesByNodeId.clear();
        cluster.getNode(RETURNING_NODE).start();
        cluster.waitUntil("a snapshot is installed", () -> getCounter(RETURNING_NODE, "snapshots_installed") > 0);
        checker.awaitConvergence();
        cluster.getTopology().getPlacements().stream()
                .filter(placement -> placement.arc().owners().containsAll(OWNERS))
                .forEach(placement -> assertThat(
                                encodeResults(RETURNING_NODE, placement.arc().id()))
                        .as("the write results")
                        .isEqualTo(encodeResults("n1", placement.arc().id())));
    }

    private byte[] encodeResults(String nodeId, long arcId) {
        ArcStateMachine machine =
                Objects.requireNonNull(inspector.findReplica(nodeId, arcId)).findMachine();
        return Objects.requireNonNull(machine).getResults().encode();
    }

    final SimulatedDocumentStore getStore(String nodeId) {
        return getDisk(nodeId).getStore();
    }

    final List<StoredDocument> listDocuments(String nodeId) {
        return getStore(nodeId).getDocuments().getDocuments(0, Interval.ALL);
    }

    final long sumDocumentBytes(String nodeId) {
        return listDocuments(nodeId).stream()
                .mapToLong(StoredDocument::getByteCount)
                .sum();
    }

    /** Returns the unstriped documents and the rows of a node in a form that can be compared. */
    final List<Object> describeContent(String nodeId) {
        DocumentTable table = getStore(nodeId).getDocuments();
        List<Object> content = new ArrayList<>(table.getRowSource().listRows(_ -> true));
        listDocuments(nodeId)
                .forEach(document -> content.add(
                        List.of(document.position(), document.version(), Arrays.hashCode(document.json()))));
        return content;
    }
}
