package io.arcstore.protocol;

/** Identifies a write across its attempts. {@code clientId} is random, and {@code sequence} never repeats with it. */
public record RequestId(long clientId, long sequence) {}
