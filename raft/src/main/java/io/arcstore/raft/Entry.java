package io.arcstore.raft;

import org.jspecify.annotations.Nullable;

/**
 * A log entry: a command for the state machine, a membership change, or neither (the first entry of a term).
 *
 * @param key what the command touches, so that a read can ignore unrelated entries; {@link #ALL_KEYS} if unspecific
 */
@SuppressWarnings("ArrayRecordComponent")
public record Entry(
        long term, long key, byte[] command, @Nullable Membership membership) {
    public static final long ALL_KEYS = 0;
    static final byte[] NO_COMMAND = {};

    static final int OVERHEAD_BYTES = 64;

    /** Returns whether the entry can affect a read of {@code readKey}. */
    public boolean affects(long readKey) {
        return membership != null || (command.length > 0 && (key == readKey || key == ALL_KEYS || readKey == ALL_KEYS));
    }

    /** Returns the approximate memory size. */
    public int getByteCount() {
        return command.length + OVERHEAD_BYTES;
    }
}
