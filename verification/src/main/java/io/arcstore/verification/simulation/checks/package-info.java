/** The invariants and promises that are checked during and after a simulated run. */
@NullMarked
package io.arcstore.verification.simulation.checks;

import org.jspecify.annotations.NullMarked;
