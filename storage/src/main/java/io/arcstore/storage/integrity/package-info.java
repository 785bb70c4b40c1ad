/** The copies and the parity that restore damaged files of the document store. */
@NullMarked
package io.arcstore.storage.integrity;

import org.jspecify.annotations.NullMarked;
