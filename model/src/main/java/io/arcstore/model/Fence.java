package io.arcstore.model;

/** Whether an arc refuses writes, as decided in {@code epoch}. A fence replaces only one with a lower epoch. */
public record Fence(long epoch, boolean isClosed) {
    public static final Fence NONE = new Fence(0, false);
}
