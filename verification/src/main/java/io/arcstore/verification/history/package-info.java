/**
 * Records what clients sent and received, and checks that the record is linearizable. Start with {@link
 * io.arcstore.verification.history.HistoryRecorder} and {@link io.arcstore.verification.history.HistoryChecker}.
 *
 * <p>The package uses no other Arcstore module, so that a bug in the store cannot also be in its specification.
 */
@NullMarked
package io.arcstore.verification.history;

import org.jspecify.annotations.NullMarked;
