/**
 * Copies an arc to a replica that the log cannot bring up to date. The receiver pulls one chunk at a time, and so sets
 * the rate. A snapshot holds only committed state, so it is valid whichever term its source was in.
 *
 * <p>A receiver with an outdated copy sends a fingerprint of each of its items, and gets only the others. It writes both kinds to
 * one import, so every snapshot is installed in the same way.
 */
@NullMarked
package io.arcstore.node.snapshot;

import org.jspecify.annotations.NullMarked;
