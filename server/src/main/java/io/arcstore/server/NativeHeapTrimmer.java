package io.arcstore.server;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the free memory of {@code malloc} to the system when the process nears its {@code --memory}. A trim locks each arena, and so
 * stops TLS and the store for tens of milliseconds. The JVM's own option trims at fixed intervals, whatever the need. See journal/page-tail.md.
 */
public final class NativeHeapTrimmer {
    static final int MIN_CHECKS_PER_TRIM = 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(NativeHeapTrimmer.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    private final long thresholdBytes;
    private int checksSinceTrim = MIN_CHECKS_PER_TRIM;

    NativeHeapTrimmer(long memoryBytes) {
        thresholdBytes = memoryBytes - memoryBytes / 32;
    }

    public static void startTrimming(long memoryBytes) {
        Thread.ofPlatform().name("arcstore-trimmer").daemon().start(new NativeHeapTrimmer(memoryBytes)::runChecks);
    }

    /** Counts one check, and returns whether to trim now. */
    boolean checkResidentBytes(long residentBytes) {
        checksSinceTrim = Math.min(MIN_CHECKS_PER_TRIM, checksSinceTrim + 1);
        boolean isDue = residentBytes > thresholdBytes && checksSinceTrim == MIN_CHECKS_PER_TRIM;
        if (isDue) {
            checksSinceTrim = 0;
        }
        return isDue;
    }

    @SuppressWarnings("restricted")
    private void runChecks() {
        try {
            Linker linker = Linker.nativeLinker();
            MethodHandle mallocTrim = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("malloc_trim"), FunctionDescriptor.ofVoid(JAVA_LONG));
            while (true) {
                if (checkResidentBytes(readResidentBytes())) {
                    mallocTrim.invokeExact(0L);
                }
                Thread.sleep(CHECK_INTERVAL);
            }
        } catch (Throwable failure) {
            LOGGER.debug("The process keeps its free native memory", failure);
        }
    }

    /** A process at its limit of open files tries again at the next check. */
    private static long readResidentBytes() {
        try {
            return ProcessCounters.readResidentBytes();
        } catch (IOException _) {
            return 0;
        }
    }
}
