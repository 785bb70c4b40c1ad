/** Compares every answer with the writes that were sent and acknowledged. */
@NullMarked
package io.arcstore.bench.check;

import org.jspecify.annotations.NullMarked;
