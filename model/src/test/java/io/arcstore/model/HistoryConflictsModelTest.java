package io.arcstore.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.History.Recovery;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Enumerates short runs of a cluster before a copy of its disks, of that cluster after the copy, and of a fork that boots on the
 * copy. A run consists of power cuts, settings, joins, moves of the controller and removals, each in one epoch.
 */
class HistoryConflictsModelTest {
    private static final int COMMON_STEP_COUNT = 1;
    private static final int DIVERGENT_STEP_COUNT = 3;
    private static final List<List<String>> NODE_GROUPS =
            List.of(List.of("n1"), List.of("n1", "n2", "n3"), List.of("n4", "n5", "n6"));

    /** The part of a topology that {@link HistoryConflicts} reads. */
    private record State(
            long epoch,
            List<String> memberIds,
            List<String> removedIds,
            List<String> ownerIds,
            long moveEpoch,
            List<Recovery> recoveries) {
        /** {@code branchId} keeps the recovery ids of two branches distinct. */
        State recordRecovery(int branchId) {
            Recovery recovery = new Recovery(epoch + 1, 1000L * branchId + epoch, 1, 0, false);
            return new State(
                    epoch + 1, memberIds, removedIds, ownerIds, moveEpoch, concatLists(recoveries, List.of(recovery)));
        }

        List<State> listEpochsWithoutRecovery() {
            List<State> states = new ArrayList<>();
            states.add(new State(epoch + 1, memberIds, removedIds, ownerIds, moveEpoch, recoveries));
            for (List<String> group : NODE_GROUPS) {
                if (group.equals(ownerIds) || group.stream().anyMatch(removedIds::contains)) {
                    continue;
                }
                List<String> joinedIds = concatLists(memberIds, group);
                if (!joinedIds.equals(memberIds)) {
                    states.add(new State(epoch + 1, joinedIds, removedIds, ownerIds, moveEpoch, recoveries));
                }
                states.add(new State(epoch + 1, joinedIds, removedIds, group, epoch + 1, recoveries));
            }
            List<String> otherIds =
                    memberIds.stream().filter(id -> !ownerIds.contains(id)).toList();
            if (!otherIds.isEmpty()) {
                states.add(new State(
                        epoch + 1, ownerIds, concatLists(removedIds, otherIds), ownerIds, moveEpoch, recoveries));
            }
            return states;
        }

        Topology toTopology() {
            return HistoryFixtures.createTopology(epoch, memberIds, ownerIds, moveEpoch, removedIds, recoveries);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void historyThatRanFirstIsNeverSupersededAndNeverLetsTheForkServe(int initialGroupIndex) {
        List<String> nodeIds = NODE_GROUPS.get(initialGroupIndex);
        State initial = new State(1, nodeIds, List.of(), nodeIds, 1, List.of());
        int supersededForkCount = 0;
        for (State copy : listReachableStates(List.of(initial), COMMON_STEP_COUNT, 1)) {
            // The copy can hold one uncommitted epoch, which the fork commits and the first run discards.
            List<State> bootedStates = concatLists(List.of(copy), copy.listEpochsWithoutRecovery()).stream()
                    .map(state -> state.recordRecovery(3))
                    .toList();
            List<Topology> forksOfCommittedEpochs = listTopologies(bootedStates.subList(0, 1), 3);
            List<Topology> allForks = listTopologies(bootedStates, 3);
            supersededForkCount += checkPairs(listTopologies(List.of(copy), 2), forksOfCommittedEpochs);
            checkPairs(listTopologies(List.of(copy.recordRecovery(2)), 2), allForks);
        }

        assertThat(supersededForkCount).isPositive();
    }

    /** Returns the number of pairs in which the fork is superseded. */
    private static int checkPairs(List<Topology> validTopologies, List<Topology> forks) {
        int supersededForkCount = 0;
        for (Topology valid : validTopologies) {
            for (Topology fork : forks) {
                if (!valid.getHistory().divergesFrom(fork.getHistory())) {
                    continue;
                }
                if (HistoryConflicts.isSuperseded(valid, fork)
                        || fork.isNewerThan(valid)
                        || !HistoryConflicts.isDisputed(fork, valid)
                        || !HistoryConflicts.isDisputedByReport(fork, valid.getHistory())) {
                    throw new AssertionError(
                            "the fork " + fork.getDeltaSince(0) + " is preferred to " + valid.getDeltaSince(0));
                }
                supersededForkCount += HistoryConflicts.isSuperseded(fork, valid) ? 1 : 0;
            }
        }
        return supersededForkCount;
    }

    private static List<Topology> listTopologies(List<State> initialStates, int branchId) {
        return listReachableStates(initialStates, DIVERGENT_STEP_COUNT, branchId).stream()
                .map(State::toTopology)
                .toList();
    }

    private static Set<State> listReachableStates(List<State> initialStates, int stepCount, int branchId) {
        Set<State> states = new LinkedHashSet<>(initialStates);
        for (int step = 0; step < stepCount; step++) {
            for (State state : List.copyOf(states)) {
                states.add(state.recordRecovery(branchId));
                states.addAll(state.listEpochsWithoutRecovery());
            }
        }
        return states;
    }

    private static <T> List<T> concatLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).distinct().toList();
    }
}
