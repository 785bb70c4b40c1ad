/** Declarations that fix how records are stored and sent. */
@NullMarked
package io.arcstore.model.format;

import org.jspecify.annotations.NullMarked;
