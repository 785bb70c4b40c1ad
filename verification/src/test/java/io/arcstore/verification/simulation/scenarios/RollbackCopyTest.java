package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ClusterVersion;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.Release;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.verification.simulation.environment.DiskImage;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** n3 skips a split, by a snapshot or a move of the parent arc, while it can be rolled back to release 0.2.0. */
class RollbackCopyTest extends OutcomeScenario {
    @AfterEach
    void finalizeThirdOwner() {
        cluster.runFor(3 * SECOND);
        storeVersionOnOwners(ClusterVersion.of(Release.CURRENT));
        restartThirdOwnerAfterFlush();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retainedRangeSurvivesARollbackBeforeItsCopyIsComplete(boolean movesParent) {
        enableUntilHealed(cluster.getNode("n3").getSavedFiles()::setFailing);
        startThirdOwnerAfterSplit(movesParent);
        cluster.runFor(10 * SECOND);

        rollBackThirdOwner();
        cluster.getNode("n3").getSavedFiles().setFailing(false);
        cluster.runFor(70 * SECOND);

        assertOverrideSavesProfile();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rangeIsCopiedOnce(boolean movesParent) {
        startThirdOwnerAfterSplit(movesParent);
        cluster.runFor(10 * SECOND);
        restartThirdOwnerAfterFlush();

        assertOverrideSavesProfile();
    }

    @Test
    @ExpectedFailure("the saved values")
    void rangeOfRelease030SurvivesARollbackBeforeItsCopyIsComplete() {
        startThirdOwnerWithRangeOfRelease030();

        rollBackThirdOwner();
        cluster.getNode("n3").getSavedFiles().setFailing(false);
        cluster.runFor(70 * SECOND);

        assertOverrideSavesProfile();
    }

    @Test
    void failedCopyOfARangeOfRelease030IsRepeated() {
        startThirdOwnerWithRangeOfRelease030();

        cluster.getNode("n3").getSavedFiles().setFailing(false);
        cluster.runFor(70 * SECOND);
        rollBackThirdOwner();

        assertOverrideSavesProfile();
    }

    @Test
    void rangeOfRelease030IsCopiedOnce() {
        startThirdOwnerWithRangeOfRelease030();
        cluster.getNode("n3").getSavedFiles().setFailing(false);

        restartThirdOwnerAfterFlush();
        restartThirdOwnerAfterFlush();

        assertOverrideSavesProfile();
    }

    /** The spare space does not show a quota, so the copy fails only once it has taken all that the quota allows. */
    @Test
    @ExpectedFailure("the writes that have exhausted the quota")
    void retriesOfACopyDoNotExhaustAQuota() {
        startThirdOwnerWithRangeOfRelease030();
        int initialCount = cluster.getNode("n3").getSavedFiles().getFailedWriteCount();

        cluster.runFor(70 * SECOND);

        assertThat(cluster.getNode("n3").getSavedFiles().getFailedWriteCount())
                .as("the writes that have exhausted the quota")
                .isEqualTo(initialCount);
    }

    @Test
    void copyWaitsForTwiceItsSizeOfSpareSpace() {
        startThirdOwnerAfterSplit(false);
        getDisk("n3").setSpareBytes(100);
        cluster.runFor(10 * SECOND);
        assertThat(isProfileRetained()).isFalse();

        getDisk("n3").setSpareBytes(1L << 40);
        cluster.runFor(70 * SECOND);

        assertOverrideSavesProfile();
    }

    @Test
    void nodeThatMissesTheOverrideKeepsItsCopyBeforeTheArcStartsEmpty() {
        startThirdOwnerAfterSplit(false);
        cluster.runFor(10 * SECOND);
        restartThirdOwnerAfterFlush();
        editRetainedRanges("n3", (key, _) -> new StoreOperation.DeleteMetadata(key));
        rollBackThirdOwner();
        Placement child =
                cluster.getTopology().getPlacement(inspector.getArc(PROFILE).id());

        Response answer =
                callNode("n3", new RepairRequest.FindRetainedRange(child.arc().id(), child.updatedEpoch()));

        assertThat(answer).isInstanceOf(Response.Done.class);
        assertThat(listSavedValues("n3")).containsExactly(OLD_VALUE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyIsDeletedAfterTheSnapshotOfTheChildArc(boolean movesParent) {
        startThirdOwnerAfterSplit(movesParent);
        cluster.waitUntil("n3 retains the profile", this::isProfileRetained);

        finalizeThirdOwner();
        healCluster();
        checker.awaitIdle();
        cluster.runFor(3 * SECOND);
        callNode("n3", new Request.DeclareNodesLost(List.of(), true));

        assertThat(listSavedValues("n3")).isEmpty();
    }

    /** Afterwards n3 has a retained range without a copy, and cannot write saved files. */
    private void startThirdOwnerWithRangeOfRelease030() {
        startThirdOwnerAfterSplit(false);
        cluster.runFor(10 * SECOND);
        restartThirdOwnerAfterFlush();
        convertRetainedRangesToRelease030("n3");
        cluster.getNode("n3").getSavedFiles().deletePendingFiles(_ -> true);
        enableUntilHealed(cluster.getNode("n3").getSavedFiles()::setFailing);
        restartThirdOwnerAfterFlush();
    }

    private void startThirdOwnerAfterSplit(boolean movesParent) {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        holdMessages(envelope -> envelope.message() instanceof PeerMessage.SnapshotChunk chunk
                && (chunk.arcId() != ARC_ID
                        || (!movesParent && !envelope.receiverId().equals("n3"))));
        flushStores();
        storeVersionOnOwners(ClusterVersion.INITIAL);
        flushStores();
        DiskImage unfinalizedDisk = cluster.getNode("n3").copyDisk();
        storeVersionOnOwners(cluster.getTopology().getCluster().getVersion());
        flushStores();
        cluster.getNode("n3").kill();
        exceedRetainedLog();
        splitBefore(PROFILE);
        if (movesParent) {
            moveArc(ARC_ID, List.of("n1", "n2", "n4"));
        }
        // The monitor compares the topology of a node only in an epoch that is new to that node.
        cluster.getNode("n3").start();
        cluster.runFor(3 * SECOND);
        restartNodes(List.of("n3"), () -> cluster.getNode("n3").restoreDisk(unfinalizedDisk));
    }

    /** Deletes the profile if it is in a retained range, as release 0.2.0 does at its start. */
    private void rollBackThirdOwner() {
        if (isProfileRetained()) {
            getDisk("n3")
                    .getStore()
                    .write(List.of(new StoreOperation.DeleteDocument(-1, 0, inspector.getPosition(PROFILE))), () -> {});
        }
        restartThirdOwnerAfterFlush();
    }

    private void restartThirdOwnerAfterFlush() {
        getDisk("n3").getStore().flush(() -> {});
        cluster.runFor(SECOND);
        restartNodes(List.of("n3"));
        cluster.runFor(5 * SECOND);
    }

    private void assertOverrideSavesProfile() {
        assertThat(inspector.findTopology("n3").getCluster().getVersion()).isEqualTo(ClusterVersion.INITIAL);
        assertThat(isProfileRetained()).as("whether n3 has skipped the split").isTrue();
        callNode("n3", new Request.DeclareNodesLost(List.of(), true, /* finalizesUpgrade= */ true));
        assertThat(listSavedValues("n3")).as("the saved values").containsExactly(OLD_VALUE);
    }

    private boolean isProfileRetained() {
        Position position = inspector.getPosition(PROFILE);
        return cluster.getNode("n3").getProcess().getEndpoint().getReplicas().getRetainedRanges().listExtents().stream()
                .anyMatch(extent -> extent.contains(position));
    }
}
