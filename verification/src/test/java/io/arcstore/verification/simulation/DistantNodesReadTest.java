package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Reads of a root in three partitions beside batches across them, while the network delays every message of a node. */
class DistantNodesReadTest {
    private static final String ROOT = "sellers/1";
    private static final List<String> PARTITIONS = List.of(ROOT + "/a", ROOT + "/b", ROOT + "/c");

    /** About one read in 50 fails, so a single seed can pass by chance. */
    private static final int SEED_COUNT = 8;

    @Test
    void readsSucceedBetweenNearNodes() {
        assertThat(listReadErrors(1, 5 * MILLISECOND)).isEmpty();
    }

    @Test
    void readsSucceedBetweenDistantNodes() {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            assertThat(listReadErrors(seed, 75 * MILLISECOND))
                    .as("errors of the reads with seed %d", seed)
                    .isEmpty();
        }
    }

    private static List<ErrorCode> listReadErrors(long seed, long delayNanos) {
        SimulatedCluster cluster = WritePath.startCluster(seed, ClusterConfig.of(4, 2));
        for (String partition : PARTITIONS.subList(1, PARTITIONS.size())) {
            cluster.getOperator().requestRangeSplit(partition).awaitValue();
            cluster.awaitHealthy();
        }
        cluster.getNodeIds()
                .forEach(nodeId -> cluster.getNetwork().getInterface(nodeId).setDelay(delayNanos));
        for (int writerIndex = 0; writerIndex < 4; writerIndex++) {
            writeBatches(cluster.createClient(), writerIndex);
        }
        cluster.runFor(3 * SECOND);
        SimulatedClient reader = cluster.createClient();
        List<Reply<Page>> reads = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            Reply<Page> read = reader.read(List.of(SubringQuery.ofDescendants(ROOT, 2, 100, false)));
            read.awaitCompletion();
            reads.add(read);
        }
        return reads.stream().map(Reply::findErrorCode).filter(Objects::nonNull).toList();
    }

    private static void writeBatches(SimulatedClient writer, int writerIndex) {
        writer.write(PARTITIONS.stream()
                        .map(partition -> Mutation.put(partition + "/" + writerIndex, "1"))
                        .toList())
                .addListener(() -> writeBatches(writer, writerIndex));
    }
}
