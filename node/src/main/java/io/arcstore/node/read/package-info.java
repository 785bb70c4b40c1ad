/** Linearizable reads of one arc, confirmed by a majority of its voters without a lease and without a leader. */
@NullMarked
package io.arcstore.node.read;

import org.jspecify.annotations.NullMarked;
