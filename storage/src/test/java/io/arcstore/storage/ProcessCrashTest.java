package io.arcstore.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.storage.api.StoreOperation.PutMetadata;
import io.netty.buffer.Unpooled;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills a process that logs, applies, flushes and truncates as a node does. */
class ProcessCrashTest {
    private static final int RECORD_BYTES = 100_000;
    private static final int RECORDS_PER_CHECKPOINT = 50;

    @Test
    @Timeout(300)
    void acknowledgedRecordsSurviveAndTheLockIsReleased(@TempDir Path path) throws Exception {
        for (int killAfterCount : new int[] {230, 49, 401}) {
            long acknowledgedCount = 0;
            Process process = TestProcesses.startJava(WriterProcess.class, path);
            try (BufferedReader output = process.inputReader()) {
                for (int index = 0; index < killAfterCount; index++) {
                    acknowledgedCount = Long.parseLong(output.readLine());
                    if (index == 0) {
                        assertThatThrownBy(() -> DataDirectory.open(path.resolve("data"), "n1"))
                                .hasMessageContaining("in use by another process");
                    }
                }
                process.destroyForcibly().waitFor();
            } finally {
                process.destroyForcibly();
            }
            try (DataDirectory directory = DataDirectory.open(path.resolve("data"), "n1")) {
                assertThat(recoverCount(openStores(directory))).isGreaterThanOrEqualTo(acknowledgedCount);
            }
        }
    }

    private static DataDirectory.Stores openStores(DataDirectory directory) throws IOException {
        return directory.openStores(32 << 20, Runnable::run, Throwable::printStackTrace);
    }

    /** Returns the highest stored number, after checking that the log continues the store without a gap. */
    private static long recoverCount(DataDirectory.Stores stores) {
        List<Long> counts = new ArrayList<>(List.of(0L));
        stores.documents()
                .loadMetadata((_, value) -> counts.add(ByteBuffer.wrap(value).getLong()));
        stores.log().replay((_, record) -> {
            long count = ByteBuffer.wrap(record).getLong();
            assertThat(count).isLessThanOrEqualTo(counts.getLast() + 1);
            counts.add(Math.max(count, counts.getLast()));
        });
        return counts.getLast();
    }

    static final class WriterProcess {
        private WriterProcess() {}

        public static void main(String[] arguments) throws Exception {
            // The garbage collector would release the lock of an unreachable directory.
            try (DataDirectory directory = DataDirectory.open(Path.of(arguments[0]), "n1")) {
                writeRecords(openStores(directory));
            }
        }

        private static void writeRecords(DataDirectory.Stores stores) throws InterruptedException {
            Semaphore window = new Semaphore(4);
            for (long count = recoverCount(stores) + 1; !System.out.checkError(); count++) {
                window.acquire();
                byte[] record = ByteBuffer.allocate(RECORD_BYTES).putLong(count).array();
                long loggedCount = count;
                stores.log().append(List.of(Unpooled.wrappedBuffer(record)), () -> {
                    System.out.println(loggedCount);
                    window.release();
                });
                stores.documents().write(List.of(new PutMetadata(new byte[1], record)), () -> {});
                if (count % RECORDS_PER_CHECKPOINT == 0) {
                    long marker = stores.log().createMarker(count % 3 == 0);
                    stores.documents().flush(() -> stores.log().deleteBefore(marker, () -> {}));
                }
            }
        }
    }
}
