package io.arcstore.verification.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryRecorderTest {
    private final HistoryRecorder recorder = new HistoryRecorder();

    @Test
    void concurrentClientsLoseNoOperation() {
        AtomicLong lastVersion = new AtomicLong();
        try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
            for (int index = 0; index < 10_000; index++) {
                executor.execute(() -> recorder.invokeWrite("c", Mutation.put("a/1", "x"))
                        .recordApplied(lastVersion.incrementAndGet()));
            }
        }
        assertThat(recorder.getOperations()).hasSize(10_000);
        assertThat(HistoryChecker.checkHistory(recorder.getOperations()).explanation())
                .isEmpty();
    }

    @Test
    void writeInFlightIsUnknownUntilItsOnlyOutcome() {
        HistoryRecorder.PendingWrite write = recorder.invokeWrite("c", Mutation.delete("a/1"));
        assertThat(recorder.getOperations()).singleElement().asString().endsWith("UNKNOWN");
        write.recordRefused();
        assertThatThrownBy(write::recordUnknown).hasMessageContaining("second outcome");
        assertThat(recorder.getOperations()).singleElement().asString().endsWith("REFUSED");
    }

    @Test
    void nestedPatchIsRefused() {
        assertThatThrownBy(() -> Mutation.patch("a/1", "{\"a\":{}}")).hasMessageContaining("flat JSON object");
    }

    @Test
    void savedHistoryLoadsUnchangedAndATruncatedLineIsNamed(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("history.jsonl");
        List<Operation> history = HistoryGenerator.generateHistory(1, new HistoryGenerator.Workload(500, 5, 4, 20, 99));
        HistoryFile.saveHistory(file, history);
        assertThat(HistoryFile.loadHistory(file)).isEqualTo(history);
        Files.writeString(file, "{\"type\":\"wri", StandardOpenOption.APPEND);
        assertThatThrownBy(() -> HistoryFile.loadHistory(file)).hasMessageContaining("line 502");
        Files.writeString(file, "{}\n");
        assertThatThrownBy(() -> HistoryFile.loadHistory(file)).hasMessageContaining("expected the header");
    }
}
