package io.arcstore.bench;

import java.util.Formatter;
import java.util.Locale;

/**
 * The result of a {@link GiantSellerScenario}. Its components, in snake case, are the fields of {@code --json}.
 *
 * @param growthOrders the writes that grew the seller
 * @param otherSplitRootCount the roots other than the top seller that span more than one arc
 */
public record GiantSellerReport(
        Report.Measurement growthOrders,
        Report.Measurement trafficBeforeGrowth,
        Report.Measurement trafficDuringGrowth,
        Report.Measurement trafficAfterGrowth,
        Spread spread,
        long otherSplitRootCount,
        Paging paging,
        Deletion deletion,
        long wrongAnswerCount) {
    /**
     * The seller's partitions and the applied writes, during the traffic after the growth.
     *
     * @param maxSellerWriteShare the largest fraction of the seller's writes that one node applied
     * @param busiestNodeRatio the writes that the busiest node applied, as a multiple of the mean
     */
    public record Spread(
            int pieceCount,
            long stripedPieceCount,
            long nodeCount,
            double maxSellerWriteShare,
            double busiestNodeRatio) {}

    /** The passes of a cursor. {@code lastEpochCount} is the number of placement epochs during the last pass. */
    public record Paging(int passCount, long lastOrderCount, long lastEpochCount, long errorCount) {}

    /** Reads of the last 10 orders: before any delete, after {@code deletedCount} newer ones, and after all orders. All but {@code firstReadsAfter} follow 5 s of such reads. */
    public record Deletion(
            int deletedCount,
            Report.Latency readsBefore,
            Report.Latency firstReadsAfter,
            Report.Latency readsAfter,
            Report.Latency readsWhenEmpty,
            int nodeCountBefore,
            int nodeCountAfter,
            double recursiveDeleteMs,
            long initialDiskBytes,
            long grownDiskBytes,
            long finalDiskBytes) {}

    String toText() {
        var text = new Formatter(Locale.ROOT);
        appendWindows(text);
        ReportText.appendHeader(text, "before growth");
        trafficBeforeGrowth.operations().forEach((name, latency) -> ReportText.appendRow(text, name, latency));
        ReportText.appendHeader(text, "during growth");
        growthOrders.operations().values().forEach(latency -> ReportText.appendRow(text, "top_seller_order", latency));
        trafficDuringGrowth.operations().forEach((name, latency) -> ReportText.appendRow(text, name, latency));
        ReportText.appendHeader(text, "after growth");
        trafficAfterGrowth.operations().forEach((name, latency) -> ReportText.appendRow(text, name, latency));
        ReportText.appendHeader(text, "last 10 orders");
        ReportText.appendRow(text, "none deleted", deletion.readsBefore);
        ReportText.appendRow(text, "just after the deletes", deletion.firstReadsAfter);
        ReportText.appendRow(text, deletion.deletedCount + " deleted", deletion.readsAfter);
        ReportText.appendRow(text, "all deleted", deletion.readsWhenEmpty);
        text.format(
                "%nTop seller:     %d pieces (%d striped) on %d nodes%n",
                spread.pieceCount, spread.stripedPieceCount, spread.nodeCount);
        text.format(
                "Busiest nodes:  %.1f%% of the seller's writes; %.2f times the mean of all writes%n",
                100 * spread.maxSellerWriteShare, spread.busiestNodeRatio);
        text.format(
                "Other roots:    %d split; %.2f nodes per shopper page%n",
                otherSplitRootCount, trafficAfterGrowth.locality().nodesPerRead());
        text.format(
                "Cursor:         %d passes, %d errors; the last read %,d orders across %d epochs%n",
                paging.passCount, paging.errorCount, paging.lastOrderCount, paging.lastEpochCount);
        text.format(
                "Last 10 orders: %d nodes per read before the deletes, %d after%n",
                deletion.nodeCountBefore, deletion.nodeCountAfter);
        text.format(
                "Disk:           %,d MiB before growth, %,d MiB after, %,d MiB after a recursive delete of %.0f ms%n",
                deletion.initialDiskBytes >> 20,
                deletion.grownDiskBytes >> 20,
                deletion.finalDiskBytes >> 20,
                deletion.recursiveDeleteMs);
        text.format("Wrong answers:  %,d%n", wrongAnswerCount);
        return text.toString();
    }

    private void appendWindows(Formatter text) {
        text.format(
                "%n%-16s %14s %17s %17s%n", "p99 ms in window", "shopper_page", "top_seller_page", "top_seller_order");
        for (int index = 0; index < growthOrders.windows().size(); index++) {
            Report.Window window = trafficDuringGrowth.windows().get(index);
            text.format(
                    "%-16s %14.2f %17.2f %17.2f%n",
                    window.startSeconds() + " s",
                    window.shopperPage().p99Ms(),
                    window.topSellerPage().p99Ms(),
                    growthOrders.windows().get(index).write().p99Ms());
        }
    }
}
