package io.arcstore.node.wal;

/** The identity of a replica from its creation to its destruction. An arc that returns to a node gets a new {@code generation}. */
public record ReplicaId(long arcId, long generation) {}
