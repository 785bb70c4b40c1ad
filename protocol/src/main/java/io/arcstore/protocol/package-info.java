/** Versioned wire messages and their codecs. */
@NullMarked
package io.arcstore.protocol;

import org.jspecify.annotations.NullMarked;
