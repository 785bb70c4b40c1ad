/** The HTTP server of gateways and nodes: routing, limits and errors, apart from what the endpoints do. */
@NullMarked
package io.arcstore.server.http;

import org.jspecify.annotations.NullMarked;
