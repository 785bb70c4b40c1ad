package io.arcstore.cli.admin;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;

/** Turns samples of the migration backlog into a progress bar with an estimate of the time remaining. */
final class BacklogProgress {
    private static final int BAR_WIDTH = 30;
    /** The rate is that of the last samples, so that the estimate follows a change of the rate limit. */
    private static final int MAX_SAMPLES = 30;

    private final Deque<Sample> samples = new ArrayDeque<>();
    private long peakRecords;

    /** Adds a sample and returns the line to show. */
    String addSample(long nanos, long backlogRecords) {
        if (backlogRecords > peakRecords) {
            peakRecords = backlogRecords;
            samples.clear();
        } else if (samples.size() == MAX_SAMPLES) {
            samples.removeFirst();
        }
        samples.addLast(new Sample(nanos, backlogRecords));
        double completedShare = peakRecords == 0 ? 1 : 1 - (double) backlogRecords / peakRecords;
        int filledWidth = (int) (completedShare * BAR_WIDTH);
        return String.format(
                Locale.ROOT,
                "[%s%s] %3d%%  records left: %,d%s",
                "#".repeat(filledWidth),
                ".".repeat(BAR_WIDTH - filledWidth),
                (int) (completedShare * 100),
                backlogRecords,
                formatTimeRemaining());
    }

    /** Returns the line for a backlog of which only a lower bound is known, which says nothing about the progress. */
    String formatLowerBound(long backlogRecords) {
        samples.clear();
        return String.format(
                Locale.ROOT, "[%s]   ?%%  records left: unknown, at least %,d", "?".repeat(BAR_WIDTH), backlogRecords);
    }

    private String formatTimeRemaining() {
        Sample first = samples.getFirst();
        Sample last = samples.getLast();
        long completedRecords = first.records() - last.records();
        if (completedRecords <= 0 || last.records() == 0) {
            return "";
        }
        double seconds = (last.nanos() - first.nanos()) / 1e9 * last.records() / completedRecords;
        Duration remaining = Duration.ofSeconds((long) Math.ceil(seconds));
        return String.format(
                Locale.ROOT,
                ", %d:%02d:%02d remaining",
                remaining.toHours(),
                remaining.toMinutesPart(),
                remaining.toSecondsPart());
    }

    private record Sample(long nanos, long records) {}
}
