/** Measurements that span several load generators or all nodes of a cluster; see docs/internals/fleet.md. */
@NullMarked
package io.arcstore.bench.fleet;

import org.jspecify.annotations.NullMarked;
