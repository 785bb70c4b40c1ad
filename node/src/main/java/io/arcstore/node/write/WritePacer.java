package io.arcstore.node.write;

import io.arcstore.model.Position;
import io.arcstore.node.core.BulkPacer;
import io.arcstore.node.core.ByteSemaphore;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.WorkingSet;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.write.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Holds back the writes that carry or patch large documents. They wait here and not in the log, where they would delay the
 * writes of all other roots of their arc, and the pages that depend on those.
 */
public final class WritePacer {
    /** Of the writes that one node leads. It also applies those of other leaders. */
    private static final long BYTES_PER_SECOND = 8 << 20;

    /** A larger write counts twice, because its copies stop the event loops of all owners for several milliseconds at once. */
    private static final long MAX_SINGLY_CHARGED_BYTES = 1 << 20;

    /** Two seconds, so that a client that sends one write after another is slowed and never refused. */
    private static final long MAX_CHARGED_BYTES = 2 * BYTES_PER_SECOND;

    /** A patched document passes through neither the network nor the log. */
    private static final int READ_BYTES_PER_CHARGED_BYTE = 8;

    /** Two of the largest documents, so that one is evaluated while the other patch is replicated. */
    private static final long MAX_EVALUATION_BYTES = 2L * ScanLimit.MAX_DOCUMENT_REPLY_BYTES;

    /** A write to an arc without a quorum gets no answer, and must not block those of other arcs. */
    private static final long EVALUATION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Below a third of the default write timeout, after which a client sends a duplicate, and a refusal no longer settles the outcome. */
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long LARGE_SIZE_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** What a write and each of its operations cost the event loops, in bytes of documents. */
    private static final int WRITE_OVERHEAD_BYTES = 4 << 10;

    private static final int OPERATION_OVERHEAD_BYTES = 256;

    private final Scheduler scheduler;
    private final ArcScanner scanner;
    private final BulkPacer pacer;
    private final ByteSemaphore evaluations = new ByteSemaphore(MAX_EVALUATION_BYTES);

    /** The reads under way, and the recent ones that found large documents, so that many patchers cause one read. */
    private final Map<List<Scan>, DependencyRead> dependencyReads = new HashMap<>();

    private static final class DependencyRead {
        final List<LongConsumer> callbacks = new ArrayList<>(1);
        long byteCount;
    }

    /** A share of {@link #evaluations}. Releasing it again has no effect. */
    private final class Evaluation {
        private long heldBytes;

        Evaluation(long heldBytes) {
            this.heldBytes = heldBytes;
        }

        void release() {
            long releasedBytes = heldBytes;
            heldBytes = 0;
            evaluations.release(releasedBytes);
        }
    }

    WritePacer(Scheduler scheduler, ArcScanner scanner) {
        this.scheduler = scheduler;
        this.scanner = scanner;
        this.pacer = new BulkPacer(scheduler, scanner.getPageActivity(), BYTES_PER_SECOND);
    }

    /** Returns the charge of a write of a restore, which waits here however small it is. */
    static long countRestoreBytes(Request.Write write, int operationCount) {
        return write.countBytes() + WRITE_OVERHEAD_BYTES + (long) OPERATION_OVERHEAD_BYTES * operationCount;
    }

    /**
     * Runs {@code task} in its turn, or {@code onTimeout} if that comes too late for {@code arrival}. Once {@code isObsolete}
     * holds, {@code task} only answers, and runs without a charge, which would delay the next attempt of the same write.
     */
    void submitLargeWrite(
            long byteCount, Arrival arrival, BooleanSupplier isObsolete, Runnable task, Runnable onTimeout) {
        long chargedBytes = byteCount > MAX_SINGLY_CHARGED_BYTES ? 2 * byteCount : byteCount;
        pacer.submitTask(
                Math.min(chargedBytes, MAX_CHARGED_BYTES),
                arrival.getCallStartNanos(),
                isObsolete,
                () -> isExpired(arrival),
                task,
                onTimeout);
    }

    /**
     * The same for a small write that reads {@code byteCount} bytes of documents. No budget of the log sees that cost, so only a
     * few are in progress, also without pages. {@code task} gets the action to run when the write has been answered. Once
     * {@code isExempt} holds, it does not wait for the rate of bytes.
     */
    public void submitLargeEvaluation(
            long byteCount, Arrival arrival, BooleanSupplier isExempt, Consumer<Runnable> task, Runnable onTimeout) {
        evaluations.acquire(byteCount, () -> {
            Evaluation evaluation = new Evaluation(byteCount);
            Runnable onExpired = () -> {
                onTimeout.run();
                evaluation.release();
            };
            if (hasMaxWaitElapsed(arrival.nanos())) {
                onExpired.run();
                return;
            }
            submitLargeWrite(
                    byteCount / READ_BYTES_PER_CHARGED_BYTE,
                    arrival,
                    isExempt,
                    () -> {
                        scheduler.schedule(EVALUATION_TIMEOUT_NANOS, evaluation::release);
                        task.accept(evaluation::release);
                    },
                    onExpired);
        });
    }

    /** Returns whether {@code statements} belong to a large write, whose charge on its arrival covers reading {@code byteCount} bytes. */
    static boolean isEvaluationCharged(List<Statement> statements, long byteCount) {
        long argumentBytes =
                statements.stream().mapToLong(Statement::countArgumentBytes).sum();
        return argumentBytes > Math.max(WriteValidator.MAX_ON_LOOP_BYTES, byteCount / READ_BYTES_PER_CHARGED_BYTE);
    }

    /** Tries to cache what {@code scans} select, and yields a lower bound of its size. */
    public void readDependencies(ArcStateMachine machine, Position root, List<Scan> scans, LongConsumer callback) {
        DependencyRead read = dependencyReads.computeIfAbsent(scans, _ -> new DependencyRead());
        if (read.byteCount > 0) {
            callback.accept(read.byteCount);
            return;
        }
        read.callbacks.add(callback);
        if (read.callbacks.size() == 1) {
            scanner.fillCache(machine, root, scans, byteCount -> finishRead(scans, read, byteCount));
        }
    }

    /** A call may always wait for {@link #MAX_WAIT_NANOS} in total. Beyond that, its client limits the wait of each attempt. */
    private boolean isExpired(Arrival arrival) {
        return hasMaxWaitElapsed(arrival.nanos())
                || (hasMaxWaitElapsed(arrival.getCallStartNanos())
                        && arrival.hasExceededClientMaxWait(scheduler.getNanos()));
    }

    private boolean hasMaxWaitElapsed(long startNanos) {
        return scheduler.getNanos() - startNanos >= MAX_WAIT_NANOS;
    }

    private void finishRead(List<Scan> scans, DependencyRead read, long byteCount) {
        if (byteCount > WorkingSet.MAX_JSON_BYTES) {
            read.byteCount = byteCount;
            scheduler.schedule(LARGE_SIZE_RETENTION_NANOS, () -> dependencyReads.remove(scans));
        } else {
            dependencyReads.remove(scans);
        }
        read.callbacks.forEach(callback -> callback.accept(byteCount));
        read.callbacks.clear();
    }
}
