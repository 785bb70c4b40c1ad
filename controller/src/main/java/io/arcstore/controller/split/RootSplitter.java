package io.arcstore.controller.split;

import io.arcstore.model.Position;
import io.arcstore.model.Usage;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.ControllerResponse.HotRoot;
import io.arcstore.protocol.ControllerResponse.LargeRoot;
import io.arcstore.protocol.Scheduler;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the splits inside roots during one term of the controller. Nothing here is durable: the next leader
 * measures again.
 */
public final class RootSplitter {
    /** How often {@link #sampleArcs} is called. */
    public static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final HotRootDetector hotRoots;
    private final LargeRootDetector largeRoots;
    private @Nullable LoadSummary summary;

    /** {@code proposalConsumer} may drop a proposal, which is made again for as long as its cause remains. */
    public RootSplitter(Scheduler scheduler, NodeCaller caller, Consumer<SplitProposal> proposalConsumer) {
        hotRoots = new HotRootDetector(scheduler, caller, proposalConsumer);
        largeRoots = new LargeRootDetector(scheduler, caller, proposalConsumer);
    }

    public void sampleArcs(LoadSummary newSummary) {
        summary = newSummary;
        hotRoots.sampleArcs(newSummary);
        largeRoots.sampleArcs(newSummary);
    }

    /** Scans an arc and proposes to cut its largest root into equal partitions. It does nothing during another scan. */
    void proposeEqualPartitions(ArcReport report, int partitionCount, Consumer<SplitProposal> proposalConsumer) {
        largeRoots.requestScan(
                report,
                statistics -> LargeRootDetector.createProposal(statistics, partitionCount)
                        .ifPresent(proposalConsumer));
    }

    public ControllerResponse.RootRanking rankRoots() {
        LoadSummary current = summary;
        if (current == null) {
            return ControllerResponse.RootRanking.EMPTY;
        }
        Map<Position, Double> rates = hotRoots.getRates();
        Map<Position, Usage> sizes = largeRoots.estimateSizes(current);
        current.partitionsByRoot.forEach((root, partitions) -> {
            rates.put(root, LoadSummary.sumWrites(partitions));
            sizes.put(root, LoadSummary.sumUsage(partitions));
        });
        return new ControllerResponse.RootRanking(
                selectTop(rates, rate -> rate, HotRoot::new),
                selectTop(sizes, usage -> (double) usage.byteCount(), LargeRoot::new));
    }

    private static <V, R> List<R> selectTop(
            Map<Position, V> values, ToDoubleFunction<V> score, BiFunction<Position, V, R> factory) {
        return values.entrySet().stream()
                .filter(entry -> score.applyAsDouble(entry.getValue()) >= 1)
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingDouble(score).reversed()))
                .limit(LoadSummary.CANDIDATE_COUNT)
                .map(entry -> factory.apply(entry.getKey(), entry.getValue()))
                .toList();
    }
}
