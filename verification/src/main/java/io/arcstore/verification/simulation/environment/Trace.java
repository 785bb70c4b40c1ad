package io.arcstore.verification.simulation.environment;

import java.util.Arrays;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A hash of everything that happened in a run and, on request, a readable line for each event. */
public final class Trace {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final Pattern ARRAY_IDENTITY = Pattern.compile("\\[B@\\p{XDigit}+");

    private final EventQueue events;
    private final @Nullable Consumer<String> output;
    private long hash;

    Trace(EventQueue events, @Nullable Consumer<String> output) {
        this.events = events;
        this.output = output;
    }

    public long getHash() {
        return hash;
    }

    /** Records a rare event, such as a fault. {@code description} must be equal in every JVM. */
    public void recordEvent(String subject, String description) {
        record(subject, description.hashCode(), () -> description);
    }

    /** Records the delivery of {@code bytes}. {@code description} is computed only for a readable trace. */
    public void recordMessage(String subject, byte[] bytes, Supplier<String> description) {
        record(subject, Arrays.hashCode(bytes), description);
    }

    private void record(String subject, int contentHash, Supplier<String> description) {
        hash = (Long.rotateLeft(hash, 23) + events.getNanos() + 31L * subject.hashCode() + contentHash)
                * HASH_MULTIPLIER;
        if (output != null) {
            String text = ARRAY_IDENTITY.matcher(description.get()).replaceAll("bytes");
            output.accept(String.format(Locale.ROOT, "%.6f %s %s", events.getNanos() / 1e9, subject, text));
        }
    }
}
