package io.arcstore.node.write;

import io.arcstore.model.Position;
import java.util.function.Consumer;

/** What the admission of writes needs from the write path of a cluster whose upgrade is not finalized. */
public interface LegacyPath {
    /** A write on an arc that does not log change sets yet. */
    interface Write {
        /** Returns the task that encodes the command of a large write, for a worker thread. */
        Runnable createEncodingTask();

        /** The write is valid. */
        void startWrite();

        /** Starts a write whose mutations are those of an open transaction. */
        void admit();
    }

    /** {@code changeSetStarter} takes over {@code attempt} if its arc switches to change sets meanwhile. */
    Write createWrite(WriteServices services, Consumer<WriteAttempt> changeSetStarter, WriteAttempt attempt);

    /** Starts to remove the seals of the arc {@code arcId} with the protocol that it uses. A put waits at {@code position}. */
    void requestUnsealing(long arcId, Position root, Position position);
}
