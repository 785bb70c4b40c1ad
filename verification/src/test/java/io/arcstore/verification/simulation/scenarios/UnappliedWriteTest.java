package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.WritePath;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Calls that reach the leader while an earlier write to their root is not yet committed, applied or stored. */
class UnappliedWriteTest extends Scenario {
    @OnBothWritePaths
    void patchLoggedBehindADeleteDoesNotRestoreTheDocument() {
        client.put(PROFILE, createValue(1)).awaitValue();
        client.write(List.of(Mutation.patch(PROFILE, OLD_VALUE))).awaitValue();
        assertThat(getCounter("n1", "resolved_writes")).isEqualTo(WritePath.isLegacy() ? 1 : 0);

        MessageHold entries = holdEntries();
        client.delete(PROFILE);
        awaitHeldMessage(entries);
        Reply<Long> patch = client.write(List.of(Mutation.patch(PROFILE, NEW_VALUE)));
        cluster.runFor(50 * MILLISECOND);
        entries.release();

        assertThat(awaitErrorCode(patch)).isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(client.awaitJson(PROFILE)).isNull();
    }

    /** The put follows a patch of another root, whose large document the leader reads from a slow disk. */
    @Test
    @LegacyWritePath
    void leaderWaitsForTheWriteThatAFollowerHasServed() {
        roots.add("users/2");
        SimulatedClient leaderClient = createClientOf("n1");
        SimulatedClient followerClient = createClientOf("n2");
        client.put("users/2", "{\"text\":\"" + "x".repeat(1 << 17) + "\"}").awaitValue();
        client.put(PROFILE, OLD_VALUE).awaitValue();
        leaderClient.awaitJson(PROFILE);
        cluster.runFor(SECOND);

        MessageHold entries = holdEntries();
        client.write(List.of(Mutation.patch("users/2", NEW_VALUE)));
        awaitHeldMessage(entries);
        enableUntilHealed(isSlow -> getDisk("n1").setAddedLatency(isSlow ? 400 * MILLISECOND : 0));
        entries.release();
        Reply<Long> put = client.put(PROFILE, NEW_VALUE);
        cluster.waitUntil("n2 serves the put", () -> NEW_VALUE.equals(followerClient.awaitJson(PROFILE)));
        assertThat(put.isDone()).as("whether n1 has applied the put").isFalse();

        assertThat(leaderClient.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    /** The batch patches too many documents to be resolved, and only the follower has cached them. */
    @Test
    @LegacyWritePath
    void followerServesABatchOnlyAfterTheLeaderHasAppliedIt() {
        List<String> coordinates = List.of(PROFILE, BILLING, ORDERS);
        SimulatedClient leaderClient = createClientOf("n1");
        SimulatedClient followerClient = createClientOf("n2");
        for (String coordinate : coordinates) {
            client.put(coordinate, OLD_VALUE).awaitValue();
            followerClient.awaitJson(coordinate);
        }
        leaderClient.awaitJson(PROFILE);
        cluster.runFor(SECOND);
        long batchVersion = getLastVersion("n1") + 1;

        enableUntilHealed(isSlow -> getDisk("n1").setAddedLatency(isSlow ? 400 * MILLISECOND : 0));
        Reply<Long> batch = client.write(coordinates.stream()
                .map(coordinate -> Mutation.patch(coordinate, NEW_VALUE))
                .toList());
        cluster.waitUntil("n2 has applied the batch", () -> getLastVersion("n2") == batchVersion);
        assertThat(getLastVersion("n1")).as("the last version of n1").isLessThan(batchVersion);
        cluster.waitUntil("n2 serves the batch", () -> NEW_VALUE.equals(followerClient.awaitJson(PROFILE)));

        assertThat(getLastVersion("n1")).as("the last version of n1").isEqualTo(batchVersion);
        assertThat(leaderClient.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
        assertThat(batch.awaitValue()).isEqualTo(batchVersion);
    }

    @OnBothWritePaths
    void uncachedReadSeesTheChangesThatTheStoreHasNotWritten() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        client.put(BILLING, OLD_VALUE).awaitValue();
        cluster.runFor(SECOND);

        enableUntilHealed(getDisk("n1")::setStoreHung);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        client.delete(BILLING).awaitValue();

        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
        assertThat(client.awaitJson(BILLING)).isNull();
    }

    private long getLastVersion(String nodeId) {
        return inspector.findReplica(nodeId, ARC_ID).findMachine().getLastVersion();
    }
}
