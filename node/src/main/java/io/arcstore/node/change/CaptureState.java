package io.arcstore.node.change;

import io.arcstore.model.CaptureSettings;
import io.arcstore.model.ChangeConsumers;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.row.Row;
import java.util.List;
import java.util.stream.Stream;

/**
 * The replicated state of the change rows of one arc. The children of a split inherit it.
 *
 * @param settingsTimeMicros the time of the arc when it applied {@code settings}
 * @param expiredSecond the rows before this second count as absent, and each replica deletes them
 * @param oldestSecond a lower bound of the rows and gaps that have not expired, if {@link #hasChanges}
 * @param newestSecond that of the newest row or gap, or 0
 * @param gapSeconds the seconds at whose end changes were lost, ascending. They are no rows, since they concern every root.
 */
public record CaptureState(
        CaptureSettings settings,
        long settingsTimeMicros,
        long expiredSecond,
        long oldestSecond,
        long newestSecond,
        List<Long> gapSeconds) {
    public static final CaptureState INITIAL = new CaptureState(CaptureSettings.NONE, 0, 0, 0, 0, List.of());

    /** A reader that misses a dropped gap gets the later ones. */
    private static final int MAX_GAP_COUNT = 16;

    public boolean hasChanges() {
        return newestSecond != 0 && newestSecond >= expiredSecond;
    }

    public boolean isExpired(Row row) {
        return ChangeRows.isChangeBefore(row.key(), expiredSecond);
    }

    /**
     * Applies a command that the arc logs at {@code timeMicros}.
     *
     * @param confirmedEpoch as in {@link ChangeConsumers#getConfirmedEpoch}
     */
    public CaptureState withSettings(CaptureSettings newSettings, long confirmedEpoch, long timeMicros) {
        if (newSettings.epoch() <= settings.epoch()) {
            return this;
        }
        CaptureState next =
                new CaptureState(newSettings, timeMicros, expiredSecond, oldestSecond, newestSecond, gapSeconds);
        if (!newSettings.isRecording()) {
            return hasChanges() ? next.withExpiry(newestSecond + 1) : next;
        }
        return settings.epoch() < confirmedEpoch ? next.withGap(timeMicros) : next;
    }

    public CaptureState withExpiry(long second) {
        return second <= expiredSecond
                ? this
                : new CaptureState(
                        settings,
                        settingsTimeMicros,
                        second,
                        Math.max(oldestSecond, second),
                        newestSecond,
                        gapSeconds.stream()
                                .filter(gapSecond -> gapSecond >= second)
                                .toList());
    }

    /** Adds a gap in the first second that {@code lastTimeMicros}, the time of the arc, has not resolved. */
    public CaptureState withGap(long lastTimeMicros) {
        long second = Math.max(expiredSecond, (lastTimeMicros + 1) / ChangeRecord.MICROS_PER_SECOND);
        if (!settings.isRecording() || gapSeconds.contains(second)) {
            return this;
        }
        CaptureState next = withChange(second);
        return new CaptureState(
                settings,
                settingsTimeMicros,
                expiredSecond,
                next.oldestSecond,
                next.newestSecond,
                Stream.concat(gapSeconds.stream().skip(gapSeconds.size() / MAX_GAP_COUNT), Stream.of(second))
                        .toList());
    }

    CaptureState withChange(long second) {
        long newOldestSecond = hasChanges() ? Math.min(oldestSecond, second) : second;
        return newOldestSecond == oldestSecond && second <= newestSecond
                ? this
                : new CaptureState(
                        settings,
                        settingsTimeMicros,
                        expiredSecond,
                        newOldestSecond,
                        Math.max(newestSecond, second),
                        gapSeconds);
    }
}
