/** The marketplace's data and traffic, as pure functions of a seed. */
@NullMarked
package io.arcstore.bench.workload;

import org.jspecify.annotations.NullMarked;
