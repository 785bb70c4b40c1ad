package io.arcstore.verification.history;

import java.io.Serial;
import java.util.Arrays;
import java.util.stream.Collectors;

/** A violation that a few operations prove without a search. */
final class ViolationException extends RuntimeException {
    @Serial
    private static final long serialVersionUID = 1;

    ViolationException(String summary, Operation... evidence) {
        super(Arrays.stream(evidence).map(Object::toString).collect(Collectors.joining("\n  ", summary + ":\n  ", "")));
    }
}
