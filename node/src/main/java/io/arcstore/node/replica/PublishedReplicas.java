package io.arcstore.node.replica;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The {@link PublishedReplica} of each replica of a node. */
public final class PublishedReplicas {
    private final Map<Long, PublishedReplica> replicasByArcId = new ConcurrentHashMap<>();
    private Runnable publicationListener = () -> {};

    /** Any thread may call it. */
    public @Nullable PublishedReplica find(long arcId) {
        return replicasByArcId.get(arcId);
    }

    /** {@code listener} runs on the event loop after each publication, where the simulator runs steps of other threads. */
    public void setPublicationListener(Runnable listener) {
        publicationListener = listener;
    }

    void addReplica(long arcId, PublishedReplica replica) {
        replicasByArcId.put(arcId, replica);
    }

    void removeReplica(long arcId) {
        replicasByArcId.remove(arcId);
    }

    void reportPublication() {
        publicationListener.run();
    }
}
