package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.WritePath;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The verification of files, and the comparison of replicas. */
class ScrubTest extends DamageScenario {
    @OnBothWritePaths
    void comparisonRepairsTheDocumentsAndTheVersionOfAReplicaThatHasDiverged() {
        getStore("n2").injectDivergence(new StoreOperation.DeleteDocument(ARC_ID, 0, getPosition(1)));
        // A logged patch then fails on n2 alone, whose last version diverges too. A change set would overwrite the
        // order.
        patchOrders(0, WritePath.isLegacy() ? 1 : 3, 2).awaitValue();
        client.put(PROFILE, NEW_VALUE).awaitValue();

        assertThat(compareReplicas()).isEqualTo(new RepairResponse.Comparison(WritePath.isLegacy() ? 2 : 1, 0));
        cluster.runFor(3 * SECOND);

        assertThat(compareReplicas()).isEqualTo(new RepairResponse.Comparison(0, 0));
    }

    @Test
    void comparisonRepairsAReplicaWithAnotherExtent() {
        flushStores();
        ArcState state = inspector.findReplica("n3", ARC_ID).findMachine().getState();
        Extent expectedExtent = state.arc().extent();
        Extent shortExtent = new Extent(
                new Interval(
                        expectedExtent.interval().start(),
                        Interval.ofSubtree(inspector.getPosition(ROOT)).end()),
                null);
        byte[] divergedState = encodeAsText(ArcState.class, state)
                .replace(encodeAsText(Extent.class, expectedExtent), encodeAsText(Extent.class, shortExtent))
                .getBytes(ISO_8859_1);
        getStore("n3")
                .write(
                        List.of(new StoreOperation.PutMetadata(
                                MetadataKind.ARC_STATE.createKey(ARC_ID, 0), divergedState)),
                        () -> {});
        flushStores();
        restartNodes(List.of("n3"));
        cluster.runFor(3 * SECOND);

        assertThat(compareReplicas()).isEqualTo(new RepairResponse.Comparison(1, 0));
        cluster.runFor(5 * SECOND);

        assertThat(inspector.findReplica("n3", ARC_ID).findMachine().getArc().extent())
                .isEqualTo(expectedExtent);
    }

    @Test
    void comparisonChangesNothingWithoutAMajority() {
        overwriteOrder("n2", 1, "2");
        overwriteOrder("n3", 1, "3");

        assertThat(compareReplicas()).isEqualTo(new RepairResponse.Comparison(1, 1));
        cluster.runFor(3 * SECOND);

        assertThat(sumCounters("repaired_documents")).isZero();
        client.put(getOrder(1), NEW_VALUE).awaitValue();
    }

    @Test
    void backgroundScrubRepairsFollowersThatNoReadReaches() {
        damageOrders("n2", 0, 3);
        cluster.waitUntil(
                "the verification of the files finds the damage",
                () -> !getStore("n2").isDamaged());

        overwriteOrder("n3", 5, "0");
        getLoop("n1").jumpClock(0, TimeUnit.HOURS.toMillis(20));

        cluster.waitUntil("the comparison finds the divergence", () -> getCounter("n3", "repaired_documents") > 0);
    }

    @Test
    void comparisonDoesNotWaitForAPausedOwner() {
        enableUntilHealed(cluster.getNode("n3")::setPaused);
        cluster.runFor(5 * SECOND);
        long startNanos = getNanos();

        assertThatThrownBy(this::compareReplicas).hasMessageContaining("n3");

        assertThat(getNanos() - startNanos).isLessThan(SECOND);
    }

    /** A verification can take 12 hours, so only this schedule finds all damage within a day. */
    @Test
    void filesAreVerifiedAgainAfterTwelveHours() {
        cluster.waitUntil("the first verification ends", () -> getCounter("n4", "file_verifications") == 1);

        getLoop("n4").jumpClock(TimeUnit.HOURS.toNanos(12), 0);

        cluster.waitUntil("the second verification ends", () -> getCounter("n4", "file_verifications") == 2);
    }

    @Test
    void marksOutsideEveryReplicaAreRemoved() {
        damageOrders("n4", 0, 3);

        callNode("n4", new ScrubRequest.VerifyFiles());

        cluster.waitUntil("n4 has no mark", () -> !getStore("n4").isDamaged());
    }

    private void overwriteOrder(String nodeId, int index, String json) {
        StoredDocument stored = getStore(nodeId).getDocuments().findDocument(0, getPosition(index));
        getStore(nodeId)
                .injectDivergence(new StoreOperation.PutDocument(
                        ARC_ID, 0, new StoredDocument(stored.position(), stored.version(), json.getBytes(UTF_8))));
    }

    private static <T> String encodeAsText(Class<T> type, T value) {
        return new String(Codec.of(type).encode(value), ISO_8859_1);
    }
}
