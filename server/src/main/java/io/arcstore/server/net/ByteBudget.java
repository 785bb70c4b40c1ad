package io.arcstore.server.net;

/** The bytes that several connections hold together. The last addition may exceed the limit by one frame. */
final class ByteBudget {
    private final long limitBytes;
    private long usedBytes;

    ByteBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    void addBytes(long delta) {
        usedBytes += delta;
    }

    boolean isExhausted() {
        return usedBytes >= limitBytes;
    }
}
