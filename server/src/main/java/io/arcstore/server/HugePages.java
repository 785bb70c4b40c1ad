package io.arcstore.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux to back the heap of ZGC and the compiled code with huge pages, which saves TLB misses. The option of the JVM cannot,
 * because that heap is shared memory. The advice changes no content, and a kernel before 6.1 refuses it. See journal/page-cost.md.
 */
public final class HugePages {
    static final long PAGE_BYTES = 2 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(HugePages.class);
    private static final int MADV_COLLAPSE = 25;

    /** The first pass follows the catch-up after a restart. The later ones find the code that has been compiled since. */
    private static final List<Duration> PASS_DELAYS =
            List.of(Duration.ofSeconds(30), Duration.ofSeconds(45), Duration.ofMinutes(10));

    /** A thread that touches a page waits for its copy, which takes about a millisecond. */
    private static final Duration PAGE_INTERVAL = Duration.ofMillis(10);

    private static final Pattern MAPPING =
            Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) (rwxp 0+ 00:00 0 *|rw-s .* /memfd:java_heap .*)");

    private HugePages() {}

    public static void startCollapsing() {
        Thread.ofPlatform().name("arcstore-huge-pages").daemon().start(HugePages::runPasses);
    }

    /** Returns the address of each aligned huge page within a line of /proc/self/maps, if that is the heap or compiled code. */
    static LongStream listPageAddresses(String mapping) {
        Matcher matcher = MAPPING.matcher(mapping);
        if (!matcher.matches()) {
            return LongStream.empty();
        }
        return LongStream.range(
                        Math.ceilDiv(Long.parseLong(matcher.group(1), 16), PAGE_BYTES),
                        Long.parseLong(matcher.group(2), 16) / PAGE_BYTES)
                .map(pageIndex -> pageIndex * PAGE_BYTES);
    }

    private static void runPasses() {
        try {
            for (Duration delay : PASS_DELAYS) {
                Thread.sleep(delay);
                collapsePages();
            }
        } catch (Throwable failure) {
            LOGGER.debug("The process keeps its small pages", failure);
        }
    }

    @SuppressWarnings("restricted")
    private static void collapsePages() throws Throwable {
        Linker linker = Linker.nativeLinker();
        MethodHandle madvise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
        for (String mapping : Files.readAllLines(Path.of("/proc/self/maps"))) {
            for (long address : listPageAddresses(mapping).toArray()) {
                madvise.invokeExact(address, PAGE_BYTES, MADV_COLLAPSE);
                Thread.sleep(PAGE_INTERVAL);
            }
        }
    }
}
