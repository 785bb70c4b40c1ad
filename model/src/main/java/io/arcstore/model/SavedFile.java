package io.arcstore.model;

/** A JSON Lines file on a node, with what an override has dropped. */
public record SavedFile(String path, long recordCount) {}
