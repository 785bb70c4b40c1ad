/** Benchmark workloads and drivers. */
@NullMarked
package io.arcstore.bench;

import org.jspecify.annotations.NullMarked;
