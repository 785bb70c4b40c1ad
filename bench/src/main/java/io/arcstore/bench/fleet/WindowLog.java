package io.arcstore.bench.fleet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;

/**
 * Appends the latency histograms of a running trial to a file. Windows are aligned to the wall clock, so those of several
 * load generators can be merged. Thread-safe.
 */
public final class WindowLog {
    /** The requests that share a histogram. */
    public enum Category {
        SHOPPER_PAGE,
        SELLER_PAGE,
        TOP_SELLER_PAGE,
        WRITE,
        TOP_SELLER_WRITE,
        QUORUM_FLOOR
    }

    private record Key(long startEpochSeconds, Category category) {}

    private final Path file;
    private final int windowSeconds;
    private final long epochOffsetNanos = MILLISECONDS.toNanos(System.currentTimeMillis()) - System.nanoTime();
    private final Map<Key, WindowCounts> windows = new ConcurrentHashMap<>();

    public WindowLog(Path file, int windowSeconds) {
        this.file = file;
        this.windowSeconds = windowSeconds;
    }

    /** Counts a request that is due at {@code scheduledNanos}, and returns the window that expects its outcome. */
    public WindowCounts recordScheduled(Category category, long scheduledNanos) {
        return windows.compute(new Key(getWindowStart(scheduledNanos), category), (_, existing) -> {
            WindowCounts window = existing == null ? new WindowCounts() : existing;
            window.recordScheduled();
            return window;
        });
    }

    /** Appends the past windows in which every request has an outcome. */
    public void writeCompleteWindows() {
        long currentStart = getWindowStart(System.nanoTime());
        writeWindows((key, window) -> key.startEpochSeconds < currentStart && window.isComplete());
    }

    /** Appends the remaining windows. A request without an outcome counts as an error. */
    public void writeAllWindows() {
        writeWindows((_, _) -> true);
    }

    private void writeWindows(BiPredicate<Key, WindowCounts> isSelected) {
        List<String> lines = new ArrayList<>();
        for (Key key : windows.keySet()) {
            windows.computeIfPresent(key, (_, window) -> {
                if (!isSelected.test(key, window)) {
                    return window;
                }
                lines.add(window.toEntry(key.startEpochSeconds, key.category).toJson());
                return null;
            });
        }
        appendLines(file, lines);
    }

    /** Concurrent trials share {@code file}, and their buffered writes would interleave within a line. */
    private static synchronized void appendLines(Path file, List<String> lines) {
        try {
            Files.write(file, lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot append to --window-log " + file, failure);
        }
    }

    private long getWindowStart(long nanos) {
        return NANOSECONDS.toSeconds(nanos + epochOffsetNanos) / windowSeconds * windowSeconds;
    }
}
