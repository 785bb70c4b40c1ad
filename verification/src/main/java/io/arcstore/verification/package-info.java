/** The deterministic simulator, the fault harness and the history checker. */
@NullMarked
package io.arcstore.verification;

import org.jspecify.annotations.NullMarked;
