/** What a node needs from its host. Every method is called, and every callback runs, on the event loop of the node. */
@NullMarked
package io.arcstore.node.port;

import org.jspecify.annotations.NullMarked;
