/** How the leader of an arc decides requests on its pending state, and logs their effects. */
@NullMarked
package io.arcstore.node.evaluation;

import org.jspecify.annotations.NullMarked;
