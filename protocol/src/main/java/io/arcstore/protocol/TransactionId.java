package io.arcstore.protocol;

import io.arcstore.model.Position;

/** Identifies a write that spans arcs. {@code number} is its log index in the coordinator arc, so it increases per root. */
public record TransactionId(Position root, long number) {}
