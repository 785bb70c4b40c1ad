/** Measures the pages of shoppers beside users whose requests are large or expensive. */
@NullMarked
package io.arcstore.bench.heavy;

import org.jspecify.annotations.NullMarked;
