package io.arcstore.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The owners and the leader that the topology asks for. The owners apply if {@code epoch} is above that of the membership. */
public record TargetConfiguration(
        long epoch, List<String> owners, @Nullable String preferredLeader) {
    public static final TargetConfiguration NONE = new TargetConfiguration(0, List.of(), null);
}
