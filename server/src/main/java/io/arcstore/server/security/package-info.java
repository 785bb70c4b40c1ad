/** TLS contexts, authentication and authorization. */
@NullMarked
package io.arcstore.server.security;

import org.jspecify.annotations.NullMarked;
