package io.arcstore.server.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Derives a limit of accepted connections from {@code RLIMIT_NOFILE}, which the JVM has raised to its hard limit. */
public final class DescriptorLimit {
    private static final Path PROCESS_LIMITS = Path.of("/proc/self/limits");
    private static final Pattern OPEN_FILES = Pattern.compile("Max open files +(\\d+)");

    private DescriptorLimit() {}

    /** Returns {@code connectionCount}, or less if that is necessary to leave half of the descriptors to files and to connections between nodes. */
    public static int limitConnectionCount(int connectionCount) {
        try {
            return OPEN_FILES
                    .matcher(Files.readString(PROCESS_LIMITS))
                    .results()
                    .map(match -> (int) Math.min(connectionCount, Long.parseLong(match.group(1)) / 2))
                    .findFirst()
                    .orElseThrow();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
