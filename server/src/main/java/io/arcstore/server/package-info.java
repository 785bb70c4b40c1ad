/** Event loops, node wiring and the HTTP gateway. */
@NullMarked
package io.arcstore.server;

import org.jspecify.annotations.NullMarked;
