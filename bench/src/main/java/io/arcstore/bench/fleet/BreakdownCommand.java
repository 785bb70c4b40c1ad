package io.arcstore.bench.fleet;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code arcstore bench breakdown}. */
@Command(
        name = "breakdown",
        mixinStandardHelpOptions = true,
        description = "Prints the rate of each counter of 'bench sample' over several machines. Times become cores.")
public final class BreakdownCommand implements Callable<Integer> {
    private record MachineRate(Path file, double perSecond) {}

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Mixin
    private JsonLogs logs = new JsonLogs();

    @Override
    public Integer call() {
        Map<Path, List<MachineSample>> samples = logs.readEntries(
                MachineSample.class, sample -> Instant.ofEpochMilli(sample.startEpochMillis()), "output of 'sample'");
        samples.values().removeIf(List::isEmpty);
        PrintWriter output = spec.commandLine().getOut();
        output.printf("%-36s %14s %14s %14s %14s %s%n", "counter", "mean", "p50", "p90", "max", "max_file");
        samples.values().stream()
                .flatMap(List::stream)
                .flatMap(sample -> sample.increases().keySet().stream())
                .distinct()
                .sorted()
                .forEach(name -> printCounter(name, samples, output));
        output.flush();
        return 0;
    }

    private static void printCounter(String name, Map<Path, List<MachineSample>> samples, PrintWriter output) {
        List<MachineRate> rates = samples.entrySet().stream()
                .map(machine -> new MachineRate(machine.getKey(), computeRate(name, machine.getValue())))
                .sorted(Comparator.comparingDouble(MachineRate::perSecond))
                .toList();
        output.printf(
                Locale.ROOT,
                "%-36s %14.3f %14.3f %14.3f %14.3f %s%n",
                name,
                rates.stream().mapToDouble(MachineRate::perSecond).sum() / rates.size(),
                getPercentile(rates, 50),
                getPercentile(rates, 90),
                rates.getLast().perSecond(),
                rates.getLast().file());
    }

    private static double computeRate(String name, List<MachineSample> samples) {
        double increase = samples.stream()
                .mapToDouble(sample -> sample.increases().getOrDefault(name, 0.0))
                .sum();
        return increase
                * 1e3
                / samples.stream().mapToLong(MachineSample::durationMillis).sum();
    }

    private static double getPercentile(List<MachineRate> sortedRates, int percent) {
        return sortedRates
                .get(Math.ceilDiv(sortedRates.size() * percent, 100) - 1)
                .perSecond();
    }
}
