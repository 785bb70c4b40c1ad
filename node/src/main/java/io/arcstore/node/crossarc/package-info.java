/** Reads that span the partitions of a split root, and their seals. An owner of the root's coordinator arc coordinates them. */
@NullMarked
package io.arcstore.node.crossarc;

import org.jspecify.annotations.NullMarked;
