package io.arcstore.verification.faults;

import java.io.PrintStream;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** The thread-safe event log, counters and violations of one run. */
final class Findings {
    private static final int MAX_LOGGED_VIOLATIONS = 20;

    private final PrintStream output;
    private final long startNanos = System.nanoTime();
    private final Map<String, LongAdder> counters = new ConcurrentSkipListMap<>();
    private final Map<Promise, Long> evidenceCounts = new ConcurrentHashMap<>();
    private final Map<Promise, Long> violationCounts = new ConcurrentHashMap<>();
    private final List<String> loggedViolations = new CopyOnWriteArrayList<>();

    /** A promise without evidence has not passed. */
    enum Verdict {
        PASSED,
        VIOLATED,
        UNTESTED
    }

    Findings(PrintStream output) {
        this.output = output;
    }

    /** Returns the time on the clock that the event log and the histories share. */
    long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    void logEvent(String message) {
        output.printf(Locale.ROOT, "%tT.%<tL %9.3f %s%n", System.currentTimeMillis(), getElapsedNanos() / 1e9, message);
    }

    void recordFault(Fault fault, List<String> nodeIds) {
        incrementCount("faults " + fault);
        logEvent(nodeIds.isEmpty() ? fault.toString() : fault + " " + nodeIds);
    }

    void addCount(String counter, long amount) {
        counters.computeIfAbsent(counter, _ -> new LongAdder()).add(amount);
    }

    void incrementCount(String counter) {
        addCount(counter, 1);
    }

    /** Returns the outcomes of the routed calls so far. */
    String formatProgress() {
        return counters.entrySet().stream()
                .filter(counter -> counter.getKey().matches("(reads|writes|transactions) .*"))
                .toList()
                .toString();
    }

    void addEvidence(Promise promise, long count) {
        evidenceCounts.merge(promise, count, Long::sum);
    }

    void addViolation(Promise promise, String description) {
        if (violationCounts.merge(promise, 1L, Long::sum) <= MAX_LOGGED_VIOLATIONS) {
            String violation = "VIOLATION of " + promise.getLabel() + ": " + description;
            loggedViolations.add(violation);
            logEvent(violation);
        }
    }

    /** Returns the first violations of each promise, in the order of the event log. */
    List<String> listViolations() {
        return List.copyOf(loggedViolations);
    }

    /** Counts one partition of evidence if {@code isKept}, and otherwise one violation. */
    void checkPromise(Promise promise, boolean isKept, Supplier<String> violationDescription) {
        if (isKept) {
            addEvidence(promise, 1);
        } else {
            addViolation(promise, violationDescription.get());
        }
    }

    Verdict getVerdict(Promise promise) {
        if (violationCounts.containsKey(promise)) {
            return Verdict.VIOLATED;
        }
        return evidenceCounts.getOrDefault(promise, 0L) > 0 ? Verdict.PASSED : Verdict.UNTESTED;
    }

    /** Prints the counters and the verdicts of {@code promises}, and returns the exit code of the run. */
    int printReport(Collection<Promise> promises) {
        counters.forEach((name, count) -> output.printf(Locale.ROOT, "%,14d  %s%n", count.sum(), name));
        for (Promise promise : promises) {
            output.printf(
                    Locale.ROOT,
                    "%-15s %-9s %d violations; %,d %s%n",
                    promise.getLabel(),
                    getVerdict(promise),
                    violationCounts.getOrDefault(promise, 0L),
                    evidenceCounts.getOrDefault(promise, 0L),
                    promise.getEvidenceDescription());
        }
        return violationCounts.isEmpty() ? 0 : 1;
    }
}
