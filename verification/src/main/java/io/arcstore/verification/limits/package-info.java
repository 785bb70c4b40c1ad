/** Requests at the documented limits, for the simulator and the fault harness. */
@NullMarked
package io.arcstore.verification.limits;

import org.jspecify.annotations.NullMarked;
