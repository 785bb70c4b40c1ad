/** The entry point and the command tree. No subpackage depends on this one. */
@NullMarked
package io.arcstore.cli;

import org.jspecify.annotations.NullMarked;
