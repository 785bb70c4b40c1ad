package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small patches of a document that is too large to be logged again. */
class LargePatchTest extends ChangeSetScenario {
    private static final String LARGE_MEMBER = "\"text\":\"" + "x".repeat(100 << 10) + "\"";

    @BeforeEach
    void storeLargeDocument() {
        client.put(PROFILE, "{" + LARGE_MEMBER + "}").awaitValue();
        cluster.runFor(2 * SECOND);
    }

    @Test
    void concurrentPatchesAreLoggedWithoutTheDocument() {
        List<Integer> entrySizes = new ArrayList<>();
        cluster.getNetwork()
                .addObserver(envelope -> hasEntry(envelope, entry -> !entrySizes.add(entry.command().length)));

        List<Reply<Long>> patches = IntStream.range(0, 5)
                .mapToObj(index -> patchMember("m" + index))
                .toList();
        patches.forEach(Reply::awaitValue);
        cluster.getNode("n1").kill();

        assertThat(entrySizes).isNotEmpty().allMatch(size -> size < 1000);
        assertThat(client.awaitJson(PROFILE)).contains(LARGE_MEMBER, "m0", "m1", "m2", "m3", "m4");
    }

    @Test
    void followerWithADamagedBaseIsRepaired() {
        getDisk("n3").getStore().injectDamage(0, Interval.ofDocument(inspector.getPosition(PROFILE)));

        patchMember("first").awaitValue();
        patchMember("second").awaitValue();
        cluster.waitUntil("n3 is repaired", () -> !getDisk("n3").getStore().isDamaged());
        checker.awaitConvergence();

        assertThat(createClientOf("n3").awaitJson(PROFILE)).contains(LARGE_MEMBER, "first", "second");
    }

    @Test
    void leaderWithADamagedBaseHandsOver() {
        getDisk("n1").getStore().injectDamage(0, Interval.ofDocument(inspector.getPosition(PROFILE)));

        patchMember("first").awaitValue();
        cluster.waitUntil("n1 is repaired", () -> !getDisk("n1").getStore().isDamaged());

        assertThat(client.awaitJson(PROFILE)).contains(LARGE_MEMBER, "first");
    }

    @Test
    void writeBehindAStalledReadOfItsRootIsRefusedBeforeItsTimeout() {
        client.setTimeout(10 * SECOND);
        enableUntilHealed(isSlow -> getDisk("n1").getStore().setAddedReadLatency(isSlow ? 20 * SECOND : 0));
        patchMember("first");
        cluster.runFor(100 * MILLISECOND);

        assertThat(awaitErrorCode(patchMember("second"))).isEqualTo(ErrorCode.OVERLOADED);
        healCluster();
        cluster.runFor(20 * SECOND);
        assertThat(client.awaitJson(PROFILE)).doesNotContain("second");
    }

    /** Each node evaluates two of the parts at a time, so the last ones wait for longer than one call to them lasts. */
    @Test
    void batchWhoseLargePartsQueueBehindEachOtherCommits() {
        List<String> orders =
                IntStream.range(0, 16).mapToObj(index -> ORDERS + "/" + index).toList();
        orders.forEach(this::splitBefore);
        orders.forEach(order -> client.put(order, "{\"text\":\"" + "x".repeat(4_000_000) + "\"}")
                .awaitValue());
        cluster.awaitHealthy();
        cluster.runFor(2 * SECOND);
        cluster.getNodeIds()
                .forEach(nodeId -> enableUntilHealed(
                        isSlow -> getDisk(nodeId).getStore().setAddedReadLatency(isSlow ? 450 * MILLISECOND : 0)));
        client.setTimeout(30 * SECOND);

        client.write(orders.stream()
                        .map(order -> Mutation.patch(order, NEW_VALUE))
                        .toList())
                .awaitValue();
        client.write(List.of(Mutation.deleteRecursive(ORDERS))).awaitValue();
    }

    private Reply<Long> patchMember(String name) {
        return client.write(List.of(Mutation.patch(PROFILE, "{\"" + name + "\":1}")));
    }
}
