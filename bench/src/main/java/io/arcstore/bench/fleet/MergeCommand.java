package io.arcstore.bench.fleet;

import io.arcstore.bench.fleet.WindowLog.Category;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code arcstore bench merge}. */
@Command(
        name = "merge",
        mixinStandardHelpOptions = true,
        description = "Prints the latency percentiles over the --window-log files of several load generators.")
public final class MergeCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Mixin
    private JsonLogs logs = new JsonLogs();

    @Override
    public Integer call() {
        PrintWriter output = spec.commandLine().getOut();
        output.printf("%-17s %-20s %s%n", "category", "window", WindowSummary.HEADER);
        groupEntries(readEntries(), WindowEntry::category)
                .forEach((category, entries) -> printCategory(category, entries, output));
        output.flush();
        return 0;
    }

    private static void printCategory(Category category, List<WindowEntry> entries, PrintWriter output) {
        String name = category.name().toLowerCase(Locale.ROOT);
        double worstP99Millis = 0;
        for (var window : groupEntries(entries, WindowEntry::startEpochSeconds).entrySet()) {
            WindowSummary summary = WindowSummary.mergeEntries(window.getValue());
            worstP99Millis = Math.max(worstP99Millis, summary.getPercentileMillis(99));
            output.printf("%-17s %-20s %s%n", name, Instant.ofEpochSecond(window.getKey()), summary.formatRow());
        }
        output.printf(
                "%-17s %-20s %s%n",
                name, "all", WindowSummary.mergeEntries(entries).formatRow());
        output.printf(Locale.ROOT, "%-17s %-20s %32.2f%n", name, "worst", worstP99Millis);
    }

    private List<WindowEntry> readEntries() {
        return logs
                .readEntries(WindowEntry.class, entry -> Instant.ofEpochSecond(entry.startEpochSeconds()), "window log")
                .values()
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private static <K> Map<K, List<WindowEntry>> groupEntries(List<WindowEntry> entries, Function<WindowEntry, K> key) {
        return entries.stream().collect(Collectors.groupingBy(key, TreeMap::new, Collectors.toList()));
    }
}
