/** The write-ahead log that all arcs share. */
@NullMarked
package io.arcstore.storage.log;

import org.jspecify.annotations.NullMarked;
