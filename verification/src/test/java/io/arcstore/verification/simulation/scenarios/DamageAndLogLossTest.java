package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.Request;
import io.arcstore.protocol.ScrubRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every owner of one arc has a damaged table and a gap in its log. The operator accepts the two losses in either order. */
class DamageAndLogLossTest extends DamageScenario {
    @ParameterizedTest
    @CsvSource({
        "true, 0, 0, 0",
        "false, 0, 0, 0",
        "true, 0, 1, 2",
        "false, 0, 1, 2",
        "true, 5, 5, 5",
        "false, 5, 5, 5",
        "true, 0, 5, 6",
        "false, 0, 5, 6"
    })
    void writesBeforeTheGapSurviveAndLaterOnesAreSaved(
            boolean salvagesFirst, int firstIndex, int secondIndex, int thirdIndex) {
        List<Integer> damagedIndexes = List.of(firstIndex, secondIndex, thirdIndex);
        flushStores();
        patchOrders(0, 1, 2).awaitValue();
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.runFor(SECOND / 5);
        Map<String, Integer> startIndexes = countLogRecords(OWNERS);
        client.put(BILLING, createValue(10)).awaitValue();
        cluster.runFor(SECOND / 5);
        Map<String, Integer> endIndexes = countLogRecords(OWNERS);
        long lostVersion = client.put(BILLING, createValue(11)).awaitValue();
        cluster.runFor(SECOND / 5);
        OWNERS.forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        restartWithLostLogRecords(startIndexes, endIndexes);
        checker.allowLostCommits();
        for (int index = 0; index < OWNERS.size(); index++) {
            damageOrders(OWNERS.get(index), damagedIndexes.get(index), damagedIndexes.get(index) + 1);
        }
        callOwners(new ScrubRequest.VerifyFiles());

        List<Request> overrides = List.of(
                new ScrubRequest.RepairDamage(/* acceptsLoss= */ true), new Request.DeclareNodesLost(List.of(), true));
        (salvagesFirst ? overrides : overrides.reversed()).forEach(this::callOwners);
        awaitRepair();

        assertThat(cluster.createClient().put(BILLING, NEW_VALUE).awaitValue()).isGreaterThan(lostVersion);
        if (firstIndex == secondIndex) {
            // The history cannot express a loss, so the lost document is deleted before a client reads it again.
            cluster.createClient().delete(getOrder(firstIndex)).awaitValue();
        }
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
        assertThat(client.awaitJson(getOrder(1))).isEqualTo("{\"value\":1,\"patched\":true}");
        assertThat(listSavedValues("n1")).contains(createValue(11));
    }

    private void callOwners(Request request) {
        OWNERS.forEach(nodeId -> callNode(nodeId, request));
        cluster.runFor(10 * SECOND);
    }
}
