package io.arcstore.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.cluster.Polling;
import io.arcstore.routing.Operation;
import io.arcstore.server.bulk.ThrottledWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ThrottledWriterTest {
    @Test
    void batchOfAnotherImporterWaitsForTheSharedLimit() throws InterruptedException {
        CompletableFuture<Long> result = new CompletableFuture<>();
        AtomicInteger sentCount = new AtomicInteger();
        AtomicBoolean isWindowGrowing = new AtomicBoolean(true);
        ThrottledWriter writer = new ThrottledWriter(_ -> {
            if (isWindowGrowing.get()) {
                return CompletableFuture.completedFuture(1L);
            }
            sentCount.incrementAndGet();
            return result;
        });
        List<Operation> batch = List.of(Operation.put("users/1", new byte[3 << 20]));
        Runnable write = () -> {
            var _ = writer.writeBatch(batch);
        };
        for (int count = 0; count < 10; count++) {
            write.run();
        }
        isWindowGrowing.set(false);
        write.run();
        write.run();
        Thread importer = Thread.ofPlatform().daemon().start(write);
        Polling.waitUntil(
                Duration.ofMinutes(1), () -> importer.getState() == Thread.State.WAITING || !importer.isAlive());
        assertThat(sentCount).hasValue(2);
        result.completeExceptionally(new IllegalStateException());
        importer.join();
        assertThat(sentCount).hasValue(3);
    }
}
