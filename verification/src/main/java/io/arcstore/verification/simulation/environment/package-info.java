/** Simulated time, processes, network and disks. They honour the port contracts and are as unhelpful as those allow. */
@NullMarked
package io.arcstore.verification.simulation.environment;

import org.jspecify.annotations.NullMarked;
