package io.arcstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.node.port.MemoryBudget;
import org.junit.jupiter.api.Test;

class IoThreadPolicyTest {
    private static final long SAMPLE_NANOS = 100_000_000;

    private final IoThreadPolicy policy = new IoThreadPolicy(7);
    private int threadCount;

    @Test
    void smallestNodeHasNoIoThread() {
        assertThat(IoThreadPolicy.computeMaxThreadCount(1, MemoryBudget.MIN_HEAP_BYTES))
                .isZero();
        assertThat(IoThreadPolicy.computeMaxThreadCount(64, MemoryBudget.MIN_HEAP_BYTES))
                .isEqualTo(1);
        assertThat(IoThreadPolicy.computeMaxThreadCount(8, 4L << 30)).isEqualTo(7);
    }

    @Test
    void lowLoadAndOneBusySampleAddNoThread() {
        assertThat(runLoad(0.1, 0.3, 100)).isZero();
        assertThat(runLoad(0.7, 0.3, 1)).isZero();
        assertThat(runLoad(0.1, 0.3, 100)).isZero();
    }

    @Test
    void threadsFollowTheLoadUpWithinASecondAndDownAfterADelay() {
        assertThat(runLoad(0.3, 2.8, 10)).isEqualTo(5);
        assertThat(runLoad(0.3, 20, 10)).isEqualTo(7);
        assertThat(runLoad(0.1, 0.2, 40)).isEqualTo(7);
        assertThat(runLoad(0.1, 0.2, 10)).isEqualTo(1);
        assertThat(runLoad(0.1, 0.2, 50)).isZero();
    }

    @Test
    void steadyLoadNeverChangesTheCountBackAndForth() {
        for (int tenths = 1; tenths < 40; tenths++) {
            int settledCount = runLoad(0.2, tenths / 10.0, 200);
            for (int sample = 0; sample < 200; sample++) {
                assertThat(runLoad(0.2, tenths / 10.0, 1)).isEqualTo(settledCount);
            }
        }
    }

    /** The work of clients is on the loop of the node while there is no thread, and no loop gets more than one core. */
    private int runLoad(double nodeCores, double clientCores, int sampleCount) {
        for (int sample = 0; sample < sampleCount; sample++) {
            threadCount = policy.updateThreadCount(
                    Math.min(1, nodeCores + (threadCount == 0 ? clientCores : 0)),
                    Math.min(threadCount, clientCores),
                    SAMPLE_NANOS);
        }
        return threadCount;
    }
}
