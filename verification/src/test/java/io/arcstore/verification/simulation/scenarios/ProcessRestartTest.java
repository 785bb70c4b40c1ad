package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.verification.simulation.environment.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessRestartTest extends Scenario {
    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2", "n1 n2 n4 n5 n6"})
    void majorityServesAfterProcessRestartsWhileAnOwnerIsDead(String restartedIds) {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        cluster.getNode("n3").cutPower();
        cluster.runFor(2 * SECOND);

        restartProcesses(restartedIds.split(" "));

        assertThat(client.awaitJson(PROFILE)).isEqualTo(OLD_VALUE);
        client.put(PROFILE, NEW_VALUE).awaitValue();
    }

    @Test
    void oldDiskOnTheSameBootFormsNoMajorityWithALaggingReplica() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        checker.awaitConvergence();
        DiskImage oldDisk = cluster.getNode("n1").copyDisk();
        cluster.getNode("n3").kill();
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.getNode("n2").kill();
        cluster.getNode("n1").restoreDisk(oldDisk);

        restartProcesses("n1", "n3");

        assertThat(awaitErrorCode(client.get(PROFILE))).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void oldDiskFormsNoMajorityIfNoRunningPeerHasSeenItsLaterLog() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        checker.awaitConvergence();
        List.of("n3", "n4", "n5", "n6")
                .forEach(nodeId -> cluster.getNode(nodeId).kill());
        DiskImage oldDisk = cluster.getNode("n1").copyDisk();
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.getNode("n2").kill();
        cluster.getNode("n1").restoreDisk(oldDisk);

        restartProcesses("n1", "n3", "n4", "n5", "n6");

        assertThat(awaitErrorCode(client.get(PROFILE))).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void processThatLostTheTermOfItsVoteIsANewIncarnation() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        checker.awaitConvergence();
        long incarnationId = getIncarnationId("n3", ARC_ID);
        getDisk("n3").setLogHung(true);
        getDisk("n3").dropAllUnsyncedWritesOnCrash();
        cluster.getNode("n1").kill();
        cluster.waitUntil(
                "n2 is elected",
                () -> inspector.findReplica("n2", ARC_ID).getRaft().isLeader());

        restartProcesses("n3");

        assertThat(getIncarnationId("n3", ARC_ID)).as("the incarnation id").isNotEqualTo(incarnationId);
    }

    @Test
    void childOfAnUnflushedSplitRemainsAVoter() {
        splitBefore(PROFILE);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        checker.awaitConvergence();
        OWNERS.forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        cluster.getNode("n3").cutPower();

        restartProcesses("n1", "n2");

        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    private void restartProcesses(String... nodeIds) {
        List.of(nodeIds).forEach(nodeId -> cluster.getNode(nodeId).kill());
        List.of(nodeIds).forEach(nodeId -> cluster.getNode(nodeId).start());
        cluster.runFor(MILLISECOND);
    }

    private long getIncarnationId(String nodeId, long arcId) {
        return inspector.findReplica(nodeId, arcId).getRaft().getSelf().incarnationId();
    }
}
