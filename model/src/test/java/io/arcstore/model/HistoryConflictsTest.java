package io.arcstore.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.History.Recovery;
import io.arcstore.model.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryConflictsTest {
    private static final List<String> OLD_NODES = List.of("n1", "n2", "n3");
    private static final List<String> NEW_NODES = List.of("n4", "n5", "n6");
    private static final Recovery RECOVERY = new Recovery(2, 100, 1, 5000, false);
    private static final Recovery LATER_RECOVERY = new Recovery(6, 100, 1, 5000, false);

    @ParameterizedTest
    @ValueSource(longs = {1000, 9000})
    void restoredFirstNodeYieldsToTheGrownClusterWhateverItsClock(long timeMillis) {
        Topology valid = createTopology(OLD_NODES, 4, List.of(), LATER_RECOVERY);
        Topology fork = createTopology(List.of("n1"), 1, List.of(), new Recovery(2, 200, 1, timeMillis, false));

        assertThat(fork.isNewerThan(valid)).isFalse();
        assertThat(HistoryConflicts.isDisputed(valid, fork)).isFalse();
        assertThat(HistoryConflicts.isDisputedByReport(fork, valid.getHistory()))
                .isTrue();
        assertThat(HistoryConflicts.isSuperseded(fork, valid)).isTrue();
    }

    @Test
    void bothSidesWaitIfOnlyARecoveryDistinguishesThem() {
        assertBothWait(createTopology(OLD_NODES, 1, List.of(), RECOVERY), createTopology(OLD_NODES, 1, List.of()));
    }

    @Test
    void bothSidesWaitIfEachHasAnOverride() {
        assertBothWait(
                createTopology(OLD_NODES, 1, List.of(), new Recovery(2, 100, 1, 5_000_000, true)),
                createTopology(NEW_NODES, 4, OLD_NODES, new Recovery(6, 200, 1, 9_000_000, true)));
    }

    @Test
    void bothSidesWaitIfEachHasRemovedTheControllerOfTheOther() {
        assertBothWait(createTopology(OLD_NODES, 1, NEW_NODES, RECOVERY), createTopology(NEW_NODES, 4, OLD_NODES));
    }

    @Test
    void bothSidesWaitIfEachHasBootedOnTheSameCopy() {
        Recovery otherRecovery = new Recovery(2, 200, 1, 9000, false);

        assertBothWait(
                createTopology(List.of("n1"), 1, List.of(), RECOVERY),
                createTopology(OLD_NODES, 4, List.of(), otherRecovery));
        assertBothWait(
                createTopology(OLD_NODES, 1, List.of(), RECOVERY),
                createTopology(NEW_NODES, 4, OLD_NODES, otherRecovery));
    }

    /** The topologies equal those of a valid single node and a grown fork; see journal/symmetric-histories.md. */
    @Test
    @ExpectedFailure("the grown cluster stops")
    void coldCopyOfTheFirstDiskDoesNotStopTheGrownCluster() {
        Topology valid = createTopology(OLD_NODES, 4, List.of(), RECOVERY);
        Topology fork = createTopology(List.of("n1"), 1, List.of(), new Recovery(2, 200, 1, 9000, false));

        assertThat(HistoryConflicts.isDisputed(valid, fork))
                .as("the grown cluster stops")
                .isFalse();
    }

    /** The fork is a machine that was restored with its watermark. The topologies equal those of a restored first disk. */
    @Test
    @ExpectedFailure("the valid history is superseded")
    void grownForkOfASnapshotDoesNotSupersedeARebootedSingleNode() {
        Topology valid = createTopology(List.of("n1"), 1, List.of(), RECOVERY);
        Topology fork = createTopology(OLD_NODES, 4, List.of());

        assertThat(HistoryConflicts.isSuperseded(valid, fork))
                .as("the valid history is superseded")
                .isFalse();
    }

    @Test
    void controllerOnRemovedNodesIsSuperseded() {
        Topology own = createTopology(OLD_NODES, 1, List.of(), RECOVERY);

        assertThat(HistoryConflicts.isSuperseded(own, createTopology(NEW_NODES, 4, OLD_NODES)))
                .isTrue();
    }

    @Test
    void forkThatRemovesTheLaterOwnersOfTheControllerSupersedesNothing() {
        Topology valid = createTopology(NEW_NODES, 4, List.of(), RECOVERY);

        assertBothWait(valid, createTopology(OLD_NODES, 1, NEW_NODES, new Recovery(2, 200, 1, 9000, false)));
        assertBothWait(valid, createTopology(OLD_NODES, 1, NEW_NODES));
    }

    @Test
    void forkOfSnapshotsTakesNoControllerFromNodesThatItHasNeverListed() {
        assertBothWait(
                createTopology(NEW_NODES, 4, List.of(), LATER_RECOVERY),
                createTopology(List.of("n1", "n7", "n8"), 5, List.of()));
    }

    /** Both sides have moved the controller after a snapshot at epoch 3. A topology does not show the previous owners. */
    @Test
    void forkOfSnapshotsTakesNoControllerFromMembersThatNeverHadItThere() {
        assertBothWait(
                createTopology(OLD_NODES, 4, List.of(), LATER_RECOVERY), createTopology(NEW_NODES, 7, List.of()));
    }

    @Test
    void onlyARecordedProofAnswersTheReportOfAFork() {
        Topology fork = createTopology(List.of("n1"), 1, List.of(), RECOVERY);
        Topology grown = createTopology(OLD_NODES, 4, List.of());
        Topology recorded =
                createTopology(OLD_NODES, 4, List.of(), new Recovery(9, 200, 1, 0, false, List.of(RECOVERY.id())));

        assertThat(HistoryConflicts.isDisputedByReport(grown, fork.getHistory()))
                .isTrue();
        assertThat(grown.isNewerThan(fork)).isFalse();
        assertThat(HistoryConflicts.isDisputedByReport(recorded, fork.getHistory()))
                .isFalse();
        assertThat(recorded.isNewerThan(fork)).isTrue();
    }

    @Test
    void reportStopsAGrownForkOfASnapshot() {
        Topology valid = createTopology(List.of("n1"), 1, List.of(), RECOVERY);
        Topology fork = createTopology(OLD_NODES, 4, List.of());

        assertThat(HistoryConflicts.isDisputedByReport(fork, valid.getHistory()))
                .as("the fork stops")
                .isTrue();
    }

    @Test
    void overrideOnAForkOutranksARecordedProof() {
        Topology chosen = createTopology(List.of("n1"), 1, List.of(), RECOVERY, new Recovery(3, 300, 1, 0, true));
        Topology recorded =
                createTopology(OLD_NODES, 4, List.of(), new Recovery(9, 200, 1, 0, false, List.of(RECOVERY.id())));

        assertThat(HistoryConflicts.isSuperseded(chosen, recorded)).isFalse();
        assertThat(chosen.isNewerThan(recorded)).isTrue();
    }

    private static void assertBothWait(Topology first, Topology second) {
        assertWaits(first, second);
        assertWaits(second, first);
    }

    private static void assertWaits(Topology own, Topology rival) {
        assertThat(rival.isNewerThan(own)).isFalse();
        assertThat(HistoryConflicts.isDisputed(own, rival)).isTrue();
        assertThat(HistoryConflicts.isSuperseded(own, rival)).isFalse();
    }

    private static Topology createTopology(
            List<String> ownerIds, long moveEpoch, List<String> removedNodeIds, Recovery... recoveries) {
        List<String> memberIds = Stream.concat(OLD_NODES.stream(), ownerIds.stream())
                .distinct()
                .filter(id -> !removedNodeIds.contains(id))
                .toList();
        return HistoryFixtures.createTopology(20, memberIds, ownerIds, moveEpoch, removedNodeIds, List.of(recoveries));
    }
}
