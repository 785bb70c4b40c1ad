package io.arcstore.node.write;

import io.arcstore.model.Position;
import io.arcstore.node.core.BulkPacer;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.WorkingSet;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Holds back the writes that carry or patch large documents. They wait here and not in the log, where they would delay the
 * writes of all other roots of their arc, and the pages that depend on those.
 */
final class WritePacer {
    /** Of the writes that one node leads. It also applies those of other leaders. */
    private static final long BYTES_PER_SECOND = 16 << 20;

    /** A patched document passes through neither the network nor the log. */
    private static final int PATCHED_BYTES_PER_CHARGED_BYTE = 4;

    private static final long LARGE_SIZE_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Scheduler scheduler;
    private final ArcScanner scanner;
    private final BulkPacer pacer;

    /** The reads under way, and the recent ones that found large documents, so that many patchers cause one read. */
    private final Map<List<Scan>, DependencyRead> dependencyReads = new HashMap<>();

    private static final class DependencyRead {
        final List<LongConsumer> callbacks = new ArrayList<>(1);
        long chargedBytes;
    }

    WritePacer(Scheduler scheduler, ArcScanner scanner) {
        this.scheduler = scheduler;
        this.scanner = scanner;
        this.pacer = new BulkPacer(scheduler, scanner.getPageActivity(), BYTES_PER_SECOND);
    }

    /** Runs {@code task} in its turn, or {@code onTimeout} if that comes after {@code deadlineNanos}. */
    void submitWrite(long byteCount, long deadlineNanos, Runnable task, Runnable onTimeout) {
        pacer.submitTask(byteCount, () -> scheduler.getNanos() - deadlineNanos >= 0, task, onTimeout);
    }

    /** Tries to cache what {@code scans} select, and yields the bytes to charge for evaluating it, which are 0 if it is small. */
    void readDependencies(ArcStateMachine machine, Position root, List<Scan> scans, LongConsumer callback) {
        DependencyRead read = dependencyReads.computeIfAbsent(scans, _ -> new DependencyRead());
        if (read.chargedBytes > 0) {
            callback.accept(read.chargedBytes);
            return;
        }
        read.callbacks.add(callback);
        if (read.callbacks.size() == 1) {
            scanner.fillCache(machine, root, scans, byteCount -> finishRead(scans, read, byteCount));
        }
    }

    private void finishRead(List<Scan> scans, DependencyRead read, long byteCount) {
        if (byteCount > WorkingSet.MAX_JSON_BYTES) {
            read.chargedBytes = byteCount / PATCHED_BYTES_PER_CHARGED_BYTE;
            scheduler.schedule(LARGE_SIZE_RETENTION_NANOS, () -> dependencyReads.remove(scans));
        } else {
            dependencyReads.remove(scans);
        }
        read.callbacks.forEach(callback -> callback.accept(read.chargedBytes));
        read.callbacks.clear();
    }
}
