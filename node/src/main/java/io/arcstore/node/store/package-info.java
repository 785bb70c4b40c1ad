/** The node's use of its two stores: the shared log, write-behind batches, scans and the cache of roots. */
@NullMarked
package io.arcstore.node.store;

import org.jspecify.annotations.NullMarked;
