/** The stores of a node. Every method is called, and every callback runs, on the event loop of the node. */
@NullMarked
package io.arcstore.storage.api;

import org.jspecify.annotations.NullMarked;
