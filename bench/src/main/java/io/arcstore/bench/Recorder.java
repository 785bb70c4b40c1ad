package io.arcstore.bench;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The counters and latencies of one trial. A request belongs to the window of its scheduled time, which is given as
 * an offset from the end of the warm-up; requests with a negative offset count only as completions. Thread-safe.
 */
final class Recorder {
    private record Window(Latencies shopperPages, Latencies sellerPages, Latencies topSellerPages, Latencies writes) {
        Latencies getLatencies(Operation operation) {
            if (operation.isWrite()) {
                return writes;
            }
            return operation == Operation.SHOPPER_PAGE ? shopperPages : sellerPages;
        }
    }

    final LongAdder completedPageCount = new LongAdder();
    final LongAdder completedWriteCount = new LongAdder();
    final LongAdder failedCount = new LongAdder();
    final Latencies writes = new Latencies();
    final Latencies sellerPages = new Latencies();
    /** From the scheduled time to the send. It is part of every latency, and shows an overloaded generator. */
    final Latencies sendDelays = new Latencies();

    private final int windowSeconds;
    private final List<Window> windows;
    private final Map<Operation, Latencies> operations = new EnumMap<>(Operation.class);
    private final LongAdder shopperPageNodeCount = new LongAdder();
    private final LongAdder sellerPageNodeCount = new LongAdder();
    private final LongAdder shopperPagesOverTwoNodesCount = new LongAdder();

    Recorder(int durationSeconds, int windowSeconds) {
        this.windowSeconds = windowSeconds;
        this.windows = Stream.generate(
                        () -> new Window(new Latencies(), new Latencies(), new Latencies(), new Latencies()))
                .limit(Math.ceilDiv(durationSeconds, windowSeconds))
                .toList();
        for (Operation operation : Operation.values()) {
            operations.put(operation, new Latencies());
        }
    }

    void recordScheduled(Operation operation, long offsetNanos, long sendDelayNanos) {
        if (offsetNanos < 0) {
            return;
        }
        sendDelays.recordScheduled();
        sendDelays.recordSuccess(sendDelayNanos);
        getWindow(offsetNanos).getLatencies(operation).recordScheduled();
        if (operation == Operation.TOP_SELLER_PAGE) {
            getWindow(offsetNanos).topSellerPages.recordScheduled();
        }
        getLatencies(operation).recordScheduled();
        if (operation.isWrite()) {
            writes.recordScheduled();
        } else if (operation != Operation.SHOPPER_PAGE) {
            sellerPages.recordScheduled();
        }
    }

    void recordSuccess(Operation operation, long offsetNanos, long latencyNanos, int nodeCount) {
        (operation.isWrite() ? completedWriteCount : completedPageCount).increment();
        if (offsetNanos < 0) {
            return;
        }
        getWindow(offsetNanos).getLatencies(operation).recordSuccess(latencyNanos);
        if (operation == Operation.TOP_SELLER_PAGE) {
            getWindow(offsetNanos).topSellerPages.recordSuccess(latencyNanos);
        }
        getLatencies(operation).recordSuccess(latencyNanos);
        if (operation.isWrite()) {
            writes.recordSuccess(latencyNanos);
        } else if (operation != Operation.SHOPPER_PAGE) {
            sellerPages.recordSuccess(latencyNanos);
            sellerPageNodeCount.add(nodeCount);
        } else {
            shopperPageNodeCount.add(nodeCount);
            shopperPagesOverTwoNodesCount.add(nodeCount > 2 ? 1 : 0);
        }
    }

    Latencies getLatencies(Operation operation) {
        return Objects.requireNonNull(operations.get(operation));
    }

    Map<String, Report.Latency> summarizeOperations() {
        var summaries = new LinkedHashMap<String, Report.Latency>();
        operations.forEach((operation, latencies) ->
                summaries.put(operation.name().toLowerCase(Locale.ROOT), latencies.summarize()));
        return summaries;
    }

    List<Report.Window> summarizeWindows() {
        return IntStream.range(0, windows.size())
                .mapToObj(index -> new Report.Window(
                        index * windowSeconds,
                        windows.get(index).shopperPages.summarize(),
                        windows.get(index).sellerPages.summarize(),
                        windows.get(index).topSellerPages.summarize(),
                        windows.get(index).writes.summarize()))
                .toList();
    }

    Report.Locality summarizeLocality() {
        long shopperPageCount = getLatencies(Operation.SHOPPER_PAGE).summarize().getSuccessCount();
        long sellerPageCount = sellerPages.summarize().getSuccessCount();
        return new Report.Locality(
                shopperPageNodeCount.doubleValue() / Math.max(1, shopperPageCount),
                sellerPageNodeCount.doubleValue() / Math.max(1, sellerPageCount),
                shopperPagesOverTwoNodesCount.doubleValue() / Math.max(1, shopperPageCount));
    }

    private Window getWindow(long offsetNanos) {
        return windows.get((int) (TimeUnit.NANOSECONDS.toSeconds(offsetNanos) / windowSeconds));
    }
}
