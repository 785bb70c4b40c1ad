/** The command that runs the HTTP gateway. */
@NullMarked
package io.arcstore.cli.gateway;

import org.jspecify.annotations.NullMarked;
