package io.arcstore.verification.history.search;

/**
 * An operation and the closed interval in which it takes effect. Operations whose intervals share a time are
 * concurrent. With {@code completedAt == NEVER} the operation is optional: it takes effect at any time from {@code
 * invokedAt} on, or not at all.
 */
public record TimedOperation<O>(O operation, long invokedAt, long completedAt) {
    public static final long NEVER = Long.MAX_VALUE;

    public TimedOperation {
        if (completedAt < invokedAt) {
            throw new IllegalArgumentException("completedAt " + completedAt + " is before invokedAt " + invokedAt);
        }
    }

    public boolean isOptional() {
        return completedAt == NEVER;
    }
}
