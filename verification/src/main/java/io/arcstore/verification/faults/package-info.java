/**
 * Injects faults into a cluster of real processes under load, and checks what the clients observed against each
 * promise. {@link io.arcstore.verification.faults.FaultHarness} is the entry point.
 */
@NullMarked
package io.arcstore.verification.faults;

import org.jspecify.annotations.NullMarked;
