/**
 * The write path of release 0.3.1, which logs requests and runs one transaction at a time in each split root. A cluster uses it until its
 * upgrade is finalized. It is frozen, and goes with the support for that release; only {@link io.arcstore.node.legacy.LockResolver} then
 * keeps a job. What applies its entries is in {@code node.state}, since released logs must replay.
 */
@NullMarked
package io.arcstore.node.legacy;

import org.jspecify.annotations.NullMarked;
