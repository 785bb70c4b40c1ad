/** Adds and removes the entries of global indexes, which lie in other arcs than their documents. */
@NullMarked
package io.arcstore.node.claim;

import org.jspecify.annotations.NullMarked;
