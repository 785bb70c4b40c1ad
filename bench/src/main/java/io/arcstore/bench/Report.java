package io.arcstore.bench;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * The result of a run. Its components, in snake case, are the fields of {@code --json}.
 *
 * @param measurement the only trial; after a rate search, the fastest within budget or else the last
 * @param wrongAnswerCount over all phases, warm-up and final pass included
 * @param maxRate the result of a rate search; 0 if no rate was within budget
 */
public record Report(
        int formatVersion,
        String system,
        long seed,
        int shopperCount,
        long wrongAnswerCount,
        long verifiedRootCount,
        @Nullable Integer maxRate,
        @JsonUnwrapped Measurement measurement,
        List<SearchStep> searchSteps) {
    static final int FORMAT_VERSION = 1;

    /** Percentiles over {@code count} scheduled requests, in which an error counts as 60 s. */
    public record Latency(long count, long errorCount, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
        @JsonIgnore
        public long getSuccessCount() {
            return count - errorCount;
        }
    }

    /** The requests that were scheduled in one window of the measurement. {@code sellerPage} and {@code write} include the top seller. */
    public record Window(
            int startSeconds,
            Latency shopperPage,
            Latency sellerPage,
            Latency topSellerPage,
            Latency write,
            Latency topSellerWrite,
            Latency otherWrite) {}

    /** Mean nodes per successful page, and the fraction of shopper pages that contacted more than two. */
    public record Locality(double nodesPerRead, double nodesPerSellerRead, double readsOverTwoNodesFraction) {}

    /** Successful requests and CPU time during the measurement. Server figures are null where CPU time is unknown. */
    public record Usage(
            double pagesPerSecond,
            double writesPerSecond,
            @Nullable Double pagesPerServerCpuSecond,
            @Nullable Double writesPerServerCpuSecond,
            @Nullable Double serverCpuCores,
            double clientCpuCores,
            @Nullable Double diskReadsPerPage,
            @Nullable Double diskReadBytesPerPage) {}

    /** One trial of a rate search. */
    public record SearchStep(
            int rate,
            boolean isWithinBudget,
            double pageP99Ms,
            double writeP99Ms,
            long errorCount,
            @JsonUnwrapped Usage usage) {}

    /** One trial at {@code rate}. "Page" means a shopper's page, except in {@link Usage}, which counts all pages. */
    public record Measurement(
            int rate,
            long startEpochMs,
            @JsonUnwrapped Usage usage,
            double pageP99Ms,
            double worstWindowPageP99Ms,
            double sellerPageP99Ms,
            double worstWindowSellerPageP99Ms,
            double writeP99Ms,
            double topSellerWriteP99Ms,
            double otherWriteP99Ms,
            double sendDelayP99Ms,
            long errorCount,
            @Nullable Long electionCount,
            @JsonUnwrapped Locality locality,
            Map<String, Latency> operations,
            List<Window> windows) {

        static Measurement summarize(
                int rate, long startEpochMs, Usage usage, @Nullable Long electionCount, Recorder recorder) {
            Map<String, Latency> operations = recorder.summarizeOperations();
            List<Window> windows = recorder.summarizeWindows();
            return new Measurement(
                    rate,
                    startEpochMs,
                    usage,
                    recorder.getLatencies(Operation.SHOPPER_PAGE).summarize().p99Ms,
                    getWorstP99Ms(windows, Window::shopperPage),
                    recorder.total.sellerPages.summarize().p99Ms,
                    getWorstP99Ms(windows, Window::sellerPage),
                    recorder.total.writes.summarize().p99Ms,
                    recorder.total.topSellerWrites.summarize().p99Ms,
                    recorder.total.otherWrites.summarize().p99Ms,
                    recorder.sendDelays.summarize().p99Ms,
                    operations.values().stream().mapToLong(Latency::errorCount).sum(),
                    electionCount,
                    recorder.summarizeLocality(),
                    operations,
                    windows);
        }

        private static double getWorstP99Ms(List<Window> windows, Function<Window, Latency> selector) {
            return windows.stream()
                    .map(selector)
                    .mapToDouble(Latency::p99Ms)
                    .max()
                    .orElseThrow();
        }
    }

    public String toJson() {
        return toJson(this);
    }

    static String toJson(Object report) {
        return JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .build()
                .writeValueAsString(report);
    }

    /** Returns the tables that {@code arcstore bench} prints, ending in a line separator. */
    public String toText() {
        return ReportText.format(this);
    }
}
