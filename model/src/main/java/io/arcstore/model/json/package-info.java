/** Validation, merge patches, and JSON input and output that keep the bytes of documents unchanged. */
@NullMarked
package io.arcstore.model.json;

import org.jspecify.annotations.NullMarked;
