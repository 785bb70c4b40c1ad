package io.arcstore.storage.documents;

import io.arcstore.storage.DataDirectory;
import io.arcstore.storage.ProcessCounters;
import io.arcstore.storage.api.StoreOperation.PutMetadata;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/**
 * Measures the memory, threads and disk space of idle data directories that have each had one write. Arguments: an empty
 * directory and the number of data directories. See journal/storage-documents.md.
 */
final class IdleStoreBenchmark {
    private IdleStoreBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        List<DataDirectory> directories = new ArrayList<>();
        for (int count : List.of(1, Integer.parseInt(arguments[1]))) {
            while (directories.size() < count) {
                directories.add(openAndWrite(Path.of(arguments[0], "n" + directories.size())));
            }
            // Longer than the idle timeout of the workers.
            Thread.sleep(12_000);
            System.out.printf(
                    "directories=%d resident_kib=%d threads=%d disk_kib=",
                    count,
                    ProcessCounters.readField("/proc/self/status", "VmRSS"),
                    ProcessCounters.readField("/proc/self/status", "Threads"));
            new ProcessBuilder("du", "-sk", arguments[0]).inheritIO().start().waitFor();
        }
        for (DataDirectory directory : directories) {
            directory.close();
        }
    }

    private static DataDirectory openAndWrite(Path path) throws Exception {
        DataDirectory directory = DataDirectory.open(path, "n1");
        DataDirectory.Stores stores = directory.openStores(256 << 20, Runnable::run, Throwable::printStackTrace);
        CountDownLatch pendingWrites = new CountDownLatch(2);
        stores.log().replay((_, _) -> {});
        stores.log().append(List.of(Unpooled.wrappedBuffer(new byte[1000])), pendingWrites::countDown);
        stores.documents().write(List.of(new PutMetadata(new byte[1], new byte[1000])), pendingWrites::countDown);
        pendingWrites.await();
        return directory;
    }
}
