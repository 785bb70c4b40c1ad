/** The replicated state machine of an arc. Its state is a function of the committed log alone. */
@NullMarked
package io.arcstore.node.state;

import org.jspecify.annotations.NullMarked;
