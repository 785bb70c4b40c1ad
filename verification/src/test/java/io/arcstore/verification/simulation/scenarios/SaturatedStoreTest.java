package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A bulk load with a fixed number of writes in flight, which exceeds the rate of some document stores. Durations are simulated time. */
class SaturatedStoreTest extends Scenario {
    private static final int NODE_COUNT = 6;
    private static final int ARC_COUNT = 24;
    private static final int DOCUMENT_BYTES = 40_000;
    private static final int WRITES_PER_SECOND = 120;
    private static final int MAX_IN_FLIGHT_COUNT = 80;

    /** A node owns half of the arcs, so this is half of the bytes that it receives. */
    private static final long STORE_BYTES_PER_SECOND = (long) DOCUMENT_BYTES * WRITES_PER_SECOND / 4;

    private final List<ErrorCode> errorCodes = new ArrayList<>();
    private int inFlightCount;

    SaturatedStoreTest() {
        super(ClusterConfig.of(NODE_COUNT, ARC_COUNT).withOptions(NodeOptions.createDefault(128 << 20)));
    }

    /** A third of the arcs of n2 and of n4 need one of them for a quorum, and the others commit without them. */
    @Test
    void arcsThatNeedASaturatedStoreFailNoWrite() {
        List<String> loadedRoots = LongStream.rangeClosed(1, ARC_COUNT)
                .mapToObj(this::addRootInArc)
                .toList();
        for (String nodeId : List.of("n2", "n4")) {
            enableUntilHealed(isSlow -> getDisk(nodeId).setStoreBytesPerSecond(isSlow ? STORE_BYTES_PER_SECOND : 0));
        }
        client.setPadding(() -> DOCUMENT_BYTES);

        int writeCount = 0;
        for (int step = 0; step < 25 * WRITES_PER_SECOND; step++) {
            if (inFlightCount < MAX_IN_FLIGHT_COUNT) {
                startWrite(loadedRoots.get(writeCount % ARC_COUNT) + "/orders/" + writeCount / ARC_COUNT % 20);
                writeCount++;
            }
            cluster.runFor(SECOND / WRITES_PER_SECOND);
        }
        cluster.waitUntil("all writes have ended", () -> inFlightCount == 0);

        assertThat(errorCodes).isEmpty();
        client.setPadding(() -> 0);
    }

    private void startWrite(String coordinate) {
        inFlightCount++;
        Reply<Long> write = client.put(coordinate, NEW_VALUE);
        write.addListener(() -> {
            inFlightCount--;
            if (write.findErrorCode() != null) {
                errorCodes.add(write.findErrorCode());
            }
        });
    }
}
