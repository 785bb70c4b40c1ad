/** The Raft consensus core. Performs no I/O. */
@NullMarked
package io.arcstore.raft;

import org.jspecify.annotations.NullMarked;
