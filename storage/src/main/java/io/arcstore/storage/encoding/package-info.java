/** The keys and values of the document store, and their compression. */
@NullMarked
package io.arcstore.storage.encoding;

import org.jspecify.annotations.NullMarked;
