package io.arcstore.server.monitoring;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.LatencyHistogram;
import io.arcstore.protocol.NodeDelays;
import io.arcstore.protocol.RequestClass;
import io.arcstore.server.health.RootNames;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Logs one slow read and one slow write in 5 s, each as a JSON object with its root and its likely cause. It is thread-safe. */
final class SlowRequestLog {
    private static final long SLOW_READ_NANOS = TimeUnit.MICROSECONDS.toNanos(LatencyHistogram.PAGE_BUDGET_MICROS);
    private static final long SLOW_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SLOW_LARGE_REQUEST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Executor nodeLoop;
    private final Supplier<NodeDelays> delaySource;
    private final Consumer<String> output;
    private final Limit readLimit;
    private final Limit writeLimit;

    record SlowRequest(
            boolean isWrite,
            boolean isTransaction,
            @Nullable Position root,
            RequestClass requestClass,
            @Nullable ErrorCode error,
            long durationNanos,
            long queueNanos) {}

    private record Limit(AtomicLong nextLineNanos, LongAdder omittedCount) {}

    /** {@code delaySource} is called on {@code nodeLoop}. */
    SlowRequestLog(Executor nodeLoop, Supplier<NodeDelays> delaySource, long nowNanos) {
        this(nodeLoop, delaySource, nowNanos, LoggerFactory.getLogger(SlowRequestLog.class)::info);
    }

    SlowRequestLog(Executor nodeLoop, Supplier<NodeDelays> delaySource, long nowNanos, Consumer<String> output) {
        this.nodeLoop = nodeLoop;
        this.delaySource = delaySource;
        this.output = output;
        readLimit = new Limit(new AtomicLong(nowNanos), new LongAdder());
        writeLimit = new Limit(new AtomicLong(nowNanos), new LongAdder());
    }

    static boolean isSlow(boolean isWrite, RequestClass requestClass, long durationNanos) {
        return durationNanos
                > (requestClass == RequestClass.LARGE
                        ? SLOW_LARGE_REQUEST_NANOS
                        : isWrite ? SLOW_WRITE_NANOS : SLOW_READ_NANOS);
    }

    void offerRequest(SlowRequest request, long nowNanos) {
        Limit limit = request.isWrite ? writeLimit : readLimit;
        long nextNanos = limit.nextLineNanos.get();
        if (nowNanos - nextNanos < 0 || !limit.nextLineNanos.compareAndSet(nextNanos, nowNanos + INTERVAL_NANOS)) {
            limit.omittedCount.increment();
            return;
        }
        long omittedCount = limit.omittedCount.sumThenReset();
        nodeLoop.execute(() -> output.accept(formatLine(request, delaySource.get(), omittedCount)));
    }

    private static String formatLine(SlowRequest request, NodeDelays delays, long omittedCount) {
        byte[] json = JsonWriter.toBytes(writer -> writer.addString("operation", request.isWrite ? "write" : "read")
                .addString("root", request.root == null ? null : RootNames.findName(request.root))
                .addLong("duration_ms", TimeUnit.NANOSECONDS.toMillis(request.durationNanos))
                .addString("cause", describeCause(request, delays))
                .addString("error", request.error == null ? null : request.error.name())
                .addLong("omitted_count", omittedCount));
        return "Slow request: " + new String(json, StandardCharsets.UTF_8);
    }

    /** Names the first measured delay that explains half of the duration, or else what the path of the request waits for. */
    private static String describeCause(SlowRequest request, NodeDelays delays) {
        long halfMicros = TimeUnit.NANOSECONDS.toMicros(request.durationNanos) / 2;
        if (TimeUnit.NANOSECONDS.toMicros(request.queueNanos) >= halfMicros) {
            return "queue of the node";
        }
        if (delays.loopLagMicros() >= halfMicros) {
            return "pauses of this process";
        }
        if (request.requestClass == RequestClass.LARGE) {
            return "large request or result";
        }
        if (request.queueNanos == RequestMonitor.NOT_QUEUED) {
            return "read of the store";
        }
        if (request.isWrite && delays.syncMicros() >= halfMicros) {
            return "sync of the log";
        }
        return delays.roundTrips().stream()
                .filter(roundTrip -> roundTrip.micros() >= halfMicros)
                .max(Comparator.comparingLong(NodeDelays.RoundTrip::micros))
                .map(roundTrip -> "round trip to " + roundTrip.peerId())
                .orElse(
                        !request.isWrite
                                ? "confirmation, uncommitted write or read of the store"
                                : request.isTransaction ? "locks or other arcs of the transaction" : "lock or commit");
    }
}
