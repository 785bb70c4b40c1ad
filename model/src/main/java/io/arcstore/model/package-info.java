/** Coordinates, key encoding, arcs, topology and the placement planner. Performs no I/O. */
@NullMarked
package io.arcstore.model;

import org.jspecify.annotations.NullMarked;
