package io.arcstore.protocol;

/** The value of a node counter since the process started. {@code name} is in snake case. */
public record CounterValue(String name, long value) {}
