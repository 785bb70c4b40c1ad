/**
 * Copies an arc to a replica that the log cannot bring up to date. The receiver pulls one chunk at a time, and so sets
 * the rate. A snapshot holds only committed state, so it is valid whichever term its source was in.
 */
@NullMarked
package io.arcstore.node.snapshot;

import org.jspecify.annotations.NullMarked;
