/** Adapters from the benchmark's operations to Arcstore and to the databases it is compared with. */
@NullMarked
package io.arcstore.bench.driver;

import org.jspecify.annotations.NullMarked;
