/** The replicas of a node: each joins a Raft instance to a state machine, and follows the placement operations of the topology. */
@NullMarked
package io.arcstore.node.replica;

import org.jspecify.annotations.NullMarked;
