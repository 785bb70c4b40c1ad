package io.arcstore.model.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour for one of the README's known issues. The test runs, and fails the build if it
 * passes or fails for another reason.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedFailure {
    /** A regular expression that occurs in the message of the failure or of one of its causes. A dot matches line breaks. */
    String value();
}
