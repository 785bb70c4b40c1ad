package io.arcstore.raft;

/** The file of {@link RaftLog#spillCommands} is damaged. Its owner must compact the spilled entries. */
public final class UnreadableEntryException extends RuntimeException {
    public UnreadableEntryException(Throwable cause) {
        super(cause);
    }
}
