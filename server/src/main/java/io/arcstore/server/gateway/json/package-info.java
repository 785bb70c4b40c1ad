/** The JSON bodies of the HTTP API, which the command line also reads and prints. */
@NullMarked
package io.arcstore.server.gateway.json;

import org.jspecify.annotations.NullMarked;
