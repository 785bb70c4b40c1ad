package io.arcstore.bench;

import io.arcstore.bench.Report.Latency;
import java.util.Formatter;
import java.util.Locale;

/** Renders a report as tables. */
final class ReportText {
    private ReportText() {}

    static String format(Report report) {
        var text = new Formatter(Locale.ROOT);
        Report.Measurement measurement = report.measurement();
        text.format(
                "%s, %,d shoppers, seed %d, rate %,d%n",
                report.system(), report.shopperCount(), report.seed(), measurement.rate());
        appendHeader(text, "operation");
        measurement.operations().forEach((name, latency) -> appendRow(text, name, latency));
        appendHeader(text, "window");
        for (Report.Window window : measurement.windows()) {
            appendRow(text, window.startSeconds() + " s shopper_page", window.shopperPage());
            appendRow(text, window.startSeconds() + " s seller_page", window.sellerPage());
            appendRow(text, window.startSeconds() + " s top_seller_page", window.topSellerPage());
            appendRow(text, window.startSeconds() + " s top_seller_write", window.topSellerWrite());
            appendRow(text, window.startSeconds() + " s other_write", window.otherWrite());
        }
        appendSummary(text, report);
        return text.toString();
    }

    static void appendHeader(Formatter text, String title) {
        text.format(
                "%n%-24s %12s %9s %9s %9s %9s %9s%n",
                title, "count", "errors", "p50 ms", "p99 ms", "p99.9 ms", "max ms");
    }

    static void appendRow(Formatter text, String label, Latency latency) {
        if (latency.count() > 0) {
            text.format(
                    "%-24s %,12d %,9d %9.2f %9.2f %9.2f %9.2f%n",
                    label,
                    latency.count(),
                    latency.errorCount(),
                    latency.p50Ms(),
                    latency.p99Ms(),
                    latency.p999Ms(),
                    latency.maxMs());
        }
    }

    private static void appendSummary(Formatter text, Report report) {
        Report.Measurement measurement = report.measurement();
        Report.Usage usage = measurement.usage();
        text.format(
                "%nThroughput:     %,.0f pages/s, %,.0f writes/s%n", usage.pagesPerSecond(), usage.writesPerSecond());
        text.format(
                "Page p99:       %.2f ms, %.2f ms in the worst window%n",
                measurement.pageP99Ms(), measurement.worstWindowPageP99Ms());
        text.format(
                "Write p99:      %.2f ms for the top seller, %.2f ms for the other writes%n",
                measurement.topSellerWriteP99Ms(), measurement.otherWriteP99Ms());
        text.format(
                "Nodes per read: %.2f for shoppers, %.2f for sellers%n",
                measurement.locality().nodesPerRead(), measurement.locality().nodesPerSellerRead());
        if (usage.serverCpuCores() == null) {
            text.format("Server CPU:     unknown%n");
        } else {
            text.format(
                    "Server CPU:     %.2f cores; %,.0f pages and %,.0f writes per CPU-second%n",
                    usage.serverCpuCores(), usage.pagesPerServerCpuSecond(), usage.writesPerServerCpuSecond());
        }
        text.format(
                "Load generator: %.2f cores; p99 send delay %.2f ms%n",
                usage.clientCpuCores(), measurement.sendDelayP99Ms());
        if (measurement.electionCount() != null) {
            text.format("Elections:      %,d%n", measurement.electionCount());
        }
        text.format("Errors:         %,d%n", measurement.errorCount());
        text.format(
                "Wrong answers:  %,d; %,d roots read back%n", report.wrongAnswerCount(), report.verifiedRootCount());
        if (report.maxRate() != null) {
            text.format(
                    "Maximum rate:   %,d, after %d trials%n",
                    report.maxRate(), report.searchSteps().size());
        }
    }
}
