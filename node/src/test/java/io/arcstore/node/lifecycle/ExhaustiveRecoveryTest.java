package io.arcstore.node.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs every short sequence of steps on one node, and recovers it from every disk that the sequence can leave. It checks that node
 * alone, because in a cluster the other replicas mask a local loss.
 */
class ExhaustiveRecoveryTest {
    private static final int SUFFIX_LENGTH = Integer.getInteger("arcstore.recoverySteps", 4);
    private static final long PARENT = ModelNode.PARENT_ARC_ID;
    private static final long CHILD = PARENT + 1;

    private enum Step {
        WRITE,
        WRITE_CHILD,
        APPLY,
        SPLIT,
        SPLIT_CHILD,
        VOTE,
        VOTE_CHILD,
        MOVE_AWAY,
        MOVE_CHILD_AWAY,
        SNAPSHOT,
        SNAPSHOT_CHILD,
        CHECKPOINT,
        SYNC_LOG,
        FLUSH_STORE,
        RESTART;

        boolean runOn(ModelNode node) {
            return switch (this) {
                case WRITE -> node.appendWrite(PARENT);
                case WRITE_CHILD -> node.appendWrite(CHILD);
                case APPLY -> node.applyEntries(PARENT);
                case SPLIT -> node.splitArc(PARENT);
                case SPLIT_CHILD -> node.splitArc(CHILD);
                case VOTE -> node.castVote(PARENT);
                case VOTE_CHILD -> node.castVote(CHILD);
                case MOVE_AWAY -> node.moveAway(PARENT);
                case MOVE_CHILD_AWAY -> node.moveAway(CHILD);
                case SNAPSHOT -> node.advanceSnapshot(PARENT);
                case SNAPSHOT_CHILD -> node.advanceSnapshot(CHILD);
                case CHECKPOINT -> node.startCheckpoint();
                case SYNC_LOG -> node.syncLog();
                case FLUSH_STORE -> node.flushStore();
                case RESTART -> node.restartProcess();
            };
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WRITE",
                "SPLIT WRITE_CHILD SYNC_LOG",
                "SPLIT WRITE_CHILD SYNC_LOG RESTART",
                "SPLIT SPLIT_CHILD SYNC_LOG RESTART",
                "SPLIT WRITE_CHILD MOVE_AWAY CHECKPOINT SYNC_LOG",
                "WRITE MOVE_AWAY FLUSH_STORE VOTE"
            })
    void everyRecoveryKeepsWhatTheNodeHasPromised(String prefix) {
        long recoveryCount =
                checkSequences(Stream.of(prefix.split(" ")).map(Step::valueOf).toList(), SUFFIX_LENGTH);

        assertThat(recoveryCount).isGreaterThan(10_000);
        System.out.println(prefix + ": " + recoveryCount + " recoveries");
    }

    /** Checks {@code steps} and its extensions by up to {@code remainingCount} steps, and returns the number of recoveries. */
    private static long checkSequences(List<Step> steps, int remainingCount) {
        ModelNode node = new ModelNode();
        long recoveryCount;
        try {
            for (Step step : steps) {
                if (!step.runOn(node)) {
                    return 0;
                }
                node.finishStep();
            }
            recoveryCount = node.checkRecoveries();
            node.checkIncarnationsSurvive();
        } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError("after " + steps + ": " + failure.getMessage(), failure);
        }
        for (Step step : remainingCount == 0 ? new Step[0] : Step.values()) {
            recoveryCount += checkSequences(
                    Stream.concat(steps.stream(), Stream.of(step)).toList(), remainingCount - 1);
        }
        return recoveryCount;
    }
}
