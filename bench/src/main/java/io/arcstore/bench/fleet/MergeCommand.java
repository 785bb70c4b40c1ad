package io.arcstore.bench.fleet;

import io.arcstore.bench.fleet.WindowLog.Category;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.core.JacksonException;

/** {@code arcstore bench merge}. */
@Command(
        name = "merge",
        mixinStandardHelpOptions = true,
        description = "Prints the latency percentiles over the --window-log files of several load generators.")
public final class MergeCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The window logs.")
    private List<Path> files = new ArrayList<>();

    @Option(names = "--from", paramLabel = "TIME", description = "Omit windows that start earlier. ISO 8601, in UTC.")
    private Instant startTime = Instant.MIN;

    @Option(names = "--until", paramLabel = "TIME", description = "Omit windows that start at this time or later.")
    private Instant endTime = Instant.MAX;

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
        List<WindowEntry> entries = new ArrayList<>();
        for (Path file : files) {
            try {
                Files.readAllLines(file).forEach(line -> entries.add(WindowEntry.parseJson(line)));
            } catch (IOException | JacksonException failure) {
                throw new ParameterException(spec.commandLine(), file + " is not a readable window log: " + failure);
            }
        }
        entries.removeIf(entry -> entry.startEpochSeconds() < startTime.getEpochSecond()
                || entry.startEpochSeconds() >= endTime.getEpochSecond());
        return entries;
    }

    private static <K> Map<K, List<WindowEntry>> groupEntries(List<WindowEntry> entries, Function<WindowEntry, K> key) {
        return entries.stream().collect(Collectors.groupingBy(key, TreeMap::new, Collectors.toList()));
    }
}
