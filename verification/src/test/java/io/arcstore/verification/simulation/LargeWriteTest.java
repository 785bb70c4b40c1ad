package io.arcstore.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Large writes are validated, and large patches merged, off the event loop. */
class LargeWriteTest {
    private static final String COORDINATE = "users/1/large";
    private static final String PREFIX = "{\"text\":\"" + "x".repeat(100_000) + "\"";

    private final SimulatedCluster cluster =
            SimulatedCluster.start(Environment.create(1, null), ClusterConfig.of(3, 1));
    private final SimulatedClient client = cluster.createClient();

    @Test
    void concurrentPatchesApplyInVersionOrderOnEveryReplica() {
        client.put(COORDINATE, PREFIX + "}").awaitValue();
        Map<String, Reply<Long>> repliesByMember = new LinkedHashMap<>();
        for (int index = 0; index < 20; index++) {
            String member = "\"m" + index + "\":1";
            repliesByMember.put(member, client.write(List.of(Mutation.patch(COORDINATE, "{" + member + "}"))));
            client.put("users/1/small", Integer.toString(index));
        }
        Map<Long, String> membersByVersion = new TreeMap<>();
        repliesByMember.forEach((member, reply) -> membersByVersion.put(reply.awaitValue(), member));
        assertThat(membersByVersion).hasSize(20);

        for (String nodeId : cluster.getNodeIds()) {
            cluster.getOperator().requestLeader(1, nodeId).awaitValue();
            cluster.runFor(TimeUnit.SECONDS.toNanos(10));
            assertThat(cluster.createClient().awaitJson(COORDINATE))
                    .isEqualTo(PREFIX + "," + String.join(",", membersByVersion.values()) + "}");
        }
    }

    @Test
    void largeInvalidDocumentIsRefused() {
        assertThat(client.put(COORDINATE, PREFIX).awaitCompletion().findErrorCode())
                .isEqualTo(ErrorCode.INVALID_DOCUMENT);
        assertThat(client.awaitJson(COORDINATE)).isNull();
    }
}
