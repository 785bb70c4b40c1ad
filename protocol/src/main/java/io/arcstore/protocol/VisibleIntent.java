package io.arcstore.protocol;

/** A secondary intent that the commit row of its primary lists, so that pages apply it. Its documents have {@code version}. */
public record VisibleIntent(long intentId, long version) {}
