package io.arcstore.cli.console;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts a duration such as {@code 90s}, {@code 30m}, {@code 1h30m} or {@code 7d}. */
public final class DurationText implements ITypeConverter<Duration> {
    private static final Pattern DURATION =
            Pattern.compile("(?=.)(?:([0-9]{1,9})d)?(?:([0-9]{1,9})h)?(?:([0-9]{1,9})m)?(?:([0-9]{1,9})s)?");
    private static final ChronoUnit[] UNITS = {ChronoUnit.DAYS, ChronoUnit.HOURS, ChronoUnit.MINUTES, ChronoUnit.SECONDS
    };

    @Override
    public Duration convert(String text) {
        Matcher matcher = DURATION.matcher(text.toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new TypeConversionException("'" + text + "' is not a duration such as 90s, 30m, 1h30m or 7d");
        }
        Duration duration = Duration.ZERO;
        for (int index = 0; index < UNITS.length; index++) {
            String count = matcher.group(index + 1);
            duration = duration.plus(count == null ? 0 : Long.parseLong(count), UNITS[index]);
        }
        return duration;
    }

    /** Returns a text that {@link #convert} accepts, without the fraction of a second. */
    public static String formatDuration(Duration duration) {
        long[] counts = {
            duration.toDaysPart(), duration.toHoursPart(), duration.toMinutesPart(), duration.toSecondsPart()
        };
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < counts.length; index++) {
            if (counts[index] != 0) {
                text.append(counts[index]).append("dhms".charAt(index));
            }
        }
        return text.isEmpty() ? "0s" : text.toString();
    }
}
