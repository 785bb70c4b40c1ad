package io.arcstore.verification.simulation.environment;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Usage;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.storage.api.StoreOperation;
import org.junit.jupiter.api.Test;

class BufferedStoreTest {
    private static final long ARC_ID = 1;

    @Test
    void usageIsNotExactUntilTheStoreHasStartedCountingTheArc() {
        Environment environment = Environment.create(1, null);
        EventLoop loop = new EventLoop("store", environment.events(), environment.random());
        SimulatedDisk disk = new SimulatedDisk(DiskImage.EMPTY, loop, environment.random(), environment.coverage());
        BufferedStore store = new BufferedStore(disk.getStore(), loop, NodeOptions.createDefault(64 << 20));
        Extent extent = new Extent(new Interval(Position.fromHash(0), Position.MAX), null);
        disk.setStoreHung(true);

        store.add(new StoreOperation.TrackUsage(ARC_ID, extent.getKeyPrefix(), extent.interval(), Usage.ZERO), 0);
        assertThat(store.isUsageExact(ARC_ID)).as("in the open batch").isFalse();

        store.runAfterWrites(() -> {});
        assertThat(store.isUsageExact(ARC_ID)).as("in an unwritten batch").isFalse();

        disk.setStoreHung(false);
        assertThat(environment.events().runUntil(() -> store.isUsageExact(ARC_ID), 10 * SECOND))
                .isTrue();
    }
}
