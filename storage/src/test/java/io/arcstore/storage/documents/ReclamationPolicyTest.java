package io.arcstore.storage.documents;

import static io.arcstore.storage.documents.BenchmarkStore.encodePath;
import static io.arcstore.storage.documents.ReclamationPolicy.MIN_RUN_DELETIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.storage.encoding.KeyRange;
import org.junit.jupiter.api.Test;

class ReclamationPolicyTest {
    private static final KeyRange ARC = new KeyRange(0, Interval.ALL);

    private long rangeBytes;
    private final ReclamationPolicy policy = new ReclamationPolicy(_ -> rangeBytes);

    @Test
    void denseRunIsDueUpToItsLatestDeletionAmongDeletionsInOtherRoots() {
        rangeBytes = 1000L * MIN_RUN_DELETIONS;

        for (int index = 0; index <= 5000; index++) {
            policy.recordPointDeletion(3, encodeOrder(index), 1000);
            policy.recordPointDeletion(0, encodePath("users/" + index + "/cart"), 500);
        }

        assertThat(policy.takeDueRanges())
                .containsExactly(new KeyRange(
                        3, new Interval(encodeOrder(0), encodeOrder(5000).getSuccessor())));
        assertThat(policy.hasDueRanges()).isFalse();
    }

    @Test
    void smallRemovedArcsShareOneCompactionAndALargeOneIsDueAtOnce() {
        KeyRange removed = new KeyRange(0, Interval.ofSubtree(encodeOrder(1)));
        ReclamationPolicy arcPolicy = new ReclamationPolicy(range -> range.equals(ARC) ? 400 << 20 : rangeBytes);
        rangeBytes = 10 << 20;
        for (int count = 0; count < 10; count++) {
            assertThat(arcPolicy.hasDueRanges()).isFalse();
            arcPolicy.recordRemovedArc(removed);
        }
        assertThat(arcPolicy.takeDueRanges()).containsExactly(ARC);

        rangeBytes = 20 << 20;
        arcPolicy.recordRemovedArc(removed);
        assertThat(arcPolicy.takeDueRanges()).containsExactly(removed);
    }

    @Test
    void sparseDeletionsInALargeRootAreNotDue() {
        rangeBytes = 1L << 30;

        for (int index = 0; index < 3 * MIN_RUN_DELETIONS; index++) {
            policy.recordPointDeletion(0, encodeOrder(80 * index), 1000);
        }

        assertThat(policy.hasDueRanges()).isFalse();
    }

    @Test
    void arcIsDueOncePerQuarterOfItsBytes() {
        policy.recordArcSize(1, ARC, 100 << 20);
        policy.recordArcSize(1, ARC, 76 << 20);
        assertThat(policy.hasDueRanges()).isFalse();

        policy.recordArcSize(1, ARC, 75 << 20);
        assertThat(policy.takeDueRanges()).containsExactly(ARC);

        policy.recordArcSize(1, ARC, 60 << 20);
        assertThat(policy.hasDueRanges()).isFalse();
    }

    @Test
    void splitDoesNotCountAsDeletion() {
        policy.recordArcSize(1, ARC, 100 << 20);
        policy.resetArcSize(1);
        policy.recordArcSize(1, ARC, 50 << 20);

        assertThat(policy.hasDueRanges()).isFalse();
    }

    @Test
    void enclosedRangesOfOneKeyPrefixShareACompaction() {
        KeyRange otherKeyPrefix = new KeyRange(1, Interval.ofDocument(encodeOrder(1)));

        policy.addDueRange(new KeyRange(0, Interval.ofDocument(encodeOrder(1))));
        policy.addDueRange(ARC);
        policy.addDueRange(new KeyRange(0, Interval.ofDocument(encodeOrder(2))));
        policy.addDueRange(otherKeyPrefix);

        assertThat(policy.takeDueRanges()).containsExactly(ARC, otherKeyPrefix);
    }

    private static Position encodeOrder(int order) {
        return encodePath("sellers/7/orders/" + order);
    }
}
