package io.arcstore.protocol;

/**
 * Lets a node queue an attempt by the start of its call. Both durations count from the sending of the attempt.
 *
 * @param ageMillis the time since the call started
 * @param maxWaitMillis the queueing delay after which the sender prefers a refusal
 */
public record CallTiming(int ageMillis, int maxWaitMillis) {}
