/** Commands and the local cluster launcher. */
@NullMarked
package io.arcstore.cli;

import org.jspecify.annotations.NullMarked;
