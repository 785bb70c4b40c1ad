/** Routing, hedging and retries of requests, on one event loop and without I/O. */
@NullMarked
package io.arcstore.routing;

import org.jspecify.annotations.NullMarked;
