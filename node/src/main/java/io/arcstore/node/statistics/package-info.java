/** Collects the statistics from which the controller chooses splits inside roots. */
@NullMarked
package io.arcstore.node.statistics;

import org.jspecify.annotations.NullMarked;
