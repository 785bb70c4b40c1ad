/** Builds the indexes of the arcs that a node leads, and deletes their stale entries. */
@NullMarked
package io.arcstore.node.index;

import org.jspecify.annotations.NullMarked;
