package io.arcstore.model.testing;

import static io.arcstore.model.testing.ExpectedFailureInterceptor.requireFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    @ExpectedFailure("first.*second")
    void matchingCauseIsAccepted() {
        throw new IllegalStateException("outer", new AssertionError("first\nsecond"));
    }

    @Test
    void successIsRejected() {
        assertThatThrownBy(() -> requireFailure(() -> null, "lost")).hasMessageContaining("the test passed");
    }

    @Test
    void otherFailureIsRejected() {
        AssertionError failure = new AssertionError("timeout");

        assertThatThrownBy(() -> requireFailure(
                        () -> {
                            throw failure;
                        },
                        "lost"))
                .hasMessageContaining("does not match")
                .hasCause(failure);
    }
}
