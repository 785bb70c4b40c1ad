/** Files, pages, threads and errors, as the log and the document store share them. */
@NullMarked
package io.arcstore.storage.common;

import org.jspecify.annotations.NullMarked;
