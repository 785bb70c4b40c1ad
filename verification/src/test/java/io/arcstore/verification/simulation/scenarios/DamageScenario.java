package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.SimulatedDocumentStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** The base of scripts that damage a root with a profile and nine orders. */
abstract class DamageScenario extends OutcomeScenario {
    static final int ORDER_COUNT = 9;

    @BeforeEach
    void storeOrders() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        IntStream.range(0, ORDER_COUNT)
                .forEach(index -> client.put(getOrder(index), createValue(index))
                        .awaitValue()); // Until the store has written them, a read finds the documents in memory.
        cluster.runFor(2 * SECOND);
        checker.awaitIdle();
    }

    final Response compareReplicas() {
        return callNode(inspector.findLeader(ARC_ID), new ScrubRequest.CompareReplicas(ARC_ID));
    }

    final void damageOrders(String nodeId, int startIndex, int endIndex) {
        getStore(nodeId).injectDamage(0, new Interval(getPosition(startIndex), getPosition(endIndex)));
    }

    final Reply<Long> patchOrders(int... indexes) {
        return client.write(createPatches(indexes));
    }

    static List<Mutation> createPatches(int... indexes) {
        return IntStream.of(indexes)
                .mapToObj(index -> Mutation.patch(getOrder(index), "{\"patched\":true}"))
                .toList();
    }

    final long sumCounters(String name) {
        return OWNERS.stream().mapToLong(nodeId -> getCounter(nodeId, name)).sum();
    }

    final SimulatedDocumentStore getStore(String nodeId) {
        return getDisk(nodeId).getStore();
    }

    final Position getPosition(int orderIndex) {
        return inspector.getPosition(getOrder(orderIndex));
    }

    static String getOrder(int index) {
        return ORDERS + "/" + index;
    }

    final void awaitRepair() {
        OWNERS.forEach(nodeId -> callNode(nodeId, new ScrubRequest.VerifyFiles()));
        cluster.waitUntil(
                "no owner is damaged",
                () -> OWNERS.stream().noneMatch(nodeId -> getStore(nodeId).isDamaged()));
        checker.awaitConvergence();
    }

    final Reply<Page> readOrders() {
        return client.read(List.of(SubringQuery.ofDescendants(ORDERS, 1, 100, false)));
    }

    static List<String> listValues(int startIndex, int endIndex) {
        return IntStream.range(startIndex, endIndex)
                .mapToObj(Scenario::createValue)
                .toList();
    }
}
