/** The arc state machine, reads, migration and the controller. Performs no I/O. */
@NullMarked
package io.arcstore.node;

import org.jspecify.annotations.NullMarked;
