package io.arcstore.protocol;

/** Asks for the highest index above {@code appliedIndex} that affects the root {@code rootHash} or changes the arc. */
public record ProbeQuery(long arcId, long rootHash, long appliedIndex) {}
