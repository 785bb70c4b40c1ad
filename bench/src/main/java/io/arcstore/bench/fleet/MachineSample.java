package io.arcstore.bench.fleet;

import java.util.Map;

/** One line of the output of {@code arcstore bench sample}: the increases of {@link MachineCounters} in one interval. */
record MachineSample(long startEpochMillis, long durationMillis, Map<String, Double> increases) {}
