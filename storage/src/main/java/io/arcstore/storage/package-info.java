/** The data directory of a node, which opens the log and the document store. */
@NullMarked
package io.arcstore.storage;

import org.jspecify.annotations.NullMarked;
