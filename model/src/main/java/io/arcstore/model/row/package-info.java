/** Hidden rows: the state that an arc stores beside its documents, and that no read of documents returns. */
@NullMarked
package io.arcstore.model.row;

import org.jspecify.annotations.NullMarked;
