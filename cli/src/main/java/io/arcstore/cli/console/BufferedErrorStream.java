package io.arcstore.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a full pipe or a stopped terminal from blocking the threads that log. Another thread writes to the destination. A write waits for
 * that thread, so that a crash loses no line, but only for a timeout. From then until the destination has taken all output, writes
 * only fill a buffer, and those beyond its limit are dropped and counted.
 */
public final class BufferedErrorStream extends OutputStream {
    static final int MAX_BUFFERED_BYTES = 1 << 20;

    private static final Duration WRITE_TIMEOUT = Duration.ofMillis(50);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(1);

    private final OutputStream destination;
    private final Duration writeTimeout;

    // Guarded by this.
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private long droppedBytes;
    private boolean hasUnwrittenOutput;
    private boolean isStalled;

    BufferedErrorStream(OutputStream destination, Duration writeTimeout) {
        this.destination = destination;
        this.writeTimeout = writeTimeout;
        Thread.ofPlatform().daemon().name("arcstore-standard-error").start(this::runWriter);
    }

    /** Replaces {@code System.err}, unless it is a file, which has no reader to wait for. The result must run before the process ends. */
    public static Runnable install() {
        if (Files.isRegularFile(Path.of("/proc/self/fd/2"))) {
            return () -> {};
        }
        BufferedErrorStream stream = new BufferedErrorStream(System.err, WRITE_TIMEOUT);
        System.setErr(new PrintStream(stream, false, System.err.charset()));
        return () -> stream.awaitWriter(EXIT_TIMEOUT);
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (droppedBytes > 0 || buffer.size() + length > MAX_BUFFERED_BYTES) {
            droppedBytes += length;
        } else {
            buffer.write(bytes, offset, length);
        }
        hasUnwrittenOutput = true;
        notifyAll();
        if (!isStalled) {
            awaitWriter(writeTimeout);
            isStalled = hasUnwrittenOutput;
        }
    }

    /** Returns when the destination has all output, after {@code timeout}, or at an interrupt, which it preserves. */
    synchronized void awaitWriter(Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        try {
            while (hasUnwrittenOutput && deadlineNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
            }
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
        }
    }

    private void runWriter() {
        try {
            while (true) {
                destination.write(takeOutput());
                destination.flush();
            }
        } catch (IOException | InterruptedException _) {
            // A PrintStream throws nothing, and no other place could report this. Later writes count as stalled.
        }
    }

    private synchronized byte[] takeOutput() throws InterruptedException {
        while (buffer.size() == 0 && droppedBytes == 0) {
            hasUnwrittenOutput = false;
            isStalled = false;
            notifyAll();
            wait();
        }
        if (droppedBytes > 0) {
            buffer.writeBytes(
                    ("\nDropped " + droppedBytes + " bytes of this log, because standard error was not read.\n")
                            .getBytes(UTF_8));
            droppedBytes = 0;
        }
        byte[] output = buffer.toByteArray();
        buffer.reset();
        return output;
    }
}
