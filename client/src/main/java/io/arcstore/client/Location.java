package io.arcstore.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arcs that hold a subtree, in position order. */
public record Location(long epoch, List<ArcLocation> arcs) {
    /** One arc. {@code leader} is null if none of its reachable owners knows of a leader. */
    public record ArcLocation(long id, @Nullable String leader, List<String> owners) {}
}
