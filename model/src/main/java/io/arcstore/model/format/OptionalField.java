package io.arcstore.model.format;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component that was added to a released record. Earlier releases skip it, and data that lacks it decodes to its
 * default: {@code null} if the component is nullable, otherwise zero, {@code false} or empty. A default takes no bytes.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface OptionalField {
    /** The field number, which is unique in the record and never reused. */
    int value();
}
