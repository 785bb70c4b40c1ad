/** Finds damage in the replicas of a node, and repairs it from the other owners. See journal/damage-repair.md. */
@NullMarked
package io.arcstore.node.repair;

import org.jspecify.annotations.NullMarked;
