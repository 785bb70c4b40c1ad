package io.arcstore.model;

import io.arcstore.model.format.OptionalField;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The feature that introduced a variant, an enum constant, or an {@link OptionalField} that is stored or that a receiver must
 * not ignore. Until the cluster has enabled that feature, a request or a command that uses it is refused, and a peer message
 * that uses it is dropped.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD, ElementType.RECORD_COMPONENT})
public @interface Since {
    Feature value();
}
