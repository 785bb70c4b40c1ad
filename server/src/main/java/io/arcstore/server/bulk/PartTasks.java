package io.arcstore.server.bulk;

import io.arcstore.client.ArcstoreClient;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Runs one task for each part of a backup, on a bounded number of threads. */
public final class PartTasks {

    /** The work for one part. */
    @FunctionalInterface
    public interface Task<T> {
        T processPart(int index) throws IOException, InterruptedException;
    }

    private PartTasks() {}

    /** Returns the results by part index. The first failure interrupts the other tasks, and is thrown once they end. */
    public static <T> List<T> runAll(int partCount, int parallelism, Task<T> task) throws IOException {
        ExecutorService executor = Executors.newFixedThreadPool(parallelism);
        try {
            CompletionService<T> completions = new ExecutorCompletionService<>(executor);
            List<Future<T>> futures = IntStream.range(0, partCount)
                    .mapToObj(index -> completions.submit(() -> task.processPart(index)))
                    .toList();
            for (int count = 0; count < partCount; count++) {
                completions.take().get();
            }
            return futures.stream().map(Future::resultNow).toList();
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw new CompletionException(failure.getCause());
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while processing " + partCount + " parts");
        } finally {
            executor.shutdownNow();
            executor.close();
        }
    }

    /** Like {@link #runAll}, but repeats a part after a transient failure of the cluster. */
    public static <T> List<T> runWithRetries(ArcstoreClient client, int partCount, int parallelism, Task<T> task)
            throws IOException {
        return runAll(
                partCount,
                parallelism,
                index -> Retries.runStep("part " + index, isRetry -> {
                    if (isRetry) {
                        client.fetchTopology();
                    }
                    return task.processPart(index);
                }));
    }
}
