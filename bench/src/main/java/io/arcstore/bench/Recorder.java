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
    /** The latencies of one period, by groups of operations that overlap. */
    static final class Period {
        final Latencies shopperPages = new Latencies();
        final Latencies sellerPages = new Latencies();
        final Latencies topSellerPages = new Latencies();
        final Latencies writes = new Latencies();
        final Latencies topSellerWrites = new Latencies();
        final Latencies otherWrites = new Latencies();

        private List<Latencies> getGroups(Operation operation) {
            return switch (operation) {
                case SHOPPER_PAGE -> List.of(shopperPages);
                case SELLER_PAGE -> List.of(sellerPages);
                case TOP_SELLER_PAGE -> List.of(sellerPages, topSellerPages);
                case TOP_SELLER_ORDER -> List.of(writes, topSellerWrites);
                case NEW_ORDER, CART_PUT, CART_DELETE, PROFILE_PATCH, CHECKOUT -> List.of(writes, otherWrites);
            };
        }
    }

    final LongAdder completedPageCount = new LongAdder();
    final LongAdder completedWriteCount = new LongAdder();
    final LongAdder failedCount = new LongAdder();
    final Period total = new Period();
    /** From the scheduled time to the send. It is part of every latency, and shows an overloaded generator. */
    final Latencies sendDelays = new Latencies();

    private final int windowSeconds;
    private final List<Period> windows;
    private final Map<Operation, Latencies> operations = new EnumMap<>(Operation.class);
    private final LongAdder shopperPageNodeCount = new LongAdder();
    private final LongAdder sellerPageNodeCount = new LongAdder();
    private final LongAdder shopperPagesOverTwoNodesCount = new LongAdder();

    Recorder(int durationSeconds, int windowSeconds) {
        this.windowSeconds = windowSeconds;
        this.windows = Stream.generate(Period::new)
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
        getWindow(offsetNanos).getGroups(operation).forEach(Latencies::recordScheduled);
        total.getGroups(operation).forEach(Latencies::recordScheduled);
        getLatencies(operation).recordScheduled();
    }

    void recordSuccess(Operation operation, long offsetNanos, long latencyNanos, int nodeCount) {
        (operation.isWrite() ? completedWriteCount : completedPageCount).increment();
        if (offsetNanos < 0) {
            return;
        }
        getWindow(offsetNanos).getGroups(operation).forEach(group -> group.recordSuccess(latencyNanos));
        total.getGroups(operation).forEach(group -> group.recordSuccess(latencyNanos));
        getLatencies(operation).recordSuccess(latencyNanos);
        if (operation == Operation.SHOPPER_PAGE) {
            shopperPageNodeCount.add(nodeCount);
            shopperPagesOverTwoNodesCount.add(nodeCount > 2 ? 1 : 0);
        } else if (!operation.isWrite()) {
            sellerPageNodeCount.add(nodeCount);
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
                        windows.get(index).writes.summarize(),
                        windows.get(index).topSellerWrites.summarize(),
                        windows.get(index).otherWrites.summarize()))
                .toList();
    }

    Report.Locality summarizeLocality() {
        long shopperPageCount = getLatencies(Operation.SHOPPER_PAGE).summarize().getSuccessCount();
        long sellerPageCount = total.sellerPages.summarize().getSuccessCount();
        return new Report.Locality(
                shopperPageNodeCount.doubleValue() / Math.max(1, shopperPageCount),
                sellerPageNodeCount.doubleValue() / Math.max(1, sellerPageCount),
                shopperPagesOverTwoNodesCount.doubleValue() / Math.max(1, shopperPageCount));
    }

    private Period getWindow(long offsetNanos) {
        return windows.get((int) (TimeUnit.NANOSECONDS.toSeconds(offsetNanos) / windowSeconds));
    }
}
