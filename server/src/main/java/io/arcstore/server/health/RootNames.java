package io.arcstore.server.health;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import org.jspecify.annotations.Nullable;

/** Decodes the roots of requests, which no node has validated. */
public final class RootNames {
    private RootNames() {}

    /** Returns the coordinate of {@code root}, or null if it has none. */
    public static @Nullable String findName(Position root) {
        try {
            return PositionCodec.decode(root).toString();
        } catch (ArcstoreException invalidPosition) {
            return null;
        }
    }
}
