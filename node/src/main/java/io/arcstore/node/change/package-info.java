/** The effects that a leader logs, and how every replica applies them. */
@NullMarked
package io.arcstore.node.change;

import org.jspecify.annotations.NullMarked;
