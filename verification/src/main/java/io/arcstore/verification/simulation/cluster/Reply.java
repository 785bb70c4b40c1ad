package io.arcstore.verification.simulation.cluster;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.verification.simulation.environment.EventQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The future result of a call. Waiting for it advances the simulation, so only a script may wait, not a callback. */
public final class Reply<T> {
    private static final long MAX_WAIT_NANOS = 600 * SECOND;

    private final EventQueue events;
    private final List<Runnable> listeners = new ArrayList<>();
    private @Nullable T value;
    private @Nullable ArcstoreException failure;

    Reply(EventQueue events) {
        this.events = events;
    }

    public boolean isDone() {
        return value != null || failure != null;
    }

    /** Returns the result, or null if the call is in progress or has failed. */
    public @Nullable T findValue() {
        return value;
    }

    /** Returns the error, or null if the call is in progress or has succeeded. */
    public @Nullable ErrorCode findErrorCode() {
        return failure == null ? null : failure.getCode();
    }

    /** Returns an empty text unless the call has failed. */
    public String getErrorMessage() {
        return failure == null ? "" : String.valueOf(failure.getMessage());
    }

    /** Runs the simulation until the call ends, and returns this reply. */
    public Reply<T> awaitCompletion() {
        if (!events.runUntil(this::isDone, MAX_WAIT_NANOS)) {
            throw new AssertionError("a call did not end within " + MAX_WAIT_NANOS / SECOND + " s");
        }
        return this;
    }

    /** Runs the simulation until the call ends, and returns its result or throws its {@link ArcstoreException}. */
    public T awaitValue() {
        ArcstoreException thrown = awaitCompletion().failure;
        if (thrown != null) {
            throw thrown;
        }
        return Objects.requireNonNull(value);
    }

    /** Ends {@code target} when this call ends. */
    <U> void forwardTo(Reply<U> target, Function<T, U> mapper) {
        addListener(() -> {
            if (failure != null) {
                target.fail(failure);
            } else {
                target.succeed(mapper.apply(Objects.requireNonNull(value)));
            }
        });
    }

    /** Runs {@code listener} when the call ends, or at once if it has. */
    public void addListener(Runnable listener) {
        if (isDone()) {
            listener.run();
        } else {
            listeners.add(listener);
        }
    }

    void succeed(T result) {
        complete(result, null);
    }

    void fail(ArcstoreException exception) {
        complete(null, exception);
    }

    private void complete(@Nullable T result, @Nullable ArcstoreException exception) {
        if (isDone()) {
            throw new AssertionError("a call ended twice");
        }
        value = result;
        failure = exception;
        listeners.forEach(Runnable::run);
    }
}
