/** The services that every part of a node uses: counters, peers, the topology and batching. */
@NullMarked
package io.arcstore.node.core;

import org.jspecify.annotations.NullMarked;
