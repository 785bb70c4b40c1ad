/** How topologies are stored by the controller's arc and spread to every node. */
@NullMarked
package io.arcstore.node.topology;

import org.jspecify.annotations.NullMarked;
