package io.arcstore.client;

import io.arcstore.protocol.wire.Frames;
import io.arcstore.routing.SplitRehearsal;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Derives the codecs of rare messages and rehearses a split in the background, once per JVM. Otherwise an I/O thread would do that at the first
 * failover or split, while its calls wait; see journal/code-warm-up.md.
 */
final class CodecPreloader {
    /** A process with fewer calls, such as a command, would only pay the CPU time. */
    private static final int MIN_CALL_COUNT = 1000;

    private static final AtomicInteger CALL_COUNT = new AtomicInteger();

    private CodecPreloader() {}

    /** Any thread may call it. */
    static void countCall() {
        if (CALL_COUNT.get() < MIN_CALL_COUNT && CALL_COUNT.incrementAndGet() == MIN_CALL_COUNT) {
            Thread thread = new Thread(CodecPreloader::preloadCode, "arcstore-preloader");
            thread.setDaemon(true);
            thread.start();
        }
    }

    private static void preloadCode() {
        Frames.RESPONSE.deriveAll();
        Frames.REQUEST.deriveAll();
        SplitRehearsal.runPages();
    }
}
