/** The Prometheus metrics of a process. */
@NullMarked
package io.arcstore.server.monitoring;

import org.jspecify.annotations.NullMarked;
