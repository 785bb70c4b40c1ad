package io.arcstore.verification.simulation.environment;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.storage.api.DocumentStore;
import io.arcstore.storage.api.DocumentStoreContract;
import io.arcstore.storage.api.LogStore;
import io.arcstore.storage.api.LogStoreContract;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Nested;

/** The in-memory stores meet the same contracts as those on a real disk. */
class SimulatedStoresTest {
    private final Environment environment = Environment.create(1, null);
    private SimulatedDisk disk = openDisk(DiskImage.EMPTY);

    @Nested
    class LogStoreTest extends LogStoreContract {
        @Override
        protected LogStore restartStore() {
            return restartDisk().getLog();
        }

        @Override
        protected void runUntil(BooleanSupplier condition) {
            waitUntil(condition);
        }
    }

    @Nested
    class DocumentStoreTest extends DocumentStoreContract {
        @Override
        protected DocumentStore restartStore() {
            return restartDisk().getStore();
        }

        @Override
        protected void runUntil(BooleanSupplier condition) {
            waitUntil(condition);
        }
    }

    private SimulatedDisk restartDisk() {
        disk.loop.stop();
        disk = openDisk(disk.drawCrashImage());
        return disk;
    }

    private SimulatedDisk openDisk(DiskImage image) {
        RandomSource random = environment.random().fork();
        return new SimulatedDisk(
                image, new EventLoop("store", environment.events(), random), random, environment.coverage());
    }

    private void waitUntil(BooleanSupplier condition) {
        assertThat(environment.events().runUntil(condition, 10 * SECOND)).isTrue();
    }
}
