/** Seeded runs of a whole cluster on a simulated environment: workload, faults, checks and the command line. */
@NullMarked
package io.arcstore.verification.simulation;

import org.jspecify.annotations.NullMarked;
