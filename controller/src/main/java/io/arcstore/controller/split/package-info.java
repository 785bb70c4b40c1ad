/** Finds roots that are too large or too hot for one arc, and chooses where to split them. */
@NullMarked
package io.arcstore.controller.split;

import org.jspecify.annotations.NullMarked;
