/** A cluster of real nodes and routers on the simulated environment, driven by a script or by a seeded run. */
@NullMarked
package io.arcstore.verification.simulation.cluster;

import org.jspecify.annotations.NullMarked;
