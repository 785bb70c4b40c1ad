/** Reads and writes that span the pieces of a split root. An owner of the root's home arc coordinates them. */
@NullMarked
package io.arcstore.node.crossarc;

import org.jspecify.annotations.NullMarked;
