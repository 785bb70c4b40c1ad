package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log of n2 hangs for less time than it takes to report a stalled disk, while n1 and n3 commit without it. */
class UnsyncedLogTest extends Scenario {
    private static final int ARC_COUNT = 12;
    private static final int WRITE_COUNT = 56;
    private static final int DOCUMENT_BYTES = 1 << 20;
    private static final long LIMIT_BYTES = 32 << 20;

    UnsyncedLogTest() {
        super(ClusterConfig.of(3, ARC_COUNT));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void unsyncedBytesAreBoundedAndOnlyTheHungLeaderRefusesWrites(boolean isLeaderHung) {
        List<String> writtenRoots = LongStream.rangeClosed(1, ARC_COUNT)
                .filter(arcId -> "n2".equals(inspector.findLeader(arcId)) == isLeaderHung)
                .mapToObj(this::addRootInArc)
                .toList();
        enableUntilHealed(getDisk("n2")::setLogHung);
        client.setPadding(() -> DOCUMENT_BYTES);

        List<Reply<Long>> writes = new ArrayList<>();
        for (int number = 0; number < WRITE_COUNT; number++) {
            writes.add(client.put(writtenRoots.get(number % writtenRoots.size()) + "/profile", createValue(number)));
            cluster.runFor(10 * MILLISECOND);
        }

        assertThat(writes.stream()
                        .map(Scenario::awaitErrorCode)
                        .filter(Objects::nonNull)
                        .distinct())
                .isEqualTo(isLeaderHung ? List.of(ErrorCode.OVERLOADED) : List.of());

        assertThat(getDisk("n2").getLog().getUnsyncedBytes()).isBetween(LIMIT_BYTES, LIMIT_BYTES + 3L * DOCUMENT_BYTES);
    }
}
