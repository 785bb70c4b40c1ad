/** The entries of indexes, and their order. */
@NullMarked
package io.arcstore.model.index;

import org.jspecify.annotations.NullMarked;
