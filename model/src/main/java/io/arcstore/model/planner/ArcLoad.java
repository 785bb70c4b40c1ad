package io.arcstore.model.planner;

import io.arcstore.model.Usage;

/** The size of one replica of an arc, and the request rates of the arc. */
public record ArcLoad(Usage usage, double writesPerSecond, double readsPerSecond) {}
