package io.arcstore.protocol;

import io.arcstore.model.Index;

/** An index, and in how many of the data arcs it has been built. */
public record IndexStatus(Index index, int builtArcCount, int arcCount) {}
