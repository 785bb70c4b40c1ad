/** The admission of writes by the leader of an arc. */
@NullMarked
package io.arcstore.node.write;

import org.jspecify.annotations.NullMarked;
