/** The event loop and the sockets of a node. Everything here runs on that one loop, unless stated otherwise. */
@NullMarked
package io.arcstore.server.net;

import org.jspecify.annotations.NullMarked;
