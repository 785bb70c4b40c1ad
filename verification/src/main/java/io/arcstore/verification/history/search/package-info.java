/** A linearizability checker for any sequential specification. */
@NullMarked
package io.arcstore.verification.history.search;

import org.jspecify.annotations.NullMarked;
