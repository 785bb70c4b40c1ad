package io.arcstore.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which changes every arc records as hidden rows, and for how long. It is the union of what all consumers need.
 *
 * @param epoch rises whenever a consumer is added or removed
 * @param scopes empty if nothing is recorded
 */
public record CaptureSettings(long epoch, List<Scope> scopes, long retentionSeconds) {
    public static final CaptureSettings NONE = new CaptureSettings(0, List.of(), 0);

    /** The changes under {@code prefix}, which is null for all coordinates. */
    public record Scope(@Nullable Position prefix, boolean hasPrevious) {}

    public boolean isRecording() {
        return !scopes.isEmpty();
    }

    public boolean recordsChange(Position position, boolean isSubtreeDelete) {
        for (Scope scope : scopes) {
            if (ChangeFilter.affectsPrefix(scope.prefix(), position, isSubtreeDelete)) {
                return true;
            }
        }
        return false;
    }

    public boolean recordsPrevious(Position position) {
        for (Scope scope : scopes) {
            if (scope.hasPrevious() && ChangeFilter.affectsPrefix(scope.prefix(), position, false)) {
                return true;
            }
        }
        return false;
    }

    public boolean hasPrevious() {
        for (Scope scope : scopes) {
            if (scope.hasPrevious()) {
                return true;
            }
        }
        return false;
    }
}
