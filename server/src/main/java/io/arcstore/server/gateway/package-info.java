/** The HTTP gateway: a stateless translation of HTTP requests to calls of the Java client. */
@NullMarked
package io.arcstore.server.gateway;

import org.jspecify.annotations.NullMarked;
