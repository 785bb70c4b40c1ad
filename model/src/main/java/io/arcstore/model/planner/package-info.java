/** Decides which nodes own and lead each arc. Every entry point is a pure, deterministic function. */
@NullMarked
package io.arcstore.model.planner;

import org.jspecify.annotations.NullMarked;
