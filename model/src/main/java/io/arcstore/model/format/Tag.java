package io.arcstore.model.format;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** The number that encodes a variant of a sealed interface or an enum constant. A released tag is never changed or reused. */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Tag {
    /** Higher values would start with the byte that announces optional fields. */
    int MAX_VALUE = 0xFBFF;

    /** From 0 to {@link #MAX_VALUE}, and unique in the enum or in the outermost sealed interface. */
    int value();
}
