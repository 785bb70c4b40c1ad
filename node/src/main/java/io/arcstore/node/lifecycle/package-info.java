/** The durable identity of each replica of a node, its transitions, and their recovery from the shared log. */
@NullMarked
package io.arcstore.node.lifecycle;

import org.jspecify.annotations.NullMarked;
