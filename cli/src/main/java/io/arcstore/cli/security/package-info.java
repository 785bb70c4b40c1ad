/** Creates the certificates of a cluster. */
@NullMarked
package io.arcstore.cli.security;

import org.jspecify.annotations.NullMarked;
