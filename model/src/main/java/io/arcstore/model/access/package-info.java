/** Access tokens and what they permit. */
@NullMarked
package io.arcstore.model.access;

import org.jspecify.annotations.NullMarked;
