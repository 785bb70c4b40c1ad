package io.arcstore.model.index;

/** A write gives the document of {@code entry} its values if {@code isAdded}, and otherwise takes them from it. */
public record EntryChange(GlobalEntry entry, boolean isAdded) {}
