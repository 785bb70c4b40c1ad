package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullOwnersTest extends Scenario {
    @ParameterizedTest
    @ValueSource(strings = {"n1", "n3", "n1 n2", "n2 n3", "n1 n2 n3 n4 n5 n6"})
    void anyFullOwnersRefuseGrowthButServeReadsAndDeletesAcrossARestart(String nodeList) {
        List<String> fullNodeIds = List.of(nodeList.split(" "));
        client.put(PROFILE, OLD_VALUE).awaitValue();
        fullNodeIds.forEach(nodeId -> enableUntilHealed(cluster.getNode(nodeId)::setDiskFull));
        cluster.runFor(SECOND);
        assertThat(awaitErrorCode(client.put(BILLING, NEW_VALUE))).isEqualTo(ErrorCode.DISK_FULL);

        restartNodes(fullNodeIds);
        cluster.awaitHealthy();

        // An attempt on a connection from before the restart would have an unknown outcome.
        assertThat(awaitErrorCode(cluster.createClient().put(BILLING, NEW_VALUE)))
                .isEqualTo(ErrorCode.DISK_FULL);
        assertThat(client.awaitJson(PROFILE)).isEqualTo(OLD_VALUE);
        assertThat(awaitErrorCode(client.delete(PROFILE))).isNull();
    }

    @Test
    void admittedWriteAndDeletesAreAnsweredWhileFullDisksBlockTheStores() {
        OWNERS.forEach(nodeId -> enableUntilHealed(getDisk(nodeId)::setStoreHung));
        Reply<Long> admittedWrite;
        do {
            admittedWrite = client.put(PROFILE, "{\"text\":\"" + "x".repeat(1 << 18) + "\"}");
            cluster.runFor(100 * MILLISECOND);
        } while (admittedWrite.findValue() != null);
        cluster.runFor(SECOND);
        assertThat(admittedWrite.isDone()).isFalse();

        OWNERS.forEach(nodeId -> enableUntilHealed(cluster.getNode(nodeId)::setDiskFull));

        assertThat(awaitErrorCode(admittedWrite)).isNull();
        assertThat(awaitErrorCode(client.put(BILLING, NEW_VALUE))).isEqualTo(ErrorCode.DISK_FULL);
        assertThat(awaitErrorCode(client.delete(PROFILE))).isNull();
    }

    /** The gateway sends such a batch for a DELETE with {@code If-Match: *}. */
    @Test
    void deleteThatRequiresAnExistingDocumentSucceedsOnFullDisks() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        OWNERS.forEach(nodeId -> enableUntilHealed(cluster.getNode(nodeId)::setDiskFull));
        cluster.runFor(SECOND);
        List<Mutation> guardedDelete = List.of(Mutation.patch(PROFILE, "{}"), Mutation.delete(PROFILE));

        assertThat(awaitErrorCode(client.write(List.of(Mutation.patch(PROFILE, "{}"), Mutation.delete(BILLING)))))
                .isEqualTo(ErrorCode.DISK_FULL);
        assertThat(awaitErrorCode(client.write(guardedDelete))).isNull();
        assertThat(awaitErrorCode(client.write(guardedDelete))).isEqualTo(ErrorCode.NOT_FOUND);
    }
}
