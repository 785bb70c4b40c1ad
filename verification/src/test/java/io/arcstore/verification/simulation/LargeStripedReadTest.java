package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.routing.Page;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeStripedReadTest {
    private static final String ORDERS = "sellers/7/orders";
    private static final String OTHER_ROOT = "users/1";

    @Test
    void fullReplySucceedsBesidePagesAndWrites() {
        SimulatedCluster cluster = SimulatedCluster.start(Environment.create(1, null), ClusterConfig.of(1, 1));
        SimulatedClient client = cluster.createClient();
        cluster.getOperator().requestStripeSplit(ORDERS, 4).awaitValue();
        cluster.awaitHealthy();
        client.setPadding(() -> 200 << 10);
        IntStream.range(0, 240).forEach(id -> client.put(ORDERS + "/" + id, "1").awaitValue());
        client.setPadding(() -> 0);
        IntStream.range(0, 20).forEach(_ -> client.get(OTHER_ROOT).awaitValue());

        Reply<Page> read = client.read(List.of(SubringQuery.ofDescendants(ORDERS, 1, 1000, false)));
        for (int id = 1000; !read.isDone(); id++) {
            client.put(ORDERS + "/" + id, "2");
            client.get(OTHER_ROOT);
            cluster.runFor(5 * MILLISECOND);
        }

        assertThat(read.awaitValue().subrings().getFirst().documents()).hasSize(62);
    }
}
